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
		l := process()
		l.mu.Lock()
		l.schedule([]*Task{t})
		l.unlockAndSummon()
	}
}

// Defer has the task run at the end of the round. It never blocks.
func (t *Task) Defer() { t.atRoundEnd(false) }

// Hurry is Defer, and ends the round after the job that is running. A loop that is behind keeps its rounds, which save it work.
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
		l.unlockAndSummon()
	}
}

// want notes a request, and says whether the task must be queued for it.
func (t *Task) want() bool { return !t.wanted.Swap(true) && !t.running }

// Run is for the loop to call.
func (t *Task) Run() {
	l := started.Load()
	l.mu.Lock()
	t.wanted.Store(false)
	t.running = true
	l.mu.Unlock()

	t.do()

	l.mu.Lock()
	defer l.mu.Unlock()
	if t.running = false; t.wanted.Load() {
		l.deferred = append(l.deferred, t)
	}
}
