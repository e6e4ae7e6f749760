package api

import (
	"fmt"
	"reflect"
	"strings"
	"time"
)

// A MasterKey is the body of PUT /v1/groups/{name}/encryption and of PUT /v1/tenants/{name}/key.
type MasterKey struct {
	// KMS is its URL: hashivault://NAME, awskms://ID or file:///PATH.
	KMS string `json:"kms"`
}

// GroupEncryption says whether a group is encrypted, and how far that has come.
type GroupEncryption struct {
	Group string `json:"group"`
	KMS   string `json:"kms,omitempty"` // empty if it isn't
	// Counted is false until the cluster has gone through the tenants once. Left is what it found the last time.
	Counted bool           `json:"counted"`
	Left    EncryptionLeft `json:"left"`
	// Rewrapping is true while some keys may still be under an earlier master key.
	Rewrapping bool `json:"rewrapping"`
	// ClearAt is from when no plain copy is left in the cluster. It is unset while storage has one.
	ClearAt time.Time `json:"clear_at,omitzero"`
	// Summary says all that in words.
	Summary string `json:"summary"`
}

// EncryptionLeft counts what stands between a group and its being wholly encrypted under its master key.
type EncryptionLeft struct {
	Plain    int      `json:"plain,omitempty"`   // tenants whose content or tags are still to be converted
	History  int      `json:"history,omitempty"` // tenants whose history from before is still kept
	Deleted  int      `json:"deleted,omitempty"` // deleted tenants that are kept as they were
	Keys     int      `json:"keys,omitempty"`    // that couldn't be wrapped again
	Examples []string `json:"examples,omitempty"`
	Trouble  string   `json:"trouble,omitempty"` // one of the failures
	// Workers has the first few that may yet make a plain tenant: they didn't answer, or are storing one that they began before the order.
	Workers []string `json:"workers,omitempty"`
}

// AnyPlain says whether storage has something of the group's in the clear.
func (l EncryptionLeft) AnyPlain() bool { return l.Plain+l.History+l.Deleted > 0 }

// An EarlierKey is a master key, or a version of one, that some tenant's key has left.
type EarlierKey struct {
	KMS string `json:"kms"`
	// Version is set if only that is meant, and the URL stays in use. It is a version in Vault, with all before it, or a key behind an alias.
	Version string `json:"version,omitempty"`
	// Free says that neither the cluster nor the backup of its keys needs it, so that it may be destroyed.
	Free bool `json:"free"`
	// Left is what the last count found.
	Left    KeysLeft `json:"left"`
	Summary string   `json:"summary"`
}

// KeysLeft counts the tenants' keys that need a master key, those of deleted tenants too. Each list has the first few tenants.
type KeysLeft struct {
	Keys    int      `json:"keys,omitempty"`
	Tenants []string `json:"tenants,omitempty"`
	// OfOtherGroups is how many of them have it from a group that hasn't rotated.
	OfOtherGroups int `json:"of_other_groups,omitempty"`
	// Unreadable has those of which it can't be told.
	Unreadable []string `json:"unreadable,omitempty"`
	// Present says that its alias may still lead to it.
	Present bool `json:"present,omitempty"`
}

// None says whether nothing was found.
func (l KeysLeft) None() bool { return l.Keys == 0 && len(l.Unreadable) == 0 && !l.Present }

// Encryption says how much of one tenant is encrypted. It is empty if nothing is.
type Encryption string

// The stages.
const (
	Converting   Encryption = "converting"    // what is written now is
	PlainHistory Encryption = "plain_history" // all is, but the history from before
	Encrypted    Encryption = "encrypted"
)

// A TenantKey describes the key of a tenant.
type TenantKey struct {
	Tenant     string     `json:"tenant"`
	Encryption Encryption `json:"encryption,omitempty"`
	KMS        string     `json:"kms,omitempty"`
	Own        bool       `json:"own,omitempty"` // that master key isn't its group's
	WrappedAt  time.Time  `json:"wrapped_at,omitzero"`
}

// The states of a tenant's key.
const (
	KeyUsable      = "usable"
	KeyRefused     = "denied"      // until somebody acts: see [KeyDenied]
	KeyUnavailable = "unavailable" // its service or storage doesn't answer
	KeyShredded    = "shredded"    // the name has no tenant, and every key that it has had is destroyed in storage
)

// A KeyCheck answers GET /v1/tenants/{name}/key/check. It is what the worker that answers has just heard from the key service.
type KeyCheck struct {
	TenantKey
	State      string    `json:"state,omitempty"`   // empty if the tenant isn't encrypted
	Trouble    string    `json:"trouble,omitempty"` // why it is denied or unavailable
	ShreddedAt time.Time `json:"shredded_at,omitzero"`
	// PlainBefore is as in a [Shredded].
	PlainBefore bool `json:"plain_before,omitempty"`
}

// A KeyBackup is a place with a copy of the wrapped keys. It is the body of PUT /v1/backup/keys too.
type KeyBackup struct {
	Where string `json:"where"`
	// Changes is the cluster's count of rotations and shreds that the copy has. Current says whether that is all of them.
	Changes uint64 `json:"changes"`
	Current bool   `json:"current"`
	// EveryS is how many seconds its backup takes to follow a change, or 0 if that is run by hand.
	EveryS int64 `json:"every_s,omitempty"`
	// Era is the cluster's mark of its last accepted loss, after which the count may have gone back.
	Era  uint32   `json:"era,omitempty"`
	Lost LostKeys `json:"lost,omitzero"`
}

// LostKeys are those that only a copy has, since the cluster's storage has gone back. No rotation reaches them.
type LostKeys struct {
	Count int `json:"count"`
	// Tenants and KMS have up to [MaxLostNames] of their tenants, and of their master keys.
	Tenants []string `json:"tenants,omitempty"`
	KMS     []string `json:"kms,omitempty"`
}

// MaxLostNames bounds the lists in [LostKeys].
const MaxLostNames = 8

// Equal compares all fields.
func (b KeyBackup) Equal(other KeyBackup) bool { return reflect.DeepEqual(b, other) }

// LostSummary says in words what Lost asks of the operator.
func (b KeyBackup) LostSummary() string {
	some := func(names []string) string {
		if len(names) == MaxLostNames {
			return strings.Join(names, ", ") + ", and perhaps others"
		}
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("Keys that the cluster has lost, and only %s has: %d (%s). No rotation reaches them, so for as long as you need their backups, "+
		"keep that place, and these master keys with their earlier versions: %s.", b.Where, b.Lost.Count, some(b.Lost.Tenants), some(b.Lost.KMS))
}

// Shred is the optional body of POST /v1/tenants/{tenant}/shred.
type Shred struct {
	Tags []string `json:"tags,omitempty"` // as for a [Purge]
	// LeftBehind gives up whatever tags the name's earlier tenants have only in a backup, after a restore or an old copy of storage.
	LeftBehind bool `json:"left_behind,omitempty"`
}

// A Shredded is the answer to POST /v1/tenants/{name}/shred, whose body is a [Purge].
type Shredded struct {
	Tenant string `json:"tenant"`
	Keys   int    `json:"keys"` // that tenants of the name have had, and that are all destroyed in storage
	// CompleteAt is when the last copy of them will be gone. It is unset if that waits for a node or for a backup that is run by hand.
	CompleteAt time.Time   `json:"complete_at,omitzero"`
	KeyBackups []KeyBackup `json:"key_backups,omitempty"`

	// These are out of the shred's reach, and so is every export.
	Forks       []string `json:"forks,omitempty"`
	Silent      []string `json:"silent,omitempty"`       // workers and stores that didn't answer
	PlainBefore bool     `json:"plain_before,omitempty"` // it or its source was converted, so backups from before may have it in the clear
}
