package worker

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"paddock/internal/base/threads"
)

// A memoryGovernor holds a worker within its memory. The heap and SQLite may each outgrow their parts, for large
// requests or many connections. The page cache then gives way, and after it the heap's room for garbage.
type memoryGovernor struct {
	budget
	lend       func(bytes int64)
	sqliteOver atomic.Int64 // beyond its part

	mu        sync.Mutex
	live      int64
	heapLimit int64 // 0 if the operator has set it
}

const (
	// ampleGarbage is the room from which half of the live heap will do. With less, thousands of
	// connections' stacks are scanned so often that the collector takes half of the cores.
	ampleGarbage = 160 << 20
	// The heap's limit falls slowly, or memory that is returned between two large requests would have to be fetched again.
	heapFall = 1 << 20
	// sqliteStep is the least change in SQLite's memory that is worth following.
	sqliteStep = 4 << 20
	// programRest is what the program has resident beyond programMemory. The kernel can drop as much, so it lowers no limit.
	programRest = 26 << 20
)

// heapLimitFor leaves room for garbage beside what is live, or keeps what room there is. It takes more than
// the other parts leave only by so much that the collector needn't run without a break.
func (b budget) heapLimitFor(live, kept, sqliteOver int64) int64 {
	wanted := max(live+max(live/2, min(live, ampleGarbage)), kept)
	left := b.memory - b.program - b.sqlite - sqliteOver - b.pages/8 - b.memory/12 // the last is for sockets, and file cache that has yet to be written
	return max(b.heap, min(wanted, left), live+live/8)
}

// shortfall is how much of the page cache is needed when others are so far beyond their parts.
func (b budget) shortfall(over int64) int64 {
	return b.program + min(b.memory/20, programRest) + b.heap + b.sqlite + b.pages + over - b.memory
}

// makeRoomForSQLite returns once the others have given way to it.
func (k *memoryGovernor) makeRoomForSQLite(over int64) {
	over = (over + sqliteStep - 1) &^ (sqliteStep - 1)
	if k.sqliteOver.Swap(over) != over {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.settle(k.heapLimit)
	}
}

// settle divides the memory anew. The caller holds the mutex.
func (k *memoryGovernor) settle(kept int64) {
	over, before := k.sqliteOver.Load(), k.heapLimit
	if before == 0 {
		k.lend(k.shortfall(over))
		return
	}
	k.heapLimit = k.heapLimitFor(k.live, kept, over)
	k.lend(k.shortfall(k.heapLimit - k.heap + over))
	if k.heapLimit != before {
		debug.SetMemoryLimit(k.heapLimit)
	}
	if k.heapLimit < before-4*sqliteStep { // the runtime would give it back too late
		debug.FreeOSMemory()
	}
}

// followHeap runs until ctx ends. It calls countSQLite before each look.
func (k *memoryGovernor) followHeap(ctx context.Context, countSQLite func()) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	for range threads.Samples(ctx) {
		countSQLite()
		metrics.Read(samples)
		k.mu.Lock()
		k.live, k.heapLimit = 0, max(k.heapLimit, k.heap)
		for _, s := range samples {
			k.live += int64(s.Value.Uint64())
		}
		k.settle(k.heapLimit - heapFall)
		k.mu.Unlock()
	}
}
