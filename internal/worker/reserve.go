package worker

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/prefault"
	"paddock/internal/base/pulse"
)

// In a failover, a standby's memory grows by thousands of tenants within a second. First touches of that memory,
// and the collections that its growth set off, took a third of the time and stalled everyone else. So a standby
// has the memory ready. journal/bystanders.md has the figures.
const (
	// What one tenant takes until its first answer, its client's connection and garbage included.
	heapPerTakeover  = 96 << 10
	pagesPerTakeover = 64 << 10
	// fewTakeovers need no reserve.
	fewTakeovers = 256

	reserveEvery = 250 * time.Millisecond
	// reserveStep is how much of the heap, and of the pages' memory, is touched each time.
	reserveStep = 16 << 20
)

// keepReserve runs until ctx ends.
func (w *worker) keepReserve(ctx context.Context) {
	c := collector{percent: gcPercent}
	heap := prefault.Cursor{Step: reserveStep}
	pages := prefault.Cursor{Step: reserveStep}
	var room int64
	for range pulse.Every(ctx, reserveEvery) {
		tenants := int64(w.replicator.Inheritance())
		if tenants < fewTakeovers {
			tenants = 0
		}
		calm := pace.Clients.Outcome(pace.Background) == pace.Unfelt
		room = nextRoom(room, min(tenants*heapPerTakeover, w.budget.heap/3), calm)
		if tunesCollector() {
			c.leaveRoom(room, calm)
		}
		if (calm || room == 0) && !w.budget.heapHasSpread() {
			heap.Touch(hugeHeap.First(runtimeBytes("/gc/heap/goal:bytes"))) // with no reserve too, or a commit would take the fault
		}
		if calm {
			pages.Touch(w.pages.NextMemory(max(tenants*pagesPerTakeover, min(reserveStep, w.pages.Reach()/4))))
		}
	}
}

// nextRoom gives room up only slowly, and while all is calm. The tenants left to inherit dwindle in the very failover that needs it.
func nextRoom(room, wanted int64, calm bool) int64 {
	const fall = 4 << 20
	if calm {
		room -= fall
	}
	return max(room, wanted)
}

// heapHasSpread says whether the heap has more addresses than it may keep in memory. The runtime then keeps
// to its limit by giving back the gaps, and touching those would put the worker over its budget.
func (b budget) heapHasSpread() bool {
	const rounding = 16 << 20
	var span int64
	for _, class := range []string{"objects", "unused", "free", "released", "stacks"} {
		span += runtimeBytes("/memory/classes/heap/" + class + ":bytes")
	}
	return span > b.heap+rounding
}

func runtimeBytes(metric string) int64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return int64(min(sample[0].Value.Uint64(), math.MaxInt64))
}

// A collector keeps room between the size at which the heap is usually collected, and that at which it must be.
type collector struct{ percent int64 }

// leaveRoom raises the heap's goal by so many bytes, and collects at the usual size if all is calm.
// Such a collection is far from its goal, so no goroutine has to help it.
func (c *collector) leaveRoom(room int64, calm bool) {
	live := runtimeBytes("/gc/heap/live:bytes")
	scanned := max(live+runtimeBytes("/gc/scan/stack:bytes"), 1<<20)
	percent := gcPercent + 100*room/scanned
	change := max(percent-c.percent, c.percent-percent)
	if change > percent/8 || change > 0 && room == 0 { // each one stops the world
		c.percent = percent
		debug.SetGCPercent(int(percent))
	}
	if room > 0 && calm && runtimeBytes("/memory/classes/heap/objects:bytes") > live+scanned*gcPercent/100 {
		runtime.GC()
	}
}
