package protocol

import (
	"fmt"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A Recovery rebuilds replicas from a worker's log. The zero value stands for an empty log.
//
// Records are found by position rather than by owner: a replica's log is the hash chain that leads
// back from its end. So a record serves every replica that adopted it, and it doesn't matter if it
// appears twice. Entries that are missing only shorten a log, as an old disk would.
type Recovery struct {
	records map[lease.Pos]foundRecord
	byID    map[lease.ReplicaID]*foundReplica
	order   []*foundReplica

	series   []lease.ReplicaID // from the last series entry
	seriesAt Offset
}

type foundRecord struct {
	ref       Ref
	sumBefore uint64
}

type foundReplica struct {
	tenant  string // empty unless a mark was found, and no erasure after it
	replica *replica
	end     lease.Pos
}

// Add takes the log's next entry.
func (c *Recovery) Add(ref Ref, entry []byte) error {
	r := wire.NewReader(entry)
	if kind := r.Byte(); kind == seriesEntry {
		c.series, c.seriesAt = nil, ref.Offset
		for range r.Len() {
			c.series = append(c.series, lease.ReplicaID(r.Fixed()))
		}
	} else {
		c.addToReplica(ref, kind, r)
	}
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
	f := c.byID[id]
	if f == nil {
		f = &foundReplica{replica: &replica{id: id, state: restarted}}
		c.byID[id], c.order = f, append(c.order, f)
	}
	end := f.end
	switch kind {
	case markEntry:
		f.replica.lease, f.replica.base, end = lease.Number(r.Uint()), readPos(r), readPos(r)
		f.tenant, f.replica.writer, f.replica.marked = r.Text(), r.Text(), ref.Offset
	case recordEntry:
		before := readPos(r)
		end = next(before, r.Rest())
		c.records[end] = foundRecord{ref, before.Sum}
	case eraseEntry:
		f.tenant = ""
	default:
		r.Fail(wire.ErrMalformed)
	}
	if end.TXID >= f.end.TXID {
		f.end = end
	}
}

func (c *Recovery) replicas() []*foundReplica {
	found := slices.DeleteFunc(c.order, func(f *foundReplica) bool { return f.tenant == "" })
	for _, f := range found {
		var records []record
		p := f.end
		for p.TXID > f.replica.base.TXID {
			rec, ok := c.records[p]
			if !ok {
				break
			}
			records = append(records, record{rec.ref, p.Sum})
			p = lease.Pos{TXID: p.TXID - 1, Sum: rec.sumBefore}
		}
		slices.Reverse(records)
		f.replica.base, f.replica.synced = p, f.end.TXID
		f.replica.setRecords(records)
	}
	return found
}
