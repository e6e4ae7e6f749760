package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
)

type replicaState byte

const (
	open      replicaState = iota
	fenced                 // still intact: it holds all that it ever took
	restarted              // read from disk, which may be old unless the replica is whole
)

// A replica is one worker's copy of a tenant's log after the checkpoint, under one lease. Only the
// index is in memory. Within a lease, every replica's log is a stretch of the writer's.
type replica struct {
	tenant *tenant
	slot   int // its index in Node.replicas
	id     lease.ReplicaID
	lease  lease.Number
	writer string
	state  replicaState
	start  uint64 // that minted it
	whole  bool   // that start has ended, and the replica is proved to have all that it ever acknowledged (P2)

	base    lease.Pos // records[i] has txid base.TXID+i+1
	records []record
	lowest  Offset     // the first of their offsets
	bytes   int64      // their total size
	flushed lease.TXID // the last that an fsync has covered
	synced  lease.TXID // the last that counts as stored; base.TXID <= synced <= end().TXID
	marked  Ref        // the log entry that describes this replica
	owes    lease.TXID // the last that it had, if damage has taken any; perhaps unknownEnd
	adoption
	ahead      *ahead
	grant      readlease.Grant // the last read lease that it gave
	grantRound uint64          // the latest of its writer's rounds that has asked for one

	erased              bool // it was dropped
	rewriting, fetching bool // its records are being read: to be written again, or for a takeover

	tenure    *Tenure        // set while this is the replica that a tenure appends to
	members   []lease.Member // from a settled head that names it; nil until one is known
	partners  []partner      // a standby's writer; or the writer's standbys, once a head is sent
	overtaken bool           // a head that outdates it has been read, though perhaps not a settled one
	link
}

type record struct {
	ref Ref
	sum uint64
}

// A link is what a standby knows about its writer.
type link struct {
	roll        *roll // while it is open
	writerID    lease.ReplicaID
	heardAt     time.Duration // when the writer last showed that it still writes
	closedAt    time.Duration // when the replica stopped being open
	orphaned    bool          // the writer has said that it no longer writes
	orphanedAt  time.Duration
	unhurried   bool       // every record that awaits its acknowledgement came unhurried
	wanted      lease.TXID // the last that a delegated answer has waited for here
	gapReported bool       // the writer has been told what is missing
}

func byLease(a, b *replica) int { return cmp.Compare(a.lease, b.lease) }

func (r *replica) last() lease.TXID { return r.base.TXID + lease.TXID(len(r.records)) }

func (r *replica) end() lease.Pos { return r.at(r.last()) }

// End returns the position of the last record, unless the tenure has stopped.
func (t *Tenure) End() (_ lease.Pos, ok bool) {
	if t.own == nil {
		return lease.Pos{}, false
	}
	return t.own.end(), true
}

// short says whether damage has taken some of the replica's records, or may have.
func (r *replica) short() bool { return r.owes > r.last() }

func (r *replica) covers(txid lease.TXID) bool { return r.base.TXID <= txid && txid <= r.last() }

// at returns the position of a txid that the replica covers.
func (r *replica) at(txid lease.TXID) lease.Pos {
	if txid == r.base.TXID {
		return r.base
	}
	return lease.Pos{TXID: txid, Sum: r.records[txid-r.base.TXID-1].sum}
}

// holds says whether the replica's log passes through p.
func (r *replica) holds(p lease.Pos) bool { return r.covers(p.TXID) && r.at(p.TXID) == p }

// after returns the records that follow a txid that the replica covers.
func (r *replica) after(txid lease.TXID) []record { return r.records[txid-r.base.TXID:] }

func (r *replica) setRecords(records []record) {
	r.records, r.bytes, r.lowest = records, 0, math.MaxUint64
	for _, rec := range records {
		r.count(rec)
	}
}

func (r *replica) count(rec record) {
	r.bytes, r.lowest = r.bytes+int64(rec.ref.Size), min(r.lowest, rec.ref.Offset)
}

// trim forgets the records up to a settled checkpoint (F1), or jumps to it if it lags (C2).
func (r *replica) trim(checkpoint lease.Pos) (changed bool) {
	if checkpoint.TXID <= r.base.TXID {
		return false
	}
	r.setRecords(slices.Clone(r.after(min(checkpoint.TXID, r.last()))))
	r.base, r.synced = checkpoint, max(r.synced, checkpoint.TXID)
	return true
}

// oldest returns the first offset in the log that the replica needs.
func (r *replica) oldest() Offset { return min(r.marked.Offset, r.lowest) }

func (r *replica) namedBy(head lease.Head) bool {
	return head.Lease == r.lease && slices.ContainsFunc(head.Members, func(m lease.Member) bool { return m.Replica == r.id })
}

// outdatedBy says whether the replica may be dropped once head is settled (F2). A lease's members
// are fixed by its first head, so a head of the same lease that leaves the replica out will do.
func (r *replica) outdatedBy(head lease.Head) bool { return head.Lease >= r.lease && !r.namedBy(head) }
