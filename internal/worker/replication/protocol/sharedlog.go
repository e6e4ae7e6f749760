package protocol

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/timing"
	"paddock/internal/base/wire"
)

// The entries in a worker's log. Each stands alone, so the log can be cut at any point from the
// front, and an entry can be written again further on.
const (
	markEntry   = 1 // id, lease, base, end, tenant, writer, what it owes, its start, whether it is whole: a replica holds the chain from base to end
	recordEntry = 2 // id, the position before it, payload: a replica took a record
	eraseEntry  = 3 // id: a replica was dropped
	seriesEntry = 4 // first ids, the log's lineage: replicas of these series may be missing from the log's end
	copyEntry   = 5 // as a record: one was written again, and so says nothing of where its replica ends
)

const (
	maxUnsynced = 64 << 20  // bytes that may wait for the disk
	maxMoved    = 4 << 20   // bytes that are being rewritten at once
	maxBatch    = 128 << 10 // bytes of records in one message, unless one record is larger

	// No entry stays for much over twice the turnover, however quiet the log is. By default checkpoints
	// come sooner, so that few records have to be moved.
	turnover = 15 * time.Minute
)

// A sharedLog keeps all replicas in the worker's one log, and the log within its limit.
type sharedLog struct {
	disk  Disk
	limit Offset
	olddisk.Lineage

	oldest, synced, end Offset        // oldest <= synced <= end
	series              Offset        // of the latest series entry
	unsynced            []unsynced    // by rising offset
	progressAt          time.Duration // when the disk was last seen idle, or finished an fsync
	busy                bool          // it has finished one since the last tick

	// The log before releasable can go once it is synced up to releaseAfter, where the entries that
	// replace it end.
	releasable, releaseAfter Offset

	// Damage before oldest stays until the log is synced up to damageNoted, or a start after a crash would see none.
	damageNoted Offset

	// What lies before stale has stayed for a turnover. It makes way, so that the entries of deleted
	// tenants around it can be erased. aging is where the log ended at turnedAt.
	stale, aging Offset
	turnedAt     time.Duration

	crowded bool // records are being moved to make room, which can't wait for a review

	header  []byte
	touched []*replica
}

// unsynced says that replica will be on disk up to txid once the log is up to offset.
type unsynced struct {
	replica *replica
	txid    lease.TXID
	offset  Offset
}

func (l *sharedLog) begin(kind byte, r *replica) []byte {
	return wire.Fixed(append(l.header[:0], kind), r.id)
}

func (l *sharedLog) write(header, payload []byte) Ref {
	defer l.disk.Sync()
	return l.writeUnhurried(header, payload)
}

// writeUnhurried leaves the entry for the fsync that the next write or [sharedLog.tick] asks for.
func (l *sharedLog) writeUnhurried(header, payload []byte) Ref {
	ref := l.disk.Write(header, payload)
	l.header, l.end = header, ref.End()
	return ref
}

// tick asks for an fsync of the unhurried entries, unless fsyncs come so often that they will soon share one.
func (l *sharedLog) tick() {
	if !l.busy {
		l.disk.Sync()
	}
	l.busy = false
}

func (l *sharedLog) await(r *replica) {
	if r.synced < r.last() {
		l.unsynced = append(l.unsynced, unsynced{r, r.last(), l.end})
	}
}

// mark writes down what the replica is and holds.
func (l *sharedLog) mark(r *replica) {
	l.markUnhurried(r)
	l.disk.Sync()
}

func (l *sharedLog) markUnhurried(r *replica) {
	b := appendPos(appendPos(wire.Uint(l.begin(markEntry, r), r.lease), r.base), r.end())
	b = wire.Bytes(wire.Bytes(b, r.tenant.name), r.writer)
	r.marked = l.writeUnhurried(wire.Bool(wire.Fixed(wire.Uint(b, r.owes), r.start), r.whole), nil)
	l.await(r)
}

func (l *sharedLog) erase(r *replica) {
	r.erased = true
	l.writeUnhurried(l.begin(eraseEntry, r), nil)
}

// take adds the next record to a replica.
func (l *sharedLog) take(r *replica, payload []byte) {
	if !r.unhurried {
		defer l.disk.Sync()
	}
	before := r.end()
	ref := l.writeUnhurried(appendPos(l.begin(recordEntry, r), before), payload)
	rec := record{ref, before.Next(payload).Sum}
	r.records = append(r.records, rec)
	r.count(rec)
	l.await(r)
}

// Payload returns the record inside a log entry that [Tenure.Refs] pointed to.
func Payload(entry []byte) []byte {
	r := wire.NewReader(entry)
	r.Byte()
	r.Fixed()
	readPos(r)
	return r.Rest()
}

// batch locates as many of the records as suit one message.
func batch(records []record) (refs []Ref) {
	size := uint32(0)
	for _, rec := range records {
		size += rec.ref.Size
		if size > maxBatch && len(refs) > 0 {
			break
		}
		refs = append(refs, rec.ref)
	}
	return refs
}

// read is [Disk.Read] for the payloads of records. Anything may have happened by the time it calls done.
func (l *sharedLog) read(refs []Ref, done func(payloads [][]byte)) {
	l.disk.Read(refs, func(entries [][]byte) {
		for i, entry := range entries {
			entries[i] = Payload(entry)
		}
		done(entries)
	})
}

// sync notes the disk's progress, and returns the replicas that now have more on disk.
func (l *sharedLog) sync(upTo Offset, now time.Duration) []*replica {
	l.busy = l.busy || upTo > l.synced
	l.synced, l.progressAt = max(l.synced, upTo), now
	done := 0
	for done < len(l.unsynced) && l.unsynced[done].offset <= upTo {
		done++
	}
	l.touched = l.touched[:0]
	for i := done - 1; i >= 0; i-- { // backwards, so that each replica rises only once
		u := l.unsynced[i]
		u.replica.flushed = max(u.replica.flushed, u.txid)
		if u.replica.raiseSynced() {
			l.touched = append(l.touched, u.replica)
		}
	}
	l.unsynced = append(l.unsynced[:0], l.unsynced[done:]...)
	l.release()
	return l.touched
}

func (l *sharedLog) release() {
	if l.damageNoted > 0 && l.synced >= l.damageNoted {
		l.damageNoted = 0
		l.disk.Release(l.oldest)
	}
	if l.releasable > l.oldest && l.synced >= l.releaseAfter {
		l.oldest = l.releasable
		l.disk.Release(l.oldest)
	}
}

// hasRoom says whether the log may grow while it fills less than so many eighths of its limit.
// Writers stop an eighth before standbys do, so that what was accepted can still commit.
func (l *sharedLog) hasRoom(eighths Offset) bool {
	return l.end-l.oldest < l.limit/8*eighths && l.end-l.synced < maxUnsynced/8*eighths
}

// working says whether the disk keeps up.
func (l *sharedLog) working(now time.Duration) bool {
	if l.synced >= l.end {
		l.progressAt = now
	}
	return now-l.progressAt < timing.DiskStall
}

func (l *sharedLog) full() bool { return l.end-l.oldest >= l.limit }

// reclaim frees the front of the log. It returns the replicas that hold it back and should be
// checkpointed. Records that go on holding it back are rewritten at its end, if that frees enough.
func (l *sharedLog) reclaim(replicas []*replica) (lagging []*replica) {
	if l.progressAt-l.turnedAt >= turnover {
		l.stale, l.aging, l.turnedAt = l.aging, l.end, l.progressAt
	}
	var live, moved int64
	remark := l.limit / 16 // the age at which a mark is written again; marks alone must not bring each other to it
	for _, r := range replicas {
		live, remark = live+r.bytes, remark+Offset(r.marked.Size)
	}
	before, oldest := l.moveBefore(Offset(live)), l.series
	for _, r := range replicas {
		age, stale := l.end-r.oldest(), r.oldest() < l.stale
		switch {
		case len(r.records) == 0 && (age > remark || stale):
			l.mark(r)
		case r.rewriting:
			moved += min(r.bytes, maxBatch)
		case r.oldest() < before && moved < maxMoved:
			moved += min(r.bytes, maxBatch)
			l.rewrite(r, r.base.TXID, before)
		}
		if len(r.records) > 0 && (stale && before < l.stale || age > l.limit/8*3 && age > l.limit/8*3+l.grace(r)) {
			lagging = append(lagging, r)
		}
		oldest = min(oldest, r.oldest())
	}
	if l.releasable <= l.oldest {
		l.releasable, l.releaseAfter = oldest, l.end
	}
	l.release()
	return lagging
}

// moveBefore returns the offset before which entries should be rewritten now. A copy takes room until its original is
// released. So a crowded log moves only a slice of its front at a time, whichever replicas that belongs to.
func (l *sharedLog) moveBefore(live Offset) (before Offset) {
	if live < l.limit/4 {
		before = l.stale
	}
	span, writersStop := l.end-l.oldest, l.limit/8*7
	l.crowded = span > l.limit/16*11 && span > live+l.limit/8
	if l.crowded {
		room := writersStop - min(span, writersStop)
		before = max(before, l.oldest+max(room/4, l.limit/32))
	}
	return before
}

// grace is up to a quarter of the limit, and the same on all of a tenant's members. Without it,
// tenants that woke together would all be asked for a checkpoint in one review.
func (l *sharedLog) grace(r *replica) Offset {
	return Offset(xxh3.HashString(r.tenant.name)%256) * l.limit / 1024
}

// rewrite writes again, a batch at a time, those of a replica's records after a txid that lie before the offset, and its
// mark. It leaves the rest for later if the disk falls behind.
func (l *sharedLog) rewrite(r *replica, after lease.TXID, before Offset) {
	after = max(after, r.base.TXID)
	first := slices.IndexFunc(r.after(after), func(rec record) bool { return rec.ref.Offset < before })
	r.rewriting = first >= 0 && l.end-l.synced < maxUnsynced/4
	if !r.rewriting {
		r.setRecords(r.records)
		if r.marked.Offset < before {
			l.mark(r)
		}
		return
	}
	txid := after + lease.TXID(first)
	refs := batch(r.after(txid))
	if recent := slices.IndexFunc(refs, func(ref Ref) bool { return ref.Offset >= before }); recent >= 0 {
		refs = refs[:recent]
	}
	l.read(refs, func(payloads [][]byte) {
		if r.erased {
			return
		}
		for _, payload := range payloads {
			if txid >= r.base.TXID { // otherwise it was trimmed meanwhile
				r.after(txid)[0].ref = l.write(appendPos(l.begin(copyEntry, r), r.at(txid)), payload)
			}
			txid++
		}
		l.rewrite(r, txid, before)
	})
}
