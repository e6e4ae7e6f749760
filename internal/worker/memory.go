package worker

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"paddock/internal/base/threads"
)

// A keeper holds a worker within its memory. The heap and SQLite may each outgrow their parts, for large
// requests or many connections, and the page cache then gives up as much.
type keeper struct {
	budget
	lend                 func(bytes int64)
	heapOver, sqliteOver atomic.Int64 // beyond their parts
	lending              sync.Mutex
}

// heapLimitFor leaves room for garbage beside what is live. It passes the most that was planned only by so
// much that the collector needn't run without a break.
func (b budget) heapLimitFor(live int64) int64 {
	return max(b.heap, min(live+live/2, b.maxHeap), live+live/8)
}

// shortfall is how much of the page cache is needed when others are so far beyond their parts.
func (b budget) shortfall(over int64) int64 {
	return b.program + b.heap + b.sqlite + b.pages + over - b.memory
}

// makeRoom returns once the page cache has given way to a part that is about to be so far over.
func (k *keeper) makeRoom(part *atomic.Int64, over int64) {
	if part.Swap(over) == over {
		return
	}
	k.lending.Lock()
	defer k.lending.Unlock()
	k.lend(k.shortfall(k.heapOver.Load() + k.sqliteOver.Load()))
}

func (k *keeper) makeRoomForSQLite(over int64) { k.makeRoom(&k.sqliteOver, over) }

// followHeap runs until ctx ends.
func (k *keeper) followHeap(ctx context.Context) {
	// The limit falls slowly, or memory that is returned between two large requests would have to be fetched again.
	const fall = 1 << 20
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	limit := k.heap
	for range threads.Samples(ctx) {
		metrics.Read(samples)
		var live int64
		for _, s := range samples {
			live += int64(s.Value.Uint64())
		}
		if needed := max(k.heapLimitFor(live), limit-fall); needed != limit {
			limit = needed
			k.makeRoom(&k.heapOver, limit-k.heap)
			debug.SetMemoryLimit(limit)
		}
	}
}
