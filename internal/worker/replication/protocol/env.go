package protocol

import (
	"errors"
	"fmt"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Env is all that a Node can do to the world. No method may block or call back into the node
// before it returns.
type Env struct {
	Network Network
	Disk    Disk
	Heads   Heads
	Host    Host
	Health  *health.Table // on the node's clock
}

// Network carries messages, which may be lost, delayed or repeated.
type Network interface {
	// Send reports false if it knows that the message was dropped. It doesn't keep m's slices. It may
	// hold an unhurried message back for a moment, but not past the next hurried one to that worker.
	Send(to string, m Message) bool
	// Beat sends a heartbeat, which must not queue behind messages.
	Beat(to string, h health.Heartbeat)
}

// An Offset is a place in the worker's log. Offsets only rise.
type Offset uint64

// A Ref locates one entry in the worker's log.
type Ref struct {
	Offset Offset
	Size   uint32
}

// End returns the offset that follows the entry.
func (r Ref) End() Offset { return r.Offset + Offset(r.Size) }

// Disk is the worker's log. It reports progress through [Node.Synced].
type Disk interface {
	// Write appends one entry, made of header and then payload.
	Write(header, payload []byte) Ref
	// Sync starts to put all that was written on disk.
	Sync()
	// Read calls done, some time later, with the first of the entries: all of them, unless the disk is
	// slow or one has been released meanwhile. If it fails, the process must end, since an intact replica
	// never forgets.
	Read(refs []Ref, done func(entries [][]byte))
	// Release says that no entry before the offset is needed any more.
	Release(before Offset)
}

// Heads is [storage.Storage] without waiting: each call ends, some time later, by calling done.
type Heads interface {
	Read(tenant string, done func(storage.State, error))
	// Glance is a Read that may return an earlier state, if that is asleep. A claim that goes by such a one is refused.
	Glance(tenant string, done func(storage.State, error))
	Claim(tenant string, n lease.Number, done func(lease.Head, error))
	Publish(tenant string, head lease.Head, done func(error))
	// Settle is a Publish of a head that was read.
	Settle(tenant string, head lease.Head, done func(error))
	Reopen(tenant string, cold lease.Version, head lease.Head, done func(error))
}

// Host is the layer that runs tenants on top of their logs.
type Host interface {
	// Opened announces a new tenure. It may append at once, unless it is [Tenure.Unclaimed]. Nothing
	// commits until its head is settled.
	Opened(*Tenure)
	// Changed says that the tenure's Head has changed.
	Changed(*Tenure)
	// Hurry asks for a checkpoint.
	Hurry(*Tenure)
	// Waits says that a tenant has begun to wait, since to go on could lose commits.
	Waits(*Loss)
	// Endangered says that a takeover goes on despite a loss that the operator has accepted, so commits
	// after the checkpoint may be missing.
	Endangered(tenant string, checkpoint lease.TXID)
	// Stopped says that the tenure is over.
	Stopped(*Tenure)
	// Answer ends the wait that Open or Take began.
	Answer(tenant string, t *Tenure, err error)
	// Gather asks for a call of [Node.Ask], once the requests that are at hand have run.
	Gather()
	// Count notes an event, for metrics.
	Count(Event)
}

// An Event is something worth counting.
type Event string

// The events.
const (
	ColdOpen     Event = "cold_open"  // took over a tenant that nobody held
	Failover     Event = "failover"   // took over from a writer that had failed
	Pull         Event = "pull"       // took over from a writer that crawled
	Move         Event = "move"       // took over on request
	Repair       Event = "repair"     // took over from itself, to change standbys
	Regroup      Event = "regroup"    // the same, only to swap a standby that isn't a buddy for one that is
	Abandoned    Event = "abandoned"  // gave up a takeover, to try again later
	RefusedStale Event = "refused"    // refused a record or an attach from a superseded writer
	Unfinished   Event = "unfinished" // turned to the writer for a delegated answer
	Unmarked     Event = "unmarked"   // settled a head that isn't full after one that was, and so commits on two disks
	Fenced       Event = "fenced"     // stopped writing, because a later lease exists
	Leased       Event = "leased"     // let a statement go with no confirmation, on its transaction's read lease
	Outwaited    Event = "outwaited"  // kept a takeover's head back until a read lease had run out
)

var (
	// ErrNoTenant means that no tenant has that name.
	ErrNoTenant = errors.New("no such tenant")
	// ErrUnavailable means that this worker can't take the tenant over now. Another may be able to.
	ErrUnavailable = errors.New("this worker can't open the tenant now")
	// ErrStopped means that the tenure is over. What it hadn't committed may yet commit, or not.
	ErrStopped = errors.New("this worker no longer writes the tenant")
	// ErrUnfinished means that a delegated answer could not be proved. Its request may commit, or not.
	ErrUnfinished = errors.New("neither this standby nor the writer could finish the wait for a commit")
	// ErrBacklog means that too much is waiting for a disk, a standby or a checkpoint.
	ErrBacklog = errors.New("the log's backlog is full")
)

// Elsewhere is the error for a tenant that another worker writes.
type Elsewhere struct{ Route lease.Route }

func (e *Elsewhere) Error() string {
	return fmt.Sprintf("%s writes the tenant, under lease %d", e.Route.Writer, e.Route.Lease)
}
