package admit

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/loop"
)

const (
	// Quantum is how long a task runs before it asks whether another should. Its first needs no slot.
	Quantum = 2 * time.Millisecond
	// stuckAfter is how long a task may keep a slot without asking. SQLite sorts for up to 30 ms at a time.
	stuckAfter = 50 * time.Millisecond
	// In a crowd, a long task begins only with lastStart of its time to spare, since it must still let short ones pass.
	lastStart = time.Second
	// calmAfter is how long a CPU stays busy after its last long task.
	calmAfter = 2 * time.Second
)

var (
	errTooManyLong = refusal("%d tenants for each of the writer's cores have long statements running or waiting", maxTenantsPerSlot)
	errNoCore      = refusal("the request waited too long for one of the writer's cores, which are busy with long statements: send it again, or declare a longer patience")
)

// A CPU gives long tasks a slot for each core, in the order of its [schedule]. It is safe for concurrent use.
type CPU struct {
	busy      func(bool)
	threads   atomic.Int32 // that are tied to tasks
	contended atomic.Bool

	mu sync.Mutex
	schedule
	watched bool      // a goroutine runs watch
	longAt  time.Time // when a task beyond the first level was last seen
}

// A Share is one tenant's standing with a CPU. The zero value is ready to use.
type Share struct {
	running atomic.Int32 // tasks, with a slot or not
	lasting atomic.Int32 // those that began over lastingAfter ago

	// Guarded by the CPU's mutex.
	waiting [levels][]*job // to begin an allotment
	queued  int            // jobs that wait, to begin an allotment or to resume one
	long    int            // jobs beyond the first level
	had     time.Duration  // of the slots, on the scale of [schedule.equal]; it counts while there are such jobs
	began   time.Duration  // the equal share when its latest allotment of the last level began
}

const lastingAfter = 250 * time.Millisecond

// Lasting says whether one of the tenant's tasks has run or waited for long.
func (s *Share) Lasting() bool { return s.lasting.Load() > 0 }

// NewCPU returns a CPU for so many cores. It calls busy when long tasks begin, and once they have ended.
func NewCPU(cores int, busy func(bool)) *CPU {
	return &CPU{busy: busy, schedule: schedule{slots: cores, kinds: map[uint64]int{}}}
}

// Waiting returns the number of tasks that wait for a slot.
func (c *CPU) Waiting() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting
}

// Contended says whether a task of the first level waits for a slot. It takes no lock.
func (c *CPU) Contended() bool { return c.contended.Load() }

// A Task is one request's use of a CPU, on one goroutine. Times are on the caller's clock.
type Task struct {
	// Refusable says that the task may fail in Yield, rather than join too many others.
	Refusable bool
	// Until is when a wait in Yield must end, with a slot or a refusal. Zero is never.
	Until time.Duration
	// Kind, unless it is 0, is the same for tasks that run the same SQL. It must be set before the first Yield.
	Kind uint64
	// Again says that the task has been given up while it was [Task.InCrowd]. It goes straight back there.
	Again bool

	cpu    *CPU
	share  *Share
	began  time.Duration
	lasts  bool          // it counts in [Share.lasting]
	since  time.Duration // when its quantum began
	ran    time.Duration
	untie  func() // its goroutine from its thread
	proof  proof
	stalls atomic.Int32
	job    atomic.Value // a *job, once it has outrun its first quantum
}

// Start begins t, and says whether it should wait for a slot at once: its tenant has long tasks, and runs more than there are cores.
func (c *CPU) Start(t *Task, share *Share, now time.Duration) (crowded bool) {
	t.cpu, t.share, t.began, t.since, t.ran, t.proof = c, share, now, now, 0, proof{}
	if int(share.running.Add(1)) <= c.slots {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return share.long > 0
}

func (t *Task) currentJob() *job {
	j, _ := t.job.Load().(*job)
	return j
}

// Due says whether the task has used its quantum.
func (t *Task) Due(now time.Duration) bool { return now-t.since >= Quantum }

// Long says whether a task that is due has really been computing. Otherwise it has waited for storage or been kept from its
// core, as all are on a busy worker, and mustn't queue with reports for that.
func (t *Task) Long(now time.Duration) bool { return t.proof.enough(now, t.stalls.Load(), threadTime) }

// Since returns how long ago the task's quantum began.
func (t *Task) Since(now time.Duration) time.Duration { return now - t.since }

// InCrowd says whether the task waits behind a crowd of long ones, and has hardly begun. It had then better hold nothing.
func (t *Task) InCrowd() bool {
	j := t.currentJob()
	if j == nil {
		return false
	}
	t.cpu.mu.Lock()
	defer t.cpu.mu.Unlock()
	return j.inCrowd && !j.under
}

// Ran returns about how long the task has run in slots.
func (t *Task) Ran() time.Duration { return t.ran }

// Yield waits for the task's next quantum, or until stop returns an error. clock tells the time.
func (t *Task) Yield(clock func() time.Duration, stop func() error) error {
	c, j, now := t.cpu, t.currentJob(), clock()
	t.age(now)
	if j == nil {
		j = &job{share: t.share, kind: t.Kind, left: allotments[0], granted: make(chan struct{}, 1)}
		t.job.Store(j)
		loop.Block()
	}
	c.mu.Lock()
	// Without a slot it may have been waiting, for storage or for its client.
	ran := min(now-t.since, Quantum)
	if c.release(j) {
		ran = now - t.since
	}
	t.ran += ran
	j.timed = t.Until != 0
	admitted := c.charge(j, ran, t.Refusable)
	for admitted && t.Again && j.level < levels-1 {
		j.left = 0
		admitted = c.charge(j, 0, false)
	}
	if admitted {
		c.enqueue(j)
	}
	c.unlock()
	if !admitted {
		return errTooManyLong
	}
	err := t.awaitSlot(j, clock, stop)
	if err == nil {
		t.takeThread()
	}
	t.since = clock()
	return err
}

func (t *Task) awaitSlot(j *job, clock func() time.Duration, stop func() error) error {
	select {
	case <-j.granted:
		return nil
	default:
	}
	t.leaveThread()
	err := t.hurryIfLate(j, clock())
	if err == nil {
		err = await(j.granted, func() error { return cmp.Or(stop(), t.hurryIfLate(j, clock())) })
	}
	if err != nil {
		t.cpu.mu.Lock()
		defer t.cpu.unlock()
		if !t.cpu.dequeue(j) {
			<-j.granted
		}
	}
	return err
}

func (t *Task) age(now time.Duration) {
	if !t.lasts && now-t.began > lastingAfter {
		t.lasts = true
		t.share.lasting.Add(1)
	}
}

func (t *Task) hurryIfLate(j *job, now time.Duration) error {
	if t.age(now); t.Until == 0 || now < t.Until-lastStart {
		return nil
	}
	t.cpu.mu.Lock()
	defer t.cpu.unlock()
	switch {
	case len(j.granted) > 0:
	case t.Refusable && j.inCrowd && !j.under:
		return errNoCore
	case now >= t.Until && !t.cpu.hurry(j):
		return errNoCore
	}
	return nil
}

// maxThreadsPerSlot bounds the threads that are tied to tasks, since one that has stalled keeps its own.
const maxThreadsPerSlot = 4

// HasThread says whether the task is tied to a thread that gives way to others.
func (t *Task) HasThread() bool { return t.untie != nil }

func (t *Task) takeThread() {
	c := t.cpu
	if t.untie == nil && int(c.threads.Load()) < maxThreadsPerSlot*c.slots {
		c.threads.Add(1)
		t.untie = giveWay()
	}
}

func (t *Task) leaveThread() {
	if t.untie != nil {
		t.untie()
		t.untie = nil
		t.cpu.threads.Add(-1)
	}
}

// Pause gives up the task's slot, its thread and its place among the spared, before it waits for something else.
func (t *Task) Pause() {
	t.leaveThread()
	if j := t.currentJob(); j != nil {
		t.cpu.mu.Lock()
		defer t.cpu.unlock()
		t.cpu.release(j)
		remove(&t.cpu.spared, j)
	}
}

// Starve is Pause for a wait for memory, which it calls.
func (t *Task) Starve(wait func() error) error {
	if c, j := t.cpu, t.currentJob(); j != nil {
		c.mu.Lock()
		if j.under {
			c.starved = append(c.starved, j)
		}
		c.mu.Unlock()
		defer func() {
			c.mu.Lock()
			defer c.unlock()
			remove(&c.starved, j)
		}()
	}
	t.Pause()
	return wait()
}

// Stall gives up only the slot. Any goroutine may call it.
func (t *Task) Stall() {
	t.stalls.Add(1)
	if j := t.currentJob(); j != nil {
		t.cpu.mu.Lock()
		defer t.cpu.unlock()
		t.cpu.release(j)
	}
}

// End ends the task.
func (t *Task) End() {
	t.leaveThread()
	t.share.running.Add(-1)
	if t.lasts {
		t.lasts = false
		t.share.lasting.Add(-1)
	}
	if j := t.currentJob(); j != nil {
		t.job.Store((*job)(nil))
		t.cpu.mu.Lock()
		defer t.cpu.unlock()
		t.cpu.release(j)
		t.cpu.end(j)
	}
}

// unlock passes on the free slots.
func (c *CPU) unlock() {
	c.grant(func(j *job) { j.granted <- struct{}{} })
	c.contended.Store(len(c.levels[0].turns)+len(c.levels[0].resuming) > 0)
	if !c.watched && (c.waiting > 0 || c.tenants > 0) {
		c.watched = true
		go c.watch()
	}
	c.mu.Unlock()
}

// watch runs while there is long work.
func (c *CPU) watch() {
	c.busy(true)
	for c.tend() {
		time.Sleep(stuckAfter)
	}
	c.busy(false)
	c.mu.Lock()
	defer c.unlock()
	c.watched = false
}

func (c *CPU) tend() (busy bool) {
	c.mu.Lock()
	defer c.unlock()
	c.evictStuck()
	if c.waiting > 0 || c.tenants > 0 {
		c.longAt = time.Now()
	}
	return time.Since(c.longAt) < calmAfter
}
