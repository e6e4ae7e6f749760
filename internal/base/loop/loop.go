//go:build linux

// Package loop runs a process's short work in rounds, on as few threads as keep it from waiting.
//
// A round reads the sockets that are ready, runs the jobs that they brought, and then does what those have deferred,
// such as one write to each socket. Any number of runners share the rounds, and none owns a socket or a tenant. A quiet
// process has one, and so wakes no thread. A busy one has as many as its load needs. journal/all-cores.md has the figures.
package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/threads"
)

const (
	// stint is for how long a runner keeps its thread from other goroutines.
	stint   = 5 * time.Millisecond
	maxIdle = 64
)

// A Job is a piece of work that should take microseconds. See [Block] for any other.
type Job interface{ Run() }

// Go has the job run soon. Jobs start in order, and may overlap. It never blocks.
func Go(job Job) {
	l, now := process(), clock()
	l.mu.Lock()
	l.jobs.push(job, now)
	l.unlockAndSummon(now)
}

// GoFirst is Go for a job that others wait for. It starts ahead of those that came by Go, and what it defers is done before their next round.
func GoFirst(job Job) {
	l, now := process(), clock()
	l.mu.Lock()
	l.putFirst(job, now)
	l.unlockAndSummon(now)
}

// Block says that the caller is about to wait, or to run for long. If it is on the loop, another runner then carries on.
// One that doesn't say so keeps the loop short of a runner for about a millisecond. Any goroutine may call it.
func Block() {
	if l := started.Load(); l != nil && l.anyActive.Load() {
		now := clock()
		l.mu.Lock()
		l.doubt()
		l.unlockAndSummon(now)
	}
}

// Behind returns for how long the oldest job that came by [Go] has been waiting. It takes no lock.
func Behind() time.Duration {
	if l := started.Load(); l != nil {
		if since := time.Duration(l.oldestJob.Load()); since != 0 {
			return max(clock()-since, 0)
		}
	}
	return 0
}

// Totals are what the loop has done since the process started.
type Totals struct {
	Runs           int64         // of jobs and tasks
	Worked, Waited time.Duration // that they took, and that they were queued for
	Runners        int           // that its load needs now
}

// Measure doesn't start the loop.
func Measure() (t Totals) {
	if l := started.Load(); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		t = l.totals
		if t.Runners = l.load.width; l.parked { // the load was last measured before that
			t.Runners = 1
		}
	}
	return t
}

var (
	started atomic.Pointer[loop]
	process = sync.OnceValue(func() *loop {
		l := &loop{poller: newPoller(), crew: crew{coming: 1}, load: load{width: 1}}
		l.mu.Lock() // the watchdog barks once as it starts
		defer l.mu.Unlock()
		l.watchdog = newWatchdog(l.bark)
		started.Store(l)
		go l.run(newRunner())
		return l
	})
	born = time.Now()
)

func clock() time.Duration { return time.Since(born) }

// A runner is a goroutine that works for the loop.
type runner struct {
	call chan struct{}
	batch
}

func newRunner() *runner { return &runner{call: make(chan struct{}, 1)} }

// A loop always has a runner that is active, waits for the poller, or is coming.
type loop struct {
	poller     *poller
	anyActive  atomic.Bool  // so that Block costs an idle loop nothing
	expectedBy atomic.Int64 // see [Expect]
	oldestJob  atomic.Int64 // since when it has waited, or 0 if none does

	mu sync.Mutex
	agenda
	crew
	epoch    uint64 // see [crew.active]
	spinning bool   // a runner that waits does so
	load     load
	machine  machine
	watchdog *watchdog
	idle     []*runner // the latest last
}

// bark is Block for a job that hasn't called it.
func (l *loop) bark() {
	now := clock()
	l.mu.Lock()
	l.watchdog.due = 0
	l.doubt()
	l.unlockAndSummon(now)
}

func (l *loop) doubt() {
	l.epoch++
	l.setActive(0)
}

func (l *loop) setActive(runners int) {
	if (runners > 0) != (l.active > 0) {
		l.anyActive.Store(runners > 0)
	}
	l.active = runners
}

// unlockAndSummon sees to it that enough runners look after the work and the sockets.
func (l *loop) unlockAndSummon(now time.Duration) {
	if since := int64(l.jobs.since()); since != l.oldestJob.Load() {
		l.oldestJob.Store(since)
	}
	l.unlockAndGet(l.needs(l.backlog(now), l.load.width, threads.Cores(), l.load.full))
}

func (l *loop) unlockAndGet(help help) {
	var called *runner
	switch help {
	case ringBell:
		l.rung = true
	case standIn:
		l.load.summons++
		fallthrough
	case callRunner:
		last := len(l.idle) - 1
		called, l.idle = l.idle[last], l.idle[:last]
		l.coming++
	case noHelp:
	}
	l.mu.Unlock()
	if called != nil {
		called.call <- struct{}{}
	} else if help == ringBell {
		l.poller.ring()
	}
}

// run is a runner that has been called.
func (l *loop) run(r *runner) {
	for {
		l.mu.Lock()
		if len(l.idle) == 0 { // only runners make runners, so that none belongs to a caller's test bubble or profile
			next := newRunner()
			l.idle = append(l.idle, next)
			go func() { <-next.call; l.run(next) }()
		}
		l.coming--
		l.work(r)
		if len(l.idle) >= maxIdle {
			l.mu.Unlock()
			return
		}
		l.idle = append(l.idle, r)
		l.mu.Unlock()
		<-r.call
	}
}

// work returns once the other runners can do all that there is. The caller holds mu, which is released meanwhile.
func (l *loop) work(r *runner) {
	now := clock()
	for stintEnd := now + stint; l.active < threads.Cores(); {
		if l.load.windowEnded(now) {
			if l.load.measure(now, threads.Cores(), runtime.GOMAXPROCS(0), l.machine.full.Load()); l.load.busy {
				l.machine.follow(now)
			}
			l.shortestRound = l.load.round
			l.doubt() // or a runner that is held up would count for as long as the others feed the watchdog
		}
		if now > stintEnd {
			if l.coming > 0 && l.size() >= l.load.width { // that one has yet to find a thread
				return
			}
			now = l.giveWay()
			stintEnd = now + stint
			continue
		}
		switch job := l.next(now, l.awaitsBell()); {
		case job == lookAround:
			now = l.look(r)
		case job != nil:
			now = l.do(job, now)
		case l.parked || l.size() >= l.load.width:
			return
		default:
			parked, wanted := l.await(r)
			if now = clock(); parked {
				stintEnd = now + stint
			} else if !wanted {
				return
			}
		}
	}
}

// giveWay lets other goroutines have the thread. Like each step of a runner, it returns the time at its end.
func (l *loop) giveWay() time.Duration {
	l.coming++
	l.mu.Unlock()
	runtime.Gosched()
	now := clock()
	l.mu.Lock()
	l.coming--
	return now
}

// look takes in the events that have come, between two rounds.
func (l *loop) look(r *runner) time.Duration {
	epoch := l.epoch
	l.setActive(l.active + 1)
	l.mu.Unlock()
	l.poller.poll(&r.batch, 0)
	now := clock()
	l.mu.Lock()
	if epoch == l.epoch {
		l.setActive(l.active - 1)
	}
	l.take(r, now)
	return now
}

func (l *loop) take(r *runner, now time.Duration) {
	l.rung = l.rung && !r.rang
	for _, t := range r.ready {
		l.soon(t, now)
	}
}

func (l *loop) do(job Job, began time.Duration) time.Duration {
	task, isTask := job.(*Task)
	if isTask {
		task.begin()
	}
	epoch := l.epoch
	l.setActive(l.active + 1)
	patience := l.watchdog.hunger(began, l.load.width)
	l.unlockAndSummon(began)
	if patience > 0 {
		l.watchdog.feed(patience)
	}
	job.Run()
	now := clock()
	l.mu.Lock()
	if epoch == l.epoch {
		l.setActive(l.active - 1)
	}
	l.load.add(l.ran(isTask, now-began))
	if isTask && task.end() {
		l.deferred = append(l.deferred, task)
	}
	return now
}

// await returns once there may be work. It says whether other goroutines have had the thread meanwhile, and
// whether the runner is still wanted, which it isn't if nothing has come and another waits too.
func (l *loop) await(r *runner) (parked, wanted bool) {
	l.waiting++
	heard := false
	if spins, lingers := l.spins(), l.load.busy; spins || lingers {
		relaying := l.relaying
		l.relaying, l.spinning = false, l.spinning || spins
		if relaying {
			l.poller.setRelay(false)
		}
		l.mu.Unlock()
		if relaying {
			runtime.Gosched() // which wakes another thread, to take this one's place at Go's poller
		}
		if spins {
			heard = l.spin(r)
		}
		if !heard && lingers {
			heard = l.poller.poll(&r.batch, lingerMillis)
		}
		l.mu.Lock()
		l.spinning = l.spinning && !spins
	}
	if !heard && l.waiting == 1 && l.empty() {
		if l.parked = true; !l.relaying {
			l.relaying = true
			l.poller.setRelay(true)
		}
		l.mu.Unlock()
		parked, heard = l.poller.park(&r.batch, l.rest), true
		l.mu.Lock()
		l.parked = false
	}
	l.waiting--
	l.passes = 0
	if heard {
		l.take(r, clock())
	}
	return parked, heard || !l.empty()
}

// rest spares a process that falls idle the watchdog's wake-up.
func (l *loop) rest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active == 0 {
		l.watchdog.stop()
	}
}
