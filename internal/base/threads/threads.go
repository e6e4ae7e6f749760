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
	cores  atomic.Int64
	narrow atomic.Bool  // it runs fewer threads than cores
	period atomic.Int64 // of samples

	mu        sync.Mutex
	following bool
	governor
}

// Cores returns how many cores the process may use. GOMAXPROCS is only how many it needs just now.
func Cores() int {
	if cores := process.cores.Load(); cores != 0 {
		return int(cores)
	}
	return runtime.GOMAXPROCS(0) // which takes the scheduler's lock
}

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

// Crowded says that work is piling up. Every core then gets a thread for a moment. It doesn't wait,
// since the change must wait for a collection under way.
func Crowded() {
	if process.narrow.Load() && process.narrow.Swap(false) {
		go change(func(g *governor) { g.widen(wideFor) })
		runtime.Gosched()
	}
}

// Keep is for a process whose requests run on package loop, which wakes no thread that it doesn't need.
// It gets one for each core, and one more for the loop to wait on.
func Keep(cores int) {
	process.cores.Store(int64(cores))
	LongWork(false)
}

// LongWork says whether a process that keeps its threads has work that could fill every core for long. That gets threads of its own:
// Go's scheduler looks at the network only when a thread has nothing to run, but the kernel's interrupts at once.
func LongWork(busy bool) {
	if busy {
		runtime.GOMAXPROCS(2*Cores() + 1)
	} else {
		runtime.GOMAXPROCS(Cores() + 1)
	}
}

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
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
