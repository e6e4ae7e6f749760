package admit

import "time"

const (
	// A task is long once it has been seen to use provenAfter of a core, which is measured in laps of at least shortestLap.
	provenAfter, shortestLap = Quantum / 2, Quantum / 4
	// So is one that has looked this often, since a scan may wait for storage in every lap.
	provenLooks = 1024
)

// A proof gathers the processor time of a task that has outlasted its first quantum. Go has no clock of a goroutine's, so
// it reads the thread's. A lap counts only if the task has stayed on one thread, and not waited for storage.
type proof struct {
	used  time.Duration
	looks int

	// When the lap began.
	at, threadAt time.Duration
	thread       int
	stalls       int32
}

func (p *proof) enough(now time.Duration, stalls int32, threadTime func() (thread int, used time.Duration)) bool {
	if p.looks++; p.used >= provenAfter || p.looks >= provenLooks {
		return true
	}
	if p.looks == 1 || now-p.at >= shortestLap {
		thread, used := threadTime()
		if thread == p.thread && stalls == p.stalls {
			p.used += used - p.threadAt
		}
		p.at, p.threadAt, p.thread, p.stalls = now, used, thread, stalls
	}
	return p.used >= provenAfter
}
