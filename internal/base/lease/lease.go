// Package lease defines the values that every part of Paddock agrees on: lease numbers, positions
// in a tenant's history, and the head that ties them together.
package lease

import (
	"crypto/rand"
	"encoding/hex"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Number identifies one lease of one tenant name. It rises on every handover, and 0 is no lease.
type Number uint64

// RestoreGap puts a restored cluster's leases above any that the old one has reached since, and that a proxy may remember.
const RestoreGap = 1_000_000

// A TXID counts a tenant's log records. A new tenant's content is at txid 0.
type TXID uint64

// A Pos is a point in a tenant's history. Sum chains a hash over every record up to TXID, so two
// logs that share a Pos share everything before it.
type Pos struct {
	TXID TXID
	Sum  uint64
}

// Next returns the position of the record that follows p.
func (p Pos) Next(record []byte) Pos { return Pos{p.TXID + 1, xxh3.HashSeed(record, p.Sum)} }

// A TenantID tells a tenant from any earlier or later one of the same name.
type TenantID [16]byte

// NewTenantID returns a random id.
func NewTenantID() (id TenantID) {
	_, _ = rand.Read(id[:]) // documented never to fail
	return id
}

func (id TenantID) String() string { return hex.EncodeToString(id[:]) }

// A ReplicaID is minted at random by the worker that holds the replica.
type ReplicaID uint64

// A DirectoryID is given at random to a node's directory when it is first used. It is never 0.
type DirectoryID uint64

// A Member is one replica named by a head.
type Member struct {
	Node      string
	Directory DirectoryID // 0 in a head of format 1
	Replica   ReplicaID
}

// In says whether the member is kept in the directory that its node has now. A member from before
// directories had identities goes by its name alone.
func (m Member) In(directory DirectoryID) bool { return m.Directory == 0 || m.Directory == directory }

// A Route says where a tenant was last known to be served. It is only ever a hint.
type Route struct {
	Lease    Number
	Writer   string // empty if the tenant is cold
	Standbys []string
}

// MaxRecord is the largest log record, in bytes. A larger change goes to storage as files, and its
// record only names them.
const MaxRecord = 2 << 20

// ValidName says whether name can be a tenant's or a template's: 1 to 64 characters of a-z, 0-9,
// '-' and '_', starting with a letter or a digit.
func ValidName(name string) bool {
	if name == "" || len(name) > 64 || name[0] == '-' || name[0] == '_' {
		return false
	}
	return !slices.ContainsFunc([]byte(name), func(c byte) bool {
		return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '_'
	})
}
