// Package pin gives jobs cores of their own. Nodes that are starved of CPU take each other for down, so
// tests of clusters can run side by side only if none can take another's cores.
package pin

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A Pool lends out the cores that this process may use. One goroutine starts all its jobs.
type Pool struct {
	free    chan string
	running sync.WaitGroup
}

// NewPool returns a pool whose cores are all free.
func NewPool() (*Pool, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	p := &Pool{free: make(chan string, allowed.Count())}
	for core := 0; len(p.free) < cap(p.free); core++ {
		if allowed.IsSet(core) {
			p.free <- strconv.Itoa(core)
		}
	}
	return p, nil
}

// Go waits until n cores are free, or all of a smaller machine's, and starts the job on them.
func (p *Pool) Go(n int, job func(Cores)) {
	cores := make(Cores, min(n, cap(p.free)))
	for i := range cores {
		cores[i] = <-p.free
	}
	p.running.Go(func() {
		job(cores)
		for _, core := range cores {
			p.free <- core
		}
	})
}

// Wait returns once every job has ended.
func (p *Pool) Wait() { p.running.Wait() }

// Cores are the numbers of the cores that a job has to itself.
type Cores []string

// Command returns a command that runs only on these cores, as do the processes that it starts.
func (c Cores) Command(ctx context.Context, argv ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "taskset", append([]string{"-c", strings.Join(c, ",")}, argv...)...)
}
