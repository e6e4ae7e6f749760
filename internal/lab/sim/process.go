package sim

import "time"

// A process is what workers and stores have in common: they run, pause, crash and start again.
type process struct {
	world *world
	name  string
	up    bool
	life  int // counts starts, so that nothing meant for one start reaches the next

	epoch    time.Duration // when its monotonic clock read zero
	paused   bool
	pausedAt time.Duration
	backlog  []func()
	uptimeClock
	slowDisk bool

	machine, otherMachine machine

	start, crash func()
	stop         func() // does what a clean stop does before the process ends
	ageDisk      func() // replaces the disk of a crashed process with an old or empty one
}

func (p *process) begin() {
	p.up, p.epoch = true, p.world.now
	p.life++
}

func (p *process) end() { p.up, p.paused, p.backlog = false, false, nil }

// run does fn now, later if the process is paused, or never if it is down.
func (p *process) run(fn func()) {
	switch {
	case p.paused:
		p.backlog = append(p.backlog, fn)
	case p.up:
		fn()
	}
}

// after runs fn in this start of the process, if that lasts.
func (p *process) after(d time.Duration, fn func()) {
	life := p.life
	p.world.after(d, func() {
		if p.life == life {
			p.run(fn)
		}
	})
}

func (p *process) every(d time.Duration, fn func()) {
	p.after(d, func() {
		fn()
		p.every(d, fn)
	})
}

func (p *process) pause() {
	if p.up && !p.paused {
		p.paused, p.pausedAt = true, p.world.now
	}
}

// resume wakes a paused process. It finds its work in any order, and if its whole machine was frozen,
// no time has passed on its clock.
func (p *process) resume() {
	if !p.paused {
		return
	}
	p.paused = false
	if p.world.chance(0.5) && !p.world.ClocksRun || p.freezes {
		p.epoch += p.world.now - p.pausedAt
		p.frozenFor, p.freezes = p.frozenFor+p.world.now-p.pausedAt, false
	}
	for _, fn := range p.backlog {
		p.after(p.world.upTo(5*time.Millisecond), fn)
	}
	p.backlog = nil
}

func (p *process) syncTime() time.Duration {
	if p.slowDisk {
		return p.world.upTo(1500 * time.Millisecond)
	}
	return 200*time.Microsecond + p.world.upTo(p.world.Fsync)
}
