//go:build linux

package loop

import "sync/atomic"

// A Task is a function that the loop runs on request. It starts after each request, and never twice at once,
// but one run serves all the requests before it. It is safe for concurrent use.
type Task struct {
	do      func()
	wanted  atomic.Bool // changed under the loop's mutex
	running bool        // guarded by that
}

// NewTask returns a task that calls do.
func NewTask(do func()) *Task { return &Task{do: do} }

// Soon has the task run ahead of the jobs that wait. It never blocks.
func (t *Task) Soon() {
	if !t.wanted.Load() {
		l, now := process(), clock()
		l.mu.Lock()
		l.soon(t, now)
		l.unlockAndSummon(now)
	}
}

// Defer has the task run at the end of the round. It never blocks.
func (t *Task) Defer() { t.atRoundEnd(false) }

// Hurry is Defer, and ends the round with the next job that ends. A loop that is behind keeps its rounds, which save it work.
func (t *Task) Hurry() { t.atRoundEnd(true) }

func (t *Task) atRoundEnd(hurried bool) {
	if !t.wanted.Load() {
		l := process()
		l.mu.Lock()
		if t.want() {
			l.deferred = append(l.deferred, t)
		}
		if hurried {
			l.cutRound(clock())
		}
		l.unlockAndGet(l.needsAny(true)) // more would wake a thread, and many callers hold a busy mutex
	}
}

// want notes a request, and says whether the task must be queued for it.
func (t *Task) want() bool { return !t.wanted.Swap(true) && !t.running }

func (t *Task) begin() {
	t.wanted.Store(false)
	t.running = true
}

// end says whether the task must be queued again, for a request that came while it ran.
func (t *Task) end() bool {
	t.running = false
	return t.wanted.Load()
}

// Run is for the loop to call.
func (t *Task) Run() { t.do() }
