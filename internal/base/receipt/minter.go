package receipt

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// A Minter makes the keys of requests that came without one. It numbers them, and tells the writer
// with each key which earlier ones it will never send again. So a writer keeps about one receipt
// per tenant and origin instead of a minute's worth, and compares no clocks to refuse a late attempt.
//
// A Minter is safe for concurrent use.
type Minter struct {
	origin uint64 // of each lane's first track; the next tracks count on from it
	// Tenants are spread over lanes that number their keys apart, so that they seldom wait for one lock.
	lanes [1024]lane
}

// A lane has several tracks, each of which is an origin to the writer. A slow request keeps the receipts
// of all that follow it on its track, so later requests pass it on another.
type lane struct {
	sync.Mutex
	tracks []track
}

type track struct {
	next uint64
	open []uint64 // begun and not ended, ascending
}

// maxPassed is how many later requests may end before a track's oldest does, until the track takes no more.
const maxPassed = 8

func (t *track) blocked() bool {
	return len(t.open) > 0 && t.next-t.open[0]-uint64(len(t.open)) >= maxPassed
}

// NewMinter returns a minter whose keys differ from every other minter's.
func NewMinter() *Minter { return &Minter{origin: rand.Uint64()} }

// Begin returns a new key for a request to tenant. The caller must pass it to [Minter.End].
func (m *Minter) Begin(tenant string, stamp int64) Key {
	l := m.lane(tenant)
	l.Lock()
	defer l.Unlock()
	i := 0
	for i < len(l.tracks) && l.tracks[i].blocked() {
		i++
	}
	if i == len(l.tracks) {
		l.tracks = append(l.tracks, track{})
	}
	t := &l.tracks[i]
	seq := t.next
	t.next++
	t.open = append(t.open, seq)
	return Key{Class: Made, ID: madeID(m.origin+uint64(i), seq), Stamp: stamp, Floor: t.open[0]}
}

// End says that no further attempt with the key will be sent, and no answer to one is awaited.
func (m *Minter) End(tenant string, k Key) {
	l := m.lane(tenant)
	l.Lock()
	defer l.Unlock()
	t := &l.tracks[k.ID.origin()-m.origin]
	if i, found := slices.BinarySearch(t.open, k.ID.seq()); found {
		t.open = slices.Delete(t.open, i, i+1)
	}
}

func (m *Minter) lane(tenant string) *lane {
	return &m.lanes[xxh3.HashString(tenant)%uint64(len(m.lanes))]
}
