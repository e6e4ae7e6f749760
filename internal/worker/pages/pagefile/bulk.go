package pagefile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
)

// This file fetches whole files: for a tenant that misses often, and for a worker that may soon write it.
// journal/large-tenants.md has the measurements.

const (
	// A miss is a fetch of up to smallFetch, from a file that doesn't come whole anyway.
	smallFetch = 4 * chunkSize
	// A streak of misses ends after streakGap without one.
	streakGap = 5 * time.Second
	// A file is fetched whole after fileMisses in one streak, which have cost more calls than that does.
	// After tenantMisses, the tenant's reads are taken for random, and one miss is enough.
	fileMisses   = 16
	tenantMisses = 128
	// Storage that answers within quickStorage needs quickFactor times as many. There a ledger with rising
	// keys has its hundred pages before a whole file would have come, and that would only take its CPU.
	quickStorage = 5 * time.Millisecond
	quickFactor  = 8
	// Misses that lag by feltLag, for want of CPU or of bandwidth, slow the calls for whole files. Someone
	// waits for a miss, and nobody for those.
	feltLag = 2 * time.Millisecond
	// stallMemory is how long after a fetch more are expected.
	stallMemory = 500 * time.Millisecond
)

// copyLimits bound a worker's calls for tenants that it doesn't write. Its own tenants' commits share the disk with those.
var copyLimits = pace.Limits{Floor: 1, Usual: 2, Ceiling: 8}

// misses is a tenant's record of fetches.
type misses struct {
	lastFetch atomic.Pointer[time.Time]
	stopped   atomic.Bool

	mu        sync.Mutex
	lastMiss  time.Time
	streak    int
	byFile    map[FileID]int  // in this streak
	bulk      map[FileID]bool // each file is fetched whole once at most, even if it is then evicted
	bulkBytes int64
}

type aheadKey struct{}

// Ahead marks the fetches under ctx as made ahead of need, for a scan or a move. They are no misses.
func Ahead(ctx context.Context) context.Context { return context.WithValue(ctx, aheadKey{}, true) }

// noteFetch is told of each fetch of the extent at. around is the part of the file that holds pages.
func (f *Files) noteFetch(ctx context.Context, id FileID, at, around extent) {
	m, now := &f.misses, time.Now()
	m.lastFetch.Store(&now)
	if at.len() > smallFetch || around.len() <= wholeFile || ctx.Value(aheadKey{}) != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.lastMiss) > streakGap {
		m.streak, m.byFile = 0, map[FileID]int{}
	}
	m.lastMiss = now
	m.streak++
	m.byFile[id]++
	often := m.byFile[id] >= f.store.many(fileMisses) || m.streak >= f.store.many(tenantMisses)
	if !often || m.bulk[id] || m.bulkBytes+int64(around.len()) > f.store.disk.share() {
		return
	}
	if m.bulk == nil {
		m.bulk = map[FileID]bool{}
	}
	m.bulk[id] = true
	m.bulkBytes += int64(around.len())
	go f.fetchWhole(id, around)
}

// many returns how many misses on this storage weigh as much as n on slow storage.
func (s *Store) many(n int) int {
	if s.Slow() {
		return n
	}
	return n * quickFactor
}

// Slow says whether a single miss takes long enough to be felt.
func (s *Store) Slow() bool { return s.Latency() >= quickStorage }

// fetchWhole reports no error: if it fails, so will the tenant's own reads.
func (f *Files) fetchWhole(id FileID, whole extent) {
	ctx := context.Background()
	for _, piece := range pieces(whole) {
		turn, err := f.store.bulk.Enter(ctx)
		if err != nil || f.misses.stopped.Load() {
			turn.End(pace.Unfelt)
			return
		}
		f.store.inBulk.RLock()
		go func() {
			defer f.store.inBulk.RUnlock()
			_ = f.prefetch(ctx, id, piece, piece)
			if f.store.latency.lag() > feltLag {
				turn.End(pace.Felt)
			} else {
				turn.End(pace.Unfelt)
			}
		}()
	}
}

// pieces cuts an extent into calls.
func pieces(whole extent) (cut []extent) {
	for start := chunkStart(whole.start); start < whole.end; start += maxFetch {
		cut = append(cut, extent{start, min(start+maxFetch, whole.end)})
	}
	return cut
}

// Prefetchable returns how many scattered pages the disk cache is sure to keep until they are read.
func (f *Files) Prefetchable() int { return int(f.store.disk.share() / (4 * chunkSize)) }

// Close ends the fetching that nobody waits for, and frees what was kept in passing.
func (f *Files) Close() {
	f.misses.stopped.Store(true)
	if f.passing != nil {
		f.passing.forget(func(run) bool { return true })
	}
}

// Stalling says whether a read has had to go to storage in the last moment.
func (f *Files) Stalling() bool {
	last := f.misses.lastFetch.Load()
	return last != nil && time.Since(*last) < stallMemory
}

// MissesOften says whether the tenant's latest streak of misses was a long one.
func (f *Files) MissesOften() bool {
	f.misses.mu.Lock()
	defer f.misses.mu.Unlock()
	return f.misses.streak >= f.store.many(tenantMisses)
}

// Unused is the files of a catalog that a tenant's writer has had no use for.
type Unused map[FileID]bool

// Unused returns the catalog's files of which the disk cache has nothing.
func (f *Files) Unused(c Catalog) Unused {
	unused := Unused{}
	for id := range c.extents() {
		if !f.store.disk.hasSome(f.key(id)) {
			unused[id] = true
		}
	}
	return unused
}

// Append encodes u onto b.
func (u Unused) Append(b []byte) []byte {
	b = wire.Len(b, len(u))
	for id := range u {
		b = id.append(b)
	}
	return b
}

// ReadUnused decodes what [Unused.Append] wrote.
func ReadUnused(r *wire.Reader) Unused {
	u := Unused{}
	for range r.Len() {
		u[readFileID(r)] = true
	}
	return u
}

// Copy brings the catalog's other files into the disk cache, at leisure. It takes the newest first,
// and stops at one tenant's share of the cache.
func (f *Files) Copy(ctx context.Context, c Catalog, except Unused) error {
	ends, room := c.extents(), f.store.disk.share()
	group, ctx := errgroup.WithContext(ctx)
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(ends), FileID.Compare)) {
		if except[id] {
			continue
		}
		room -= int64(ends[id])
		if room < 0 {
			break
		}
		for _, piece := range pieces(extent{0, ends[id]}) {
			lacking := f.store.disk.missing(f.key(id), piece)
			if lacking.len() == 0 {
				continue
			}
			turn, err := f.store.copying.Enter(ctx)
			if err != nil {
				return cmp.Or(group.Wait(), err)
			}
			group.Go(func() error {
				defer turn.Leave()
				return f.prefetch(ctx, id, lacking, lacking)
			})
		}
	}
	return group.Wait()
}
