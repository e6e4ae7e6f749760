//go:build linux

// Package loop runs a process's short work in rounds, on as few threads as will do.
//
// A round reads the sockets that are ready, runs the jobs that they brought, and then does what those have deferred,
// such as one write to each socket. Nothing in it wakes a thread, which would cost as much as a request. A second
// runner joins only while jobs wait too long, or when the first is held up. journal/one-loop.md has the figures.
package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/threads"
)

const (
	// roundLength is for how long jobs may run before the sockets are served again.
	roundLength = 500 * time.Microsecond
	// helpAfter is how long a job waits before another runner is called.
	helpAfter = 400 * time.Microsecond
	// behindAfter is how long a job waits before no round is cut short any more.
	behindAfter = 2 * roundLength
	// stint is for how long a runner keeps its thread from other goroutines.
	stint = 5 * time.Millisecond
	// maxPasses lets a deferred task defer another, but not for ever.
	maxPasses = 3
	// maxAhead bounds the jobs that go first, so that the sockets and the other jobs still get their turn.
	maxAhead = 32
	maxIdle  = 64
)

// A Job is a piece of work that should take microseconds. See [Block] for any other.
type Job interface{ Run() }

// Go has the job run soon. Jobs start in order, and may overlap. It never blocks.
func Go(job Job) {
	l := process()
	l.mu.Lock()
	l.jobs.push(job, clock())
	l.unlockAndSummon()
}

// GoFirst is Go for a job that others wait for. It starts ahead of those that came by Go, and what it defers is done before their next round.
func GoFirst(job Job) {
	l := process()
	l.mu.Lock()
	l.putFirst(job, clock())
	l.unlockAndSummon()
}

// Block says that the caller is about to wait, or to run for long. If it is on the loop, another runner then carries on.
// One that doesn't say so holds the loop up for about a millisecond. Any goroutine may call it.
func Block() {
	if l := started.Load(); l != nil && l.active.Load() > 0 {
		l.mu.Lock()
		l.doubt()
		l.unlockAndSummon()
	}
}

var (
	started atomic.Pointer[loop]
	process = sync.OnceValue(func() *loop {
		l := &loop{poller: newPoller(), called: true}
		l.mu.Lock() // the watchdog barks once as it starts
		defer l.mu.Unlock()
		l.watchdog = newWatchdog(l.bark)
		started.Store(l)
		go l.run(make(runner, 1))
		return l
	})
	born = time.Now()
)

func clock() time.Duration { return time.Since(born) }

// A runner is a goroutine that works for the loop, by the channel that calls it.
type runner chan struct{}

// A loop always has a runner that is active, waits for the poller, or has been called.
type loop struct {
	poller *poller

	mu       sync.Mutex
	watchdog *watchdog
	load     load
	tasks    queue // come before any job
	jobs     queue
	deferred []*Task
	roundEnd time.Duration // 0 unless it is the jobs' turn
	passes   int           // over the deferred tasks, since the sockets were last looked at

	// active counts the runners that can be relied on to come back soon. Nobody can tell which runner
	// is held up, so a doubt begins a new epoch, in which each must be counted anew.
	active atomic.Int32
	epoch  uint64

	leader  runner   // serves the sockets; nil until the next runner comes by
	waiting bool     // the leader waits for the poller
	called  bool     // a runner is on its way
	idle    []runner // the latest last
}

// bark is Block for a job that hasn't called it.
func (l *loop) bark() {
	l.mu.Lock()
	l.watchdog.stop()
	l.doubt()
	l.unlockAndSummon()
}

func (l *loop) doubt() {
	l.epoch++
	l.active.Store(0)
	if !l.waiting {
		l.leader = nil
	}
}

// unlockAndSummon sees to it that somebody looks after the work and the sockets. A leader that waits is left
// alone: a new runner can have the caller's own thread, as soon as the caller waits for its answer.
func (l *loop) unlockAndSummon() {
	switch {
	case l.active.Load() > 0 || l.called:
	case !l.waiting:
		l.call()
	case !l.tasks.empty() || !l.jobs.empty() || len(l.deferred) > 0:
		l.load.summons++
		l.call()
	}
	l.mu.Unlock()
}

// call has one more runner come, unless one is coming.
func (l *loop) call() {
	if !l.called {
		last := len(l.idle) - 1
		l.idle[last] <- struct{}{}
		l.called, l.idle = true, l.idle[:last]
	}
}

// run is a runner that has been called.
func (l *loop) run(wake runner) {
	for {
		l.mu.Lock()
		if len(l.idle) == 0 { // only runners make runners, so that none belongs to a caller's test bubble or profile
			next := make(runner, 1)
			l.idle = append(l.idle, next)
			go func() { <-next; l.run(next) }()
		}
		l.called = false
		l.work(wake)
		if len(l.idle) >= maxIdle {
			l.mu.Unlock()
			return
		}
		l.idle = append(l.idle, wake)
		l.mu.Unlock()
		<-wake
	}
}

// work returns once another runner can do all that there is. The caller holds mu, which is released meanwhile.
func (l *loop) work(self runner) {
	for stintEnd := clock() + stint; ; {
		now := clock()
		if now > stintEnd {
			if !l.giveWay(self) {
				return
			}
			now = clock()
			stintEnd = now + stint
		}
		if l.leader == nil {
			l.leader = self
		}
		var job Job
		if l.leader == self || l.waiting {
			job = l.next(now)
		} else {
			job = l.surplus(now)
		}
		switch {
		case job != nil:
			l.do(job, now)
		case l.leader != self:
			return
		case l.await():
			stintEnd = clock() + stint
		}
	}
}

// surplus returns what a helper should run. It leaves the sockets to the leader, whose caches have them, unless that is behind.
func (l *loop) surplus(now time.Duration) Job {
	switch {
	case !l.jobs.empty():
		return l.jobs.pop()
	case l.tasks.waited(now) > helpAfter/2:
		return l.tasks.pop()
	}
	return nil
}

// giveWay lets other goroutines have the thread. It returns false if the runner should rest, since another has yet to find one.
func (l *loop) giveWay(self runner) (goOn bool) {
	if l.leader == self {
		l.leader = nil
	}
	if l.called {
		return false
	}
	l.called = true
	l.mu.Unlock()
	runtime.Gosched()
	l.mu.Lock()
	l.called = false
	return true
}

// next returns what to run now, or nil. The sockets are read before anything is written, so that one
// write has both what the jobs have made and the replies to what has come meanwhile.
func (l *loop) next(now time.Duration) Job {
	switch {
	case !l.tasks.empty():
		return l.tasks.pop()
	case now <= l.roundEnd && !l.jobs.empty():
		return l.jobs.pop()
	case l.roundEnd != 0, l.passes == maxPasses && l.jobs.empty():
		l.roundEnd, l.passes = 0, 0
		return l.poller
	case len(l.deferred) > 0 && l.passes < maxPasses:
		for _, t := range l.deferred {
			l.tasks.push(t, now)
		}
		clear(l.deferred)
		l.deferred = l.deferred[:0]
		l.passes++
		return l.tasks.pop()
	case !l.jobs.empty():
		l.roundEnd = now + roundLength
		return l.jobs.pop()
	}
	return nil
}

func (l *loop) putFirst(job Job, now time.Duration) {
	if l.tasks.length() < maxAhead {
		l.tasks.push(job, now)
	} else {
		l.jobs.push(job, now)
	}
}

func (l *loop) cutRound(now time.Duration) {
	if l.jobs.waited(now) < behindAfter {
		l.roundEnd = min(l.roundEnd, now-1)
	}
}

func (l *loop) do(job Job, now time.Duration) {
	if max(l.tasks.waited(now), l.jobs.waited(now)) > helpAfter && int(l.active.Load())+1 < threads.Cores() {
		l.call()
	}
	l.load.runs++
	epoch := l.epoch
	l.active.Add(1)
	l.watchdog.feed(now)
	l.mu.Unlock()
	job.Run()
	l.mu.Lock()
	if epoch == l.epoch {
		l.active.Add(-1)
	}
}

// await returns once there may be work, and says whether other goroutines have had the thread meanwhile.
func (l *loop) await() (parked bool) {
	l.waiting = true
	busy := l.load.isBusy()
	l.mu.Unlock()
	ready, parked := l.poller.await(busy, l.rest)
	l.mu.Lock()
	l.waiting, l.passes = false, 0
	l.schedule(ready)
	return parked
}

// rest spares a process that falls idle the watchdog's wake-up.
func (l *loop) rest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active.Load() == 0 {
		l.watchdog.stop()
	}
}

func (l *loop) schedule(ready []*Task) {
	now := clock()
	for _, t := range ready {
		if t.want() {
			l.tasks.push(t, now)
		}
	}
}
