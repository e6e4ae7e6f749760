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
	origin uint64
	// Tenants are spread over lanes that number their keys apart, so that one slow request makes
	// only a few tenants keep their receipts longer.
	lanes [1024]lane
}

type lane struct {
	sync.Mutex
	next uint64
	open []uint64 // begun and not ended, ascending
}

// NewMinter returns a minter whose keys differ from every other minter's.
func NewMinter() *Minter { return &Minter{origin: rand.Uint64()} }

// Begin returns a new key for a request to tenant. The caller must pass it to [Minter.End].
func (m *Minter) Begin(tenant string, stamp int64) Key {
	l := m.lane(tenant)
	l.Lock()
	defer l.Unlock()
	seq := l.next
	l.next++
	l.open = append(l.open, seq)
	return Key{Class: Made, ID: madeID(m.origin, seq), Stamp: stamp, Floor: l.open[0]}
}

// End says that no further attempt with the key will be sent, and no answer to one is awaited.
func (m *Minter) End(tenant string, k Key) {
	l := m.lane(tenant)
	l.Lock()
	defer l.Unlock()
	if i, found := slices.BinarySearch(l.open, k.ID.seq()); found {
		l.open = slices.Delete(l.open, i, i+1)
	}
}

func (m *Minter) lane(tenant string) *lane {
	return &m.lanes[xxh3.HashString(tenant)%uint64(len(m.lanes))]
}
