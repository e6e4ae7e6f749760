// Package crew runs jobs on as few goroutines as will do, yet lets none hold up another.
//
// A goroutine for each job would have to be started or woken, and its stack grown or fetched into the
// cache. Here whoever finishes a job takes the next, and others join only as cores fall idle or jobs block.
package crew

import (
	"runtime"
	"sync"

	"paddock/internal/base/threads"
)

const (
	maxIdle = 64
	// stint is how many jobs a member does before it lets other goroutines have its core.
	stint = 16
	// crowd is how many waiting jobs show a burst, which should have every core.
	crowd = 16
)

// A Crew starts its jobs in order. It is safe for concurrent use.
type Crew[Job any] struct {
	do func(Job)

	mu      sync.Mutex
	waiting []Job // from next on
	next    int
	// called says that a member is on its way, and is always so while jobs wait. Whoever takes a job
	// and leaves others calls the next member, in case that job should block.
	called    bool
	idle      []chan bool // the latest last; false sends one home
	dismissed bool
}

// New returns a crew that calls do for each job.
func New[Job any](do func(Job)) *Crew[Job] { return &Crew[Job]{do: do} }

// Go has the job done soon. It never blocks.
func (c *Crew[Job]) Go(job Job) {
	c.mu.Lock()
	c.waiting = append(c.waiting, job)
	c.unlockAndCall()
}

// Dismiss ends the goroutines that are idle, now or later. Jobs are still done.
func (c *Crew[Job]) Dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, member := range c.idle {
		member <- false
	}
	c.idle, c.dismissed = nil, true
}

func (c *Crew[Job]) unlockAndCall() {
	if c.called || len(c.waiting) == 0 {
		c.mu.Unlock()
		return
	}
	c.called = true
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.work()
		return
	}
	member := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	member <- true
}

func (c *Crew[Job]) work() {
	for wake := make(chan bool, 1); ; {
		c.mu.Lock()
		c.called = false
		for done := 1; len(c.waiting) > 0; done++ {
			job := c.take()
			crowded := len(c.waiting)-c.next >= crowd
			c.unlockAndCall()
			if crowded {
				threads.Crowded()
			}
			c.do(job)
			if done%stint == 0 {
				runtime.Gosched()
			}
			c.mu.Lock()
		}
		stays := len(c.idle) < maxIdle && !c.dismissed
		if stays {
			c.idle = append(c.idle, wake)
		}
		c.mu.Unlock()
		if !stays || !<-wake {
			return
		}
	}
}

// take removes the first job. Once half of the slice is spent it moves the rest down, so that the slice never has to be replaced.
func (c *Crew[Job]) take() Job {
	job := c.waiting[c.next]
	c.next++
	if 2*c.next >= len(c.waiting) {
		left := copy(c.waiting, c.waiting[c.next:])
		clear(c.waiting[left:])
		c.waiting, c.next = c.waiting[:left], 0
	}
	return job
}
