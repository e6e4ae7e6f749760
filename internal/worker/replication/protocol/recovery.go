package protocol

import (
	"fmt"
	"math"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/wire"
)

// A Recovery rebuilds replicas from a worker's log. The zero value stands for an empty log with no witness.
//
// Records are found by position rather than by owner: a replica's log is the hash chain that leads
// back from its end. So a record serves every replica that adopted it, and it doesn't matter if it
// appears twice. Entries that are missing from the log's end only shorten a replica, as a power cut would.
// Damage is different: a replica that it may have shortened says so (T2).
type Recovery struct {
	logCheck olddisk.LogCheck

	records map[lease.Pos]foundRecord
	byID    map[lease.ReplicaID]*foundReplica
	order   []*foundReplica

	series   []olddisk.Series // by series entry
	seriesAt Offset           // of the last, or of the one on which a proof rests
	damages  int              // so far
	doubted  int              // how many series entries came before the last damage
}

// NewRecovery returns one that holds the log to the witness of the worker's last start (P2).
func NewRecovery(witness olddisk.Position) *Recovery {
	return &Recovery{logCheck: olddisk.LogCheck{Witness: witness}}
}

// unknownEnd is what a replica owes if its last entry comes before damage.
const unknownEnd = lease.TXID(math.MaxUint64)

type foundRecord struct {
	ref       Ref
	sumBefore uint64
}

type foundReplica struct {
	tenant  string // empty unless a mark was found, and no erasure after it
	replica *replica
	ends    []lease.Pos // that its log has had, rising
	damages int         // how many came before the last entry that said where it ended
	series  int         // how many series entries came before its first entry
}

// Damage says that entries are missing before the next, though they had been on disk.
func (c *Recovery) Damage() {
	c.damages, c.doubted = c.damages+1, len(c.series)
	c.logCheck.Damage()
}

// Add takes the log's next entry.
func (c *Recovery) Add(ref Ref, entry []byte) error {
	r := wire.NewReader(entry)
	if kind := r.Byte(); kind == seriesEntry {
		if !c.logCheck.Proves(c.logCheck.Witness.Start) { // a start that crashes must leave the next the same proof
			c.seriesAt = ref.Offset
		}
		c.series = append(c.series, olddisk.ReadSeries(r))
		c.logCheck.Lineage(olddisk.ReadLineage(r))
	} else {
		c.addToReplica(ref, kind, r)
	}
	c.logCheck.Reach(uint64(ref.End()))
	if err := r.Close(); err != nil {
		return fmt.Errorf("log entry at offset %d: %w", ref.Offset, err)
	}
	return nil
}

func (c *Recovery) addToReplica(ref Ref, kind byte, r *wire.Reader) {
	if c.byID == nil {
		c.records, c.byID = map[lease.Pos]foundRecord{}, map[lease.ReplicaID]*foundReplica{}
	}
	id := lease.ReplicaID(r.Fixed())
	c.logCheck.Replica(id)
	f := c.byID[id]
	if f == nil {
		f = &foundReplica{replica: &replica{id: id, state: restarted}, series: len(c.series)}
		c.byID[id], c.order = f, append(c.order, f)
	}
	switch kind {
	case markEntry:
		f.replica.lease, f.replica.base = lease.Number(r.Uint()), readPos(r)
		f.reach(readPos(r))
		f.tenant, f.replica.writer, f.replica.marked, f.damages = r.Text(), r.Text(), ref, c.damages
		if r.More() {
			f.replica.owes = lease.TXID(r.Uint())
		}
		if r.More() { // not in version 2
			f.replica.start, f.replica.whole = r.Fixed(), r.Bool()
		}
	case recordEntry, copyEntry:
		before := readPos(r)
		end := before.Next(r.Rest())
		c.records[end] = foundRecord{ref, before.Sum}
		if f.reach(end) && kind == recordEntry { // in version 2 a copy has that kind too
			f.damages = c.damages
		}
	case eraseEntry:
		f.tenant, f.replica.erased = "", true
	default:
		r.Fail(wire.ErrMalformed)
	}
}

// reach notes a position in the replica's log, and says whether that is the furthest yet.
func (f *foundReplica) reach(p lease.Pos) bool {
	further := len(f.ends) == 0 || p.TXID > f.ends[len(f.ends)-1].TXID
	if further {
		f.ends = append(f.ends, p)
	}
	return further
}

// unfinished returns the series whose replicas may be missing with no harm. Damage may have taken a whole replica, so those that
// were in use around it don't count. They are the ones in the first series entry after it, which the caller must write if bare.
func (c *Recovery) unfinished() (series []lease.ReplicaID, damaged, bare bool) {
	damaged, after := c.damages > 0, c.doubted
	for _, f := range c.order {
		if f.tenant == "" && !f.replica.erased { // records with no mark
			damaged, after = true, max(after, f.series)
		}
	}
	if after == len(c.series) {
		return nil, damaged, damaged
	}
	return slices.DeleteFunc(slices.Clone(c.series[len(c.series)-1]), func(first lease.ReplicaID) bool {
		return damaged && slices.Contains(c.series[after], first)
	}), damaged, false
}

func (c *Recovery) replicas() (found []*foundReplica) {
	for _, f := range c.order {
		if f.tenant == "" {
			continue
		}
		r := f.replica
		r.setRecords(c.chain(r.base, f.ends))
		r.synced, r.owes = r.last(), max(r.owes, f.ends[len(f.ends)-1].TXID)
		if f.damages < c.damages && !r.whole { // a mark that says whole has the replica's end for good
			r.owes = unknownEnd
		}
		r.whole = (r.whole || c.logCheck.Proves(r.start)) && !r.short()
		found = append(found, f)
	}
	return found
}

// chain returns the records from base to the furthest of the ends that leads back to it.
func (c *Recovery) chain(base lease.Pos, ends []lease.Pos) (records []record) {
	missing := unknownEnd
	for _, p := range slices.Backward(ends) {
		if p.TXID >= missing {
			continue
		}
		records = records[:0]
		for p.TXID > base.TXID {
			rec, ok := c.records[p]
			if !ok {
				break
			}
			records = append(records, record{rec.ref, p.Sum})
			p = lease.Pos{TXID: p.TXID - 1, Sum: rec.sumBefore}
		}
		if p.TXID <= base.TXID {
			slices.Reverse(records)
			return records
		}
		missing = p.TXID
	}
	return nil
}
