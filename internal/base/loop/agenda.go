//go:build linux

package loop

import "time"

const (
	// leastRound lets the reads of one page, which arrive together, share their answers' write.
	leastRound = 150 * time.Microsecond
	// longestRound is for how long jobs may run before the sockets are served again.
	longestRound = time.Millisecond
	// tightRound is the shortest of a process that has no cores to spare.
	tightRound = longestRound / 2
	// behindAfter is how long a job waits before no round is cut short any more.
	behindAfter = longestRound
	// maxPasses lets a deferred task defer another, but not for ever.
	maxPasses = 3
	// maxAhead bounds the jobs that go first, so that the sockets and the other jobs still get their turn.
	maxAhead = 32
	// longestWork is the most that one piece of work counts for. One that takes longer has most likely waited.
	longestWork = 500 * time.Microsecond
)

// An agenda holds the work that waits, and decides its order. It reads no clock.
type agenda struct {
	tasks    queue // come before any job
	jobs     queue
	deferred []*Task
	roundEnd time.Duration // 0 unless it is the jobs' turn
	passes   int           // over the deferred tasks, since the sockets were last looked at

	shortestRound         time.Duration // as in [load]
	taskLength, jobLength time.Duration // the means of late
	totals                Totals
}

// lookAround is no work, but tells the runner to look at the sockets.
var lookAround Job = new(Task)

func (a *agenda) empty() bool { return a.tasks.empty() && a.jobs.empty() && len(a.deferred) == 0 }

// next returns what to do now, or nil. The sockets are read before anything is written, so that one write has both what
// the jobs have made and the replies to what has come meanwhile. watched says that another runner is about to look at them.
//
// A round is half as long as its first job has waited. So answers leave early while there is no queue, and share more writes once there is.
func (a *agenda) next(now time.Duration, watched bool) Job {
	switch {
	case !a.tasks.empty():
		return a.pop(&a.tasks, now)
	case now <= a.roundEnd && !a.jobs.empty():
		return a.pop(&a.jobs, now)
	case a.roundEnd != 0, a.passes == maxPasses && a.jobs.empty():
		if a.roundEnd, a.passes = 0, 0; !watched {
			return lookAround
		}
	}
	switch {
	case len(a.deferred) > 0 && a.passes < maxPasses:
		for _, t := range a.deferred {
			a.tasks.push(t, now)
		}
		clear(a.deferred)
		a.deferred = a.deferred[:0]
		a.passes++
		return a.pop(&a.tasks, now)
	case !a.jobs.empty():
		a.roundEnd = now + min(max(a.jobs.waited(now)/2, a.shortestRound, leastRound), longestRound)
		return a.pop(&a.jobs, now)
	}
	return nil
}

func (a *agenda) pop(q *queue, now time.Duration) Job {
	a.totals.Runs++
	a.totals.Waited += max(q.waited(now), 0) // each runner read the clock before it had the mutex
	return q.pop()
}

func (a *agenda) soon(t *Task, now time.Duration) {
	if t.want() {
		a.tasks.push(t, now)
	}
}

func (a *agenda) putFirst(job Job, now time.Duration) {
	if a.tasks.length() < maxAhead {
		a.tasks.push(job, now)
	} else {
		a.jobs.push(job, now)
	}
}

// cutRound ends the jobs' turn, unless the loop needs the work that its rounds save.
func (a *agenda) cutRound(now time.Duration) {
	if a.shortestRound < tightRound/2 && a.jobs.waited(now) < behindAfter {
		a.roundEnd = min(a.roundEnd, 1)
	}
}

// ran notes how long a piece of work has taken, and returns what that counts for.
func (a *agenda) ran(isTask bool, took time.Duration) time.Duration {
	mean := &a.jobLength
	if isTask {
		mean = &a.taskLength
	}
	took = min(took, longestWork)
	*mean += (took - *mean) / 16
	a.totals.Worked += took
	return took
}

// A backlog is the work that no runner has begun.
type backlog struct {
	any    bool
	length time.Duration // that one runner would take over it
	waited time.Duration // the oldest
}

func (a *agenda) backlog(now time.Duration) backlog {
	return backlog{
		any:    !a.empty(),
		length: time.Duration(a.tasks.length())*a.taskLength + time.Duration(a.jobs.length())*a.jobLength,
		waited: max(a.tasks.waited(now), a.jobs.waited(now)),
	}
}
