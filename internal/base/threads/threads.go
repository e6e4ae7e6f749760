// Package threads keeps the number of threads that run Go code in step with the load.
//
// Go wakes an idle thread whenever a goroutine becomes runnable. At light load that thread finds nothing
// to do, and the waking costs about as much as the request. With one thread there is none to wake.
// journal/light-load.md has the figures.
package threads

import (
	"cmp"
	"context"
	"runtime"
	"runtime/metrics"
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
		runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		then, before := time.Now(), cpuTime()
		for due := range pulse.Every(ctx, sampleEvery) {
			now, used := time.Now(), cpuTime()
			metrics.Read(runnable)
			s := sample{length: now.Sub(then), used: used - before, late: now.Sub(due), runnable: int(runnable[0].Value.Uint64())}
			change(func(g *governor) { g.observe(s) })
			then, before = now, used
		}
	}()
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
	if process.following {
		runtime.GOMAXPROCS(process.threads())
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - process.discounted.Load())
}
