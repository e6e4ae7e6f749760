package protocol

import (
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
)

// A head may name a replica that isn't on disk yet, since a cold open waits for no such fsync. So a
// worker that has no trace of a replica may have lost its disk, or only its power. The replica's id
// tells which. Ids come in series, and a series is on disk before it is used. A disk that ended with
// that series may simply not have got to the replica. Any other has lost something.
//
// T2(c) counts only the second kind as lost. Otherwise a power cut could make a tenant wait for the operator.

const (
	// seriesLife is how far a disk can be set back before that is told from a power cut.
	seriesLife = 10 * time.Second
	maxSeries  = 64 // of earlier starts; each leaves two at most
)

// A minter makes replica ids. Each series is named by its first id, which is random, so an old disk
// can't bring an id back.
type minter struct {
	log     *sharedLog
	rand    *rand.Rand
	earlier olddisk.Series // the series that earlier starts ended with

	current, next lease.ReplicaID // the same, unless next awaits its fsync
	used          lease.ReplicaID
	nextEnd       Offset // where the entry that brought in next ends
	renewAt       time.Duration
}

// newMinter uses its first series at once, so the log must be synced before the first id.
func newMinter(log *sharedLog, random *rand.Rand, earlier []lease.ReplicaID) minter {
	m := minter{log: log, rand: random, earlier: earlier[max(len(earlier)-maxSeries, 0):], renewAt: seriesLife}
	m.current = m.draw()
	m.next = m.current
	m.write()
	return m
}

func (m *minter) draw() lease.ReplicaID { return lease.ReplicaID(m.rand.Uint64() | 1) }

func (m *minter) mint() lease.ReplicaID {
	m.used += 2
	return m.current + m.used
}

func (m *minter) unused() olddisk.Series {
	if m.next == m.current {
		return olddisk.Series{m.current + m.used + 2}
	}
	return olddisk.Series{m.current + m.used + 2, m.next}
}

// write leaves its entry for the next fsync.
func (m *minter) write() {
	m.log.Unused = m.unused()
	m.log.writeSeries(slices.Compact(slices.Concat(m.earlier, olddisk.Series{m.current, m.next})))
}

func (l *sharedLog) writeSeries(all olddisk.Series) {
	l.series = l.writeUnhurried(l.Append(all.Append([]byte{seriesEntry})), nil).Offset
}

func (m *minter) tick(now time.Duration) {
	switch {
	case m.next != m.current && m.log.synced >= m.nextEnd:
		m.current, m.used, m.renewAt = m.next, 0, now+seriesLife
	case m.next == m.current && now >= m.renewAt:
		m.next = m.draw()
		m.write()
		m.nextEnd = m.log.end
	case m.log.end-m.log.series > m.log.limit/16: // so that it doesn't hold the log's front back
		m.write()
	}
}

// cutShort says whether an earlier start may have minted the id, and ended before it was on disk.
func (m *minter) cutShort(id lease.ReplicaID) bool {
	return m.earlier.Has(id) || m.log.Blank.Has(id)
}
