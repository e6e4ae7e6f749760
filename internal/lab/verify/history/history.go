// Package history is the record of a run: what clients sent and got, the faults, and each tenant's
// book at the end. It knows nothing of how Paddock works.
//
// A book is a list that writes append marks to. Each mark is unique in the run, and each length of
// the list has a chained hash. So one small read, a length and a hash, names a whole history.
package history

import (
	"hash/fnv"
	"net/http"
	"time"
)

// A History is everything that a run recorded. Its times count from Run.Started.
type History struct {
	Run    Run
	Ops    []Op
	Faults []Fault
	Books  []Book
	Feeds  []Feed
	Logs   []Log

	Notices *Notices // nil if nobody followed them
}

// A Run says how to repeat a history.
type Run struct {
	Version int       `json:"version"`
	Seed    uint64    `json:"seed"`
	Started time.Time `json:"started"`
	Setup   string    `json:"setup"`
}

// An Op is one thing that a client set out to do, with every request that it sent for it.
type Op struct {
	ID     uint64 `json:"id"`
	Tenant string `json:"tenant"`
	Kind   string `json:"kind"`
	Key    string `json:"key,omitempty"`   // sent with each Write and Commit
	Parts  int    `json:"parts,omitempty"` // how many marks it appends, if it commits
	// Deferred says that it began a transaction as a reader, which other writers may overtake.
	Deferred bool `json:"deferred,omitempty"`
	// Surprising says that it began as transactions do that only read, so it may be overtaken at once.
	Surprising bool `json:"surprising,omitempty"`
	// Concurrent says that it began with BEGIN CONCURRENT, so its COMMIT may meet a conflict.
	Concurrent bool `json:"concurrent,omitempty"`
	// BySetting says that its tenant's setting makes it so. A hot statement may then meet the conflict instead.
	BySetting bool          `json:"by_setting,omitempty"`
	To        string        `json:"to,omitempty"` // the worker that a move names
	At        time.Duration `json:"at,omitempty"` // the time that a fork names
	// Migration is the number, from 1, of the migration that it adds. Such an op has no tenant.
	Migration int `json:"migration,omitempty"`
	Role
	Sends []Send `json:"sends"`
}

// A Step is what one request asks for.
type Step string

// The steps.
const (
	Read     Step = "read"     // one request that reads
	Write    Step = "write"    // one request that appends all of the op's marks, or none
	Begin    Step = "begin"    // opens a transaction, and reads
	Stage    Step = "stage"    // appends a mark inside the transaction
	Slip     Step = "slip"     // appends a mark inside the transaction, or signs for one, and sees nothing of the book
	Reread   Step = "reread"   // reads again in a transaction that hasn't written
	Linger   Step = "linger"   // reads again in a transaction that has the write turn
	Commit   Step = "commit"   // ends the transaction
	Rollback Step = "rollback" // ends it by ROLLBACK, or by closing the stream
	Reuse    Step = "reuse"    // a write under a key that another body has used
	Trespass Step = "trespass" // a write with another tenant's token
	Admin    Step = "admin"    // a move, sleep, fork, export, import or delete
	Copy     Step = "copy"     // reads a fork or an export; it starts when the copying did
	Past     Step = "past"     // reads a fork made at the txid of the op's first read
	Timed    Step = "timed"    // reads a fork made at the op's time
	Ghost    Step = "ghost"    // reads a copy that was deleted, or whose creation was refused
	BackUp   Step = "back-up"  // runs a backup, which a fault may stop
	Unpack   Step = "unpack"   // checks, prunes or exports from a backup that has succeeded
	Migrate  Step = "migrate"  // adds, amends or resumes a migration
	Spoil    Step = "spoil"    // adds a migration that fails on every tenant
	Stay     Step = "stay"     // says that the application does without it
	Schema   Step = "schema"   // asks how many migrations the tenant has taken
	Progress Step = "progress" // asks how many tenants have taken a migration
	Scan     Step = "scan"     // reads the book at the start and the end of a long streamed answer
	List     Step = "list"     // asks for a page of the tenants
	Stream   Step = "stream"   // sends a query or a fix across tenants, or resumes one
	Queried  Step = "queried"  // one tenant's part of such a query, or of a dry run; it starts when the query did
	Fixed    Step = "fixed"    // the like of a fix, which appends the op's mark unless it has before

	Cancel     Step = "cancel"       // cancels the op's transaction, which waits for its client
	Grant      Step = "grant"        // makes a named token
	InScope    Step = "in-scope"     // a call that the token allows
	OutOfScope Step = "out-of-scope" // a write or a deletion that it doesn't allow
	Withdraw   Step = "withdraw"     // revokes it
	Withdrawn  Step = "withdrawn"    // a call that it allowed until then
	Inquiry    Step = "inquiry"      // asks the audit log for the op's last OutOfScope
)

// Statuses of a [Send] that got no HTTP answer.
const (
	Broken  = 0  // the connection broke, or the client gave up
	NotSent = -1 // no connection was made
)

// A Send is one HTTP request and its answer.
type Send struct {
	Step    Step          `json:"step"`
	Worker  string        `json:"worker"`
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Status  int           `json:"status"`
	Code    string        `json:"code,omitempty"` // of the refusal, or of the first error in a 200
	Message string        `json:"message,omitempty"`
	Garbled bool          `json:"garbled,omitempty"` // the answer isn't in the documented form
	Lengthy bool          `json:"lengthy,omitempty"` // a move, fork, export or import, which answers when it is done
	TXID    uint64        `json:"txid,omitempty"`
	Lease   uint64        `json:"lease,omitempty"`
	Writer  string        `json:"writer,omitempty"`
	Digest  uint64        `json:"digest,omitempty"` // a hash of the results
	Saw     []Sight       `json:"saw,omitempty"`    // after each mark for a Write or Stage

	Shared    bool `json:"shared,omitempty"`    // it went on a shared connection
	Across    bool `json:"across,omitempty"`    // it is of a query or a fix across tenants, which takes as long as they all do
	Socket    bool `json:"socket,omitempty"`    // it went over WebSocket, so its answer names no txid, lease or writer
	Timed     bool `json:"timed,omitempty"`     // its caller has a clock
	Lent      bool `json:"lent,omitempty"`      // its answer's baton says that a standby may have given it
	Impatient bool `json:"impatient,omitempty"` // its client hung up, interrupted it or had it refused, unless the answer came at once

	Lingered time.Duration `json:"lingered,omitempty"`  // how long the client left the answer unread
	Names    []string      `json:"names,omitempty"`     // of a List or a Stream
	Last     bool          `json:"last,omitempty"`      // it has passed the last of the run's lasting tenants
	TenantID string        `json:"tenant_id,omitempty"` // in the answer of an administration call
	Limit    int64         `json:"limit,omitempty"`     // the transaction_bytes in such an answer, or in an error
	// Migrated is how many migrations the answer says are in place: in its tenant for a Schema, and
	// everywhere for a Migrate or a Spoil. It is [Disordered] if the tenant hasn't taken each once, whole and in order.
	// For a Progress it is the migration that was asked about.
	Migrated int `json:"migrated,omitempty"`
	// Harmless says that the answer to a Spoil or a Stay promises that the failing migration stops no writes.
	Harmless bool `json:"harmless,omitempty"`

	Found int              `json:"found,omitempty"` // what a Cancel ended or an Inquiry counted, or the tenants that a Progress gives as migrated or unknown
	Usage map[string]Usage `json:"usage,omitempty"` // of the tenants in a List
}

// Usage is a tenant's totals, by their names in the interface.
type Usage map[string]int64

// Disordered is a value of [Send.Migrated].
const Disordered = -1

// Succeeded is like [Send.OK], but also for the calls that answer with 201 or 204.
func (s Send) Succeeded() bool { return s.Status/100 == 2 && s.Code == "" && !s.Garbled }

// OK says whether the request did all that it asked for.
func (s Send) OK() bool { return s.Status == http.StatusOK && s.Code == "" && !s.Garbled }

// Unknown says whether the client can't tell if the request took effect.
func (s Send) Unknown() bool {
	return s.Status == Broken || s.Status == http.StatusGatewayTimeout || s.Code == "OUTCOME_UNKNOWN" || s.Garbled
}

// Answered says whether the tenant's database gave its verdict, which may be an SQL error.
func (s Send) Answered() bool { return s.Status == http.StatusOK && !s.Unknown() }

// A Sight is one state of a book, as a client saw it.
type Sight struct {
	Owner   string `json:"owner"`
	Length  int    `json:"length"`
	Chain   uint64 `json:"chain"`
	Damaged bool   `json:"damaged,omitempty"` // its tables disagreed with each other
}

// A Book is a tenant's content, read once every fault has healed.
type Book struct {
	Tenant    string `json:"tenant"`
	Marks     []Mark `json:"marks"`
	Last      Sight  `json:"last"`
	Integrity string `json:"integrity"`       // the answer to PRAGMA integrity_check
	Error     string `json:"error,omitempty"` // why it couldn't be read
	// Misfiled counts the slips whose rowid, random number or time isn't the one that their client was told.
	Misfiled int `json:"misfiled,omitempty"`
}

// A Log is what one node's log showed at the end. Only a run's own cluster has them.
type Log struct {
	Node   string   `json:"node"`
	Panics []string `json:"panics,omitempty"` // the lines that report a panic, a fatal error or a data race
}

// A Mark names one part of one op.
type Mark uint64

// MaxParts is the most marks that one op appends.
const MaxParts = 4

// Mark returns the op's mark with this number, from 0.
func (o Op) Mark(part int) Mark { return Mark(o.ID*MaxParts + uint64(part)) }

// Op returns the id of the op that the mark belongs to.
func (m Mark) Op() uint64 { return uint64(m) / MaxParts }

// The chain's constants are small enough for SQL to compute it without overflow.
const (
	ChainFactor  = 524287
	ChainModulus = 1<<43 - 57
)

// FirstChain returns the chain of a tenant's empty book.
func FirstChain(tenant string) uint64 { return Hash([]byte(tenant)) % ChainModulus }

// NextChain returns the chain after appending a mark.
func NextChain(chain uint64, m Mark) uint64 { return (chain*ChainFactor + uint64(m)) % ChainModulus }

// Hash returns a [Send.Digest].
func Hash(b []byte) uint64 {
	h := fnv.New64a()
	h.Write(b)
	return h.Sum64()
}

// The kinds of fault that the checker knows by name.
const (
	Removed  = "removed"  // it lasts from a worker's removal to the end of the run
	External = "external" // whatever others did to the cluster during the run
)

// A Fault is one spell of trouble, from its start until its victims were back.
type Fault struct {
	Kind    string        `json:"kind"`
	Victims []string      `json:"victims,omitempty"`
	Detail  string        `json:"detail,omitempty"`
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	// Silences says that the victims were stopped, and so couldn't answer at all.
	Silences bool `json:"silences,omitempty"`
	// Compound says that it is more than one fault. Safety must hold, but tenants may go unserved.
	Compound bool `json:"compound,omitempty"`
	// Foreign says that somebody else injected it, so that we don't know what it did.
	Foreign bool `json:"foreign,omitempty"`
	// Skews says that it set a clock wrong, which commit times may show ever after.
	Skews bool `json:"skews,omitempty"`
	// Freezes are the times for which it stopped a process together with its clock.
	Freezes []Freeze `json:"freezes,omitempty"`
	// Repair is how long after the healing the cluster said that it was redundant.
	Repair time.Duration `json:"repair,omitempty"`
	// Error is what kept the cluster from recovering by itself.
	Error string `json:"error,omitempty"`
}

// A Freeze is a pause of a worker or of the [Proxy], during which that one's clock stood still.
type Freeze struct {
	Node  string        `json:"node"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}
