package loop

import "slices"

// A Lane keeps apart jobs that would only wait for each other. Each starts once the one before has ended, or seems
// to be held up. So it is no lock: it only saves them from blocking. The zero value is ready to use.
type Lane struct {
	// Guarded by the loop's mutex.
	jobs    queue
	queued  bool   // it stands among the loop's jobs, for its first
	running uint64 // the number of the job that the rest wait for, or 0
	started uint64
}

// Go is [Go] for a job of the lane.
func (n *Lane) Go(job Job) {
	l := process()
	l.mu.Lock()
	now := clock()
	if n.jobs.push(job, now); !n.queued && n.running == 0 {
		n.queued = true
		l.jobs.push(n, now)
	}
	l.unlockAndSummon()
}

// Run is for the loop to call.
func (n *Lane) Run() {
	l := started.Load()
	l.mu.Lock()
	job := n.jobs.pop()
	n.started++
	number := n.started
	n.queued, n.running, l.lanes = false, number, append(l.lanes, n)
	l.mu.Unlock()

	job.Run()

	l.mu.Lock()
	defer l.mu.Unlock()
	if n.running == number {
		l.lanes = slices.DeleteFunc(l.lanes, func(o *Lane) bool { return o == n })
		l.release(n)
	}
}

// release gives a lane's next job its place among the others.
func (l *loop) release(n *Lane) {
	if n.running = 0; !n.jobs.empty() {
		n.queued = true
		l.jobs.insert(n, n.jobs.places[n.jobs.next].since)
	}
}
