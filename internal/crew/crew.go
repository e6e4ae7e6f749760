// Package crew runs jobs on as few goroutines as will do, yet lets none hold up another.
//
// A goroutine for each job would have to be started or woken, and its stack grown or fetched into the
// cache. Here whoever finishes a job takes the next, and others join only as cores fall idle or jobs block.
package crew

import (
	"runtime"
	"sync"
	"time"
)

const (
	maxIdle = 64
	// stint is how many jobs a member does before it lets other goroutines have its core.
	stint = 16

	// A crew for short jobs is brisk once a member has done briskJobs back to back. It stays so while
	// each look finds that many more taken, and none still waiting from before the last look. It then
	// leaves a line shorter than shortLine to the member at work.
	briskJobs = 4
	lookEvery = time.Millisecond
	shortLine = 32
)

// A Crew starts its jobs in order. It is safe for concurrent use.
type Crew[Job any] struct {
	do        func(Job)
	shortJobs bool

	mu      sync.Mutex
	waiting []Job // from next on
	next    int
	// called says that a member is on its way. While jobs wait, that is so or the crew is brisk. Whoever
	// takes a job and leaves others calls the next member, in case that job should block.
	called    bool
	idle      []chan bool // the latest last; false sends one home
	dismissed bool

	taken    uint64 // jobs so far
	underWay bool   // the last of them hasn't ended
	quota    uint64 // what taken must reach by the next look, or before the crew is brisk again
	brisk    bool
}

// New returns a crew that calls do for each job.
func New[Job any](do func(Job)) *Crew[Job] { return &Crew[Job]{do: do} }

// NewForShortJobs is [New] for jobs that seldom block. Under load it keeps them to one member, whose
// core has their code in its cache. The price is that a slow job may hold up others for 2 ms.
func NewForShortJobs[Job any](do func(Job)) *Crew[Job] { return &Crew[Job]{do: do, shortJobs: true} }

// Go has the job done soon. It never blocks.
func (c *Crew[Job]) Go(job Job) {
	c.mu.Lock()
	c.waiting = append(c.waiting, job)
	c.unlockAndCall()
}

// Backlog returns the number of jobs that wait for a core, and the first of them.
func (c *Crew[Job]) Backlog() (jobs int, first Job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 {
		return 0, first
	}
	return c.line(), c.waiting[c.next]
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

func (c *Crew[Job]) line() int { return len(c.waiting) - c.next }

func (c *Crew[Job]) unlockAndCall() {
	if line := c.line(); c.called || line == 0 || c.brisk && c.underWay && line < shortLine {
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
			job, number := c.take()
			if c.shortJobs && done%briskJobs == 0 && !c.brisk && c.taken >= c.quota {
				c.setQuota()
			}
			c.unlockAndCall()
			if c.do(job); done%stint == 0 {
				runtime.Gosched()
			}
			c.mu.Lock()
			c.underWay = c.underWay && c.taken != number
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

func (c *Crew[Job]) setQuota() {
	c.brisk, c.quota = true, c.taken+uint64(max(c.line(), briskJobs))
	time.AfterFunc(lookEvery, c.look)
}

// look ends a brisk spell if jobs have become few or slow, or one has blocked.
func (c *Crew[Job]) look() {
	c.mu.Lock()
	if c.brisk = c.taken >= c.quota; c.brisk {
		c.setQuota()
	}
	c.unlockAndCall()
}

// take removes the first job. Once half of the slice is spent it moves the rest down, so that the slice never has to be replaced.
func (c *Crew[Job]) take() (job Job, number uint64) {
	job, c.taken, c.underWay = c.waiting[c.next], c.taken+1, true
	if c.next++; 2*c.next >= len(c.waiting) {
		left := copy(c.waiting, c.waiting[c.next:])
		clear(c.waiting[left:])
		c.waiting, c.next = c.waiting[:left], 0
	}
	return job, c.taken
}
