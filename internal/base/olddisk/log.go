package olddisk

import (
	"cmp"
	"slices"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

const (
	seriesSpan = 1 << 33
	maxBlank   = 16 // each start leaves two at most
)

// Series are runs of replica ids. Each has the odd numbers from its first id up to 2³³ more.
type Series []lease.ReplicaID

// Has says whether the id is in one of them.
func (s Series) Has(id lease.ReplicaID) bool { return s.index(id) >= 0 }

func (s Series) index(id lease.ReplicaID) int {
	return slices.IndexFunc(s, func(first lease.ReplicaID) bool { return id-first < seriesSpan })
}

// Append encodes the series onto b.
func (s Series) Append(b []byte) []byte {
	b = wire.Len(b, len(s))
	for _, first := range s {
		b = wire.Fixed(b, first)
	}
	return b
}

// ReadSeries decodes what [Series.Append] wrote.
func ReadSeries(r *wire.Reader) (s Series) {
	for range r.Len() {
		s = append(s, lease.ReplicaID(r.Fixed()))
	}
	return s
}

// A Lineage is what a worker's log says about itself. Each start writes one before any other entry, and again now and then.
type Lineage struct {
	// A log that is found to have gone back goes on as a new Branch, with a note of its own. The real log may then return. It lacks only
	// replicas that were made on the branch, since one that was read from disk takes no records, and T2 counts those as lost.
	Branch uint64
	// Unchecked is where the log ended at the first start since its note was last read, plus one, or 0 once that is read.
	// It outlasts restarts, since the log may meanwhile grow past its note.
	Unchecked uint64

	Start  uint64 // that writes the log from here on
	Unused Series // the ids that it has yet to give to replicas
	Blank  Series // the ids of ended starts that are proved to have acknowledged nothing (P2)
}

// Append encodes the lineage onto b.
func (l Lineage) Append(b []byte) []byte {
	return l.Blank.Append(l.Unused.Append(wire.Fixed(wire.Uint(wire.Uint(b, l.Branch), l.Unchecked), l.Start)))
}

// ReadLineage decodes the rest of an entry. A log of version 2 has nothing there.
func ReadLineage(r *wire.Reader) Lineage {
	if !r.More() {
		return Lineage{}
	}
	return Lineage{r.Uint(), r.Uint(), r.Fixed(), ReadSeries(r), ReadSeries(r)}
}

// Check takes the offset in the log's note, or 0 if there is none, and says whether the log had ended before it.
// It then goes on as the given branch.
func (l *Lineage) Check(noted, branch uint64) (wentBack bool) {
	if wentBack = l.Unchecked != 0 && l.Unchecked <= noted; wentBack {
		l.Branch = branch
	}
	l.Unchecked = 0
	return wentBack
}

// AddBlank takes ids that have acknowledged nothing, and never will.
func (l *Lineage) AddBlank(more Series) {
	all := slices.Concat(slices.DeleteFunc(slices.Clone(l.Blank), more.Has), more)
	l.Blank = all[max(len(all)-maxBlank, 0):]
}

// A LogCheck follows a start's pass over its log, to find whether that has come as far as its witness says (P2).
type LogCheck struct {
	Witness Position

	last    Lineage // whose Unused follows the entries after it
	damaged bool    // since last, so that another start may have written what follows
	end     uint64  // of the last entry
	proved  bool
	blank   Series // what was unused at the witness's offset
}

// Lineage takes one that the log holds.
func (q *LogCheck) Lineage(l Lineage) { q.last, q.damaged = l, false }

// Replica takes the id of a replica that an entry is about.
func (q *LogCheck) Replica(id lease.ReplicaID) {
	if i := q.last.Unused.index(id); i >= 0 {
		q.last.Unused[i] = id + 2
	}
}

// Damage says that entries are missing before the next.
func (q *LogCheck) Damage() { q.damaged = true }

// Reach takes the offset at which an entry ends, after whatever else that entry had to tell.
func (q *LogCheck) Reach(end uint64) {
	q.end = end
	at := Position{Start: q.last.Start, Count: end}
	if fault.Off(fault.P2Offset) {
		at.Count = q.Witness.Count
	}
	if !q.proved && !q.damaged && at.Reaches(q.Witness) {
		q.proved, q.blank = true, slices.Clone(q.last.Unused)
	}
}

// Proves says whether the log reaches the last fsync that a start relied on. A witness speaks for no other start than its
// own, or an old disk could earn a proof by restarting twice.
func (q *LogCheck) Proves(start uint64) bool {
	return q.proved && (start == q.Witness.Start || fault.Off(fault.P2Start))
}

// Resume returns the lineage with which a new start goes on.
func (q *LogCheck) Resume(start uint64) Lineage {
	l := Lineage{Branch: q.last.Branch, Unchecked: cmp.Or(q.last.Unchecked, q.end+1), Start: start, Blank: q.last.Blank}
	l.AddBlank(q.blank)
	return l
}
