// Package threads keeps the number of threads that run Go code in step with the load.
//
// Go wakes an idle thread whenever a goroutine becomes runnable. At light load that thread finds nothing
// to do, and the waking costs about as much as the request. With one thread there is none to wake.
// journal/light-load.md has the figures.
package threads

import (
	"cmp"
	"context"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"paddock/internal/base/pulse"
)

// process is the governor of this process, since there is only one GOMAXPROCS.
var process struct {
	cores      atomic.Int64
	discounted atomic.Int64 // CPU time
	narrow     atomic.Bool  // it runs fewer threads than cores
	period     atomic.Int64 // of samples

	mu        sync.Mutex
	following bool
	governor
}

// Cores returns how many cores the process may use. GOMAXPROCS is only how many it needs just now.
func Cores() int { return cmp.Or(int(process.cores.Load()), runtime.GOMAXPROCS(0)) }

// FollowLoad sets GOMAXPROCS, from 1 up to cores, until ctx ends. It returns at once.
func FollowLoad(ctx context.Context, cores int) {
	process.cores.Store(int64(cores))
	change(func(g *governor) { *g, process.following = newGovernor(cores), true })
	go func() {
		defer change(func(*governor) { process.following = false; runtime.GOMAXPROCS(cores) })
		then, before := time.Now(), cpuTime()
		for due := range Samples(ctx) {
			now, used := time.Now(), cpuTime()
			s := sample{length: now.Sub(then), used: used - before, late: now.Sub(due)}
			change(func(g *governor) { g.observe(s) })
			then, before = now, used
		}
	}()
}

// Samples is [pulse.Every] for watching the process itself: every 25 ms, or every 200 while it is idle.
func Samples(ctx context.Context) iter.Seq[time.Time] {
	return pulse.Varying(ctx, func() time.Duration { return cmp.Or(time.Duration(process.period.Load()), sampleEvery) })
}

// Crowded says that work is piling up. It is [Widen], but costs nothing once every core has a thread.
func Crowded() {
	if process.narrow.Load() && process.narrow.Swap(false) {
		Widen()
	}
}

// Widen gives the process a thread for each core, for a moment. It is for work that would otherwise
// keep the only thread from the network. It doesn't wait, since the change must wait for a collection under way.
func Widen() { WidenFor(wideFor) }

// WidenFor is [Widen] for at least so long.
func WidenFor(length time.Duration) {
	go change(func(g *governor) { g.widen(length) })
	runtime.Gosched()
}

// LongWork says whether there is work that could fill every core for long. It gets threads of its own:
// Go's scheduler looks at the network only when a thread has nothing to run, but the kernel's interrupts at once.
func LongWork(busy bool) { change(func(g *governor) { g.longWork = busy }) }

// Discount leaves out of the load some CPU time that none of Go's threads had to give.
func Discount(used time.Duration) { process.discounted.Add(int64(used)) }

func change(edit func(*governor)) {
	process.mu.Lock()
	defer process.mu.Unlock()
	edit(&process.governor)
	process.narrow.Store(process.following && process.threads() < process.governor.cores)
	process.period.Store(int64(process.sampleEvery()))
	if process.following {
		runtime.GOMAXPROCS(process.threads())
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - process.discounted.Load())
}
