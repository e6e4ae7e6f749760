// Package threads keeps the number of threads that run Go code in step with the load.
//
// Go wakes an idle thread whenever a goroutine becomes runnable. At light load that thread finds nothing
// to do, and the waking costs about as much as the request. With one thread there is none to wake.
package threads

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

const (
	sampleEvery = 100 * time.Millisecond
	// busyShare of the threads' time in use doubles them.
	busyShare = 0.65
	// quietShare of half of them in use, for quietSamples in a row, halves them.
	quietShare   = 0.5
	quietSamples = 20
)

// A governor decides how many threads to run.
type governor struct {
	threads, most int
	quiet         int // samples in a row
}

// sample takes the cores that the process has lately used, and returns the threads that it should have.
func (g *governor) sample(cores float64) int {
	half := max(g.threads/2, 1)
	switch {
	case cores > busyShare*float64(g.threads):
		g.threads, g.quiet = min(2*g.threads, g.most), 0
	case cores >= quietShare*float64(half):
		g.quiet = 0
	case g.quiet+1 < quietSamples:
		g.quiet++
	default:
		g.threads, g.quiet = half, 0
	}
	return g.threads
}

// FollowLoad sets GOMAXPROCS, from 1 up to its present value, until ctx ends.
func FollowLoad(ctx context.Context) {
	g := governor{threads: 1, most: runtime.GOMAXPROCS(1)}
	defer runtime.GOMAXPROCS(g.most)
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for then, before := time.Now(), cpuTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, used := time.Now(), cpuTime()
		runtime.GOMAXPROCS(g.sample(float64(used-before) / float64(now.Sub(then))))
		then, before = now, used
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
