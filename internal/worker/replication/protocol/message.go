package protocol

import (
	"time"

	"paddock/internal/base/lease"
)

// A Kind says what a Message means, and which of its fields are set.
type Kind byte

// From a writer to a standby. To is the standby's replica, and From the writer's.
const (
	// Attach asks for a new replica of Tenant under Lease that starts at Base (T4). The standby keeps
	// what its earlier replica To holds, up to End. Round is the writer's start, as in its heartbeats.
	Attach Kind = iota + 1
	// Append carries the Records that follow Base (C1). With none, it asks how far the standby is.
	// With Round, the writer holds no read lease that it has asked for in the rounds up to that one (H3).
	Append
	// Confirm names no replica. It asks which of those of the writer's start Asker have closed, beyond the first Known on Roll (R1).
	// It also asks for a read lease on each of the standby's replicas in Grants (H1).
	Confirm
	// Settled says that Tenant has a settled head with this Lease, Members and checkpoint Base.
	// The members come without their directories.
	Settled
	// Gone answers Check: this worker doesn't write the tenant.
	Gone
)

// From a standby to its writer. To is the writer's replica, and From the standby's.
const (
	// Attached answers Attach: the new replica's log ends at End. Round is the standby's start, and Roll has the replica.
	Attached Kind = iota + Gone + 1
	// Ack says that the log is on disk up to Base. Unless OK, records are missing after End.
	Ack
	// Confirmed answers the Confirm with that Round and Asker. Closed follows the first Known on Roll, which is 0 if none is open.
	Confirmed
	// Refused says that the standby has no open replica for this writer.
	Refused
	// Check asks whether the writer still writes Tenant under Lease (L4). OK says that From is open.
	// If End is set, the standby is short of room, and wants a checkpoint.
	Check
)

// Between a worker that takes Tenant over under Lease, and a member of the head that it claimed.
const (
	// Fence closes replica To, and asks for its log after the checkpoint Base (T2).
	Fence Kind = iota + Check + 1
	// FenceReply says that replica From's log ends at End. OK says that it is intact. If Base is later, damage has
	// taken records up to there, or may have. Its last read lease, for the replica Holder, binds it for Left longer (H5).
	FenceReply
	// Fetch asks replica To for the records that follow Base (T3).
	Fetch
	// FetchReply carries some of the Records that follow Base.
	FetchReply
	// NoReplica answers Fence or Fetch: the worker has lost or dropped replica From, or its records after Base.
	NoReplica
)

// Between a standby that can't finish a delegated answer's wait, and the writer of Tenant under Lease (C8).
const (
	// Vouch asks for word once Base is committed. With OK, the lease must be confirmed too.
	Vouch Kind = iota + NoReplica + 1
	// Vouched answers the Vouch with that Round. Unless OK, the writer can't tell.
	Vouched
)

// Between a writer that is slow to read its log back for the lease Round, and a standby that will stay (T6).
const (
	// Prepare asks the standby to read replica To back too.
	Prepare Kind = iota + Vouched + 1
	// Prepared says that replica From has been read back.
	Prepared
)

// Between two workers that can't reach each other, and a third that passes their messages on (L6).
const (
	// Pass asks the third to send the message in Records to the worker named in Tenant.
	Pass Kind = iota + Prepared + 1
	// Passed carries the message in Records from the worker named in Tenant.
	Passed
	// Hail asks for an answer by the way that it came.
	Hail
	// Hailed answers Hail. Its Members name the workers that the sender takes for down.
	Hailed
)

// A Message travels between workers. See [Kind].
type Message struct {
	Kind      Kind
	OK        bool
	Unhurried bool // nothing waits for it, so it, its fsync and its answer may each wait for company
	Delegated bool // the receiver will answer for these records, so their fsync is wanted, and its Ack may wait
	Unchecked bool // a FenceReply comes from a log that may yet turn out to be a copy
	Whole     bool // a FenceReply comes from a replica that isn't intact, but has all that it acknowledged (P2)
	Tenant    string
	Lease     lease.Number
	To, From  lease.ReplicaID
	Base, End lease.Pos
	Round     uint64
	Directory lease.DirectoryID // the sender's, in Attached and in the answers to Fence
	Members   []lease.Member
	Records   [][]byte

	Asker, Roll, Known uint64
	Closed             []lease.ReplicaID

	Grants []lease.ReplicaID `leveltest:"zero"`
	Holder lease.ReplicaID   `leveltest:"zero"`
	Left   time.Duration     `leveltest:"zero"`
}
