package sim

import (
	"errors"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/lifecycle"
)

// This file carries out the steps of a ledger's [lifecycle.Machine], as package tenant does for a database.
//
// Unless the weather is Orderly, a ledger opens at once, holds no write and waits for no answer. The protocol must be
// safe without those, and they would hide its faults.

// errRule marks a broken rule of a tenant's life.
var errRule = errors.New("a tenant's life has gone wrong")

// A life is a ledger's machine, and what the checks know without asking that.
type life struct {
	lifecycle.Machine
	loaded, freed bool
	loading       []func(error) // those who wait for that
	holding       bool
	held          []func() // writes and new transactions
	transactions  int      // that are open
	operations    int      // that have begun, and not ended
	storing       *driver  // from its first Store until it is done
}

// A driver carries out the steps of one job.
type driver struct {
	*lifecycle.Job
	ledger *ledger
	own    func(*driver, lifecycle.Step) bool // says whether it has begun the step, and will call next
	done   func(error)
}

func (l *ledger) begin(kind lifecycle.Kind, own func(*driver, lifecycle.Step) bool, done func(error)) {
	j := &driver{ledger: l, own: own, done: done}
	j.Job = l.life.Begin(kind, func() { l.worker.after(0, func() { j.step(nil) }) })
	j.step(nil)
}

// do runs a job that has one step of its own.
func (l *ledger) do(kind lifecycle.Kind, own func(*driver), done func(error)) {
	l.begin(kind, func(j *driver, step lifecycle.Step) bool {
		if step != lifecycle.Run && step != lifecycle.Retire {
			return false
		}
		own(j)
		return true
	}, done)
}

func (l *ledger) breaks(rule string) {
	l.worker.world.fail("%w: %s, with %s: %s", errRule, l.worker.name, l.tenure.Tenant(), rule)
}

// next takes a step's outcome. That may come from inside the node, which an orderly job's next step may call.
func (j *driver) next(err error) {
	if k := j.ledger.worker; k.world.Orderly {
		k.after(0, func() { j.step(err) })
	} else {
		j.step(err)
	}
}

func (j *driver) step(outcome error) {
	l, k := j.ledger, j.ledger.worker
	step := j.Next(k.world.now, outcome)
	if j.own(j, step) {
		return
	}
	switch step {
	case lifecycle.Done:
		j.end()
	case lifecycle.Wait:
	case lifecycle.Open:
		l.open(j.next)
	case lifecycle.ConfirmIdle:
		if l.isUnused() {
			j.next(nil)
		} else {
			j.next(lifecycle.ErrInUse)
		}
	case lifecycle.HoldWrites:
		l.life.holding = k.world.Orderly
		j.drain()
	case lifecycle.AwaitAnswers:
		k.after(time.Millisecond, func() { j.next(nil) })
	case lifecycle.ResumeWrites:
		l.resume()
		j.next(nil)
	default:
		l.breaks("a job's own step was left undone")
	}
}

func (j *driver) end() {
	l := j.ledger
	if l.life.storing == j {
		l.life.storing = nil
	}
	if l.life.holding && l.life.State().Phase() == lifecycle.Serving {
		l.breaks("it serves, and its writes are still held")
	}
	j.done(j.Err())
}

// drain waits until the open transactions have ended and the log is committed, or until the deadline.
func (j *driver) drain() {
	l, k := j.ledger, j.ledger.worker
	switch left := j.Deadline() - k.world.now; {
	case l.life.holding && left <= 0 && l.turn.holder != nil:
		l.recallLoan(func() {
			l.leaveTurn(l.turn.holder)
			j.next(nil)
		})
	case !l.life.holding || left <= 0:
		j.next(nil)
	case l.life.transactions > 0:
		k.after(time.Millisecond, j.drain)
	default:
		committed := k.within(left, func(error) { j.next(nil) })
		l.tenure.Await(l.tenure.Last(), false, committed)
	}
}

func (l *ledger) resume() {
	for _, write := range l.life.held {
		l.worker.after(0, func() { l.whenWritable(write) })
	}
	l.life.holding, l.life.held = false, nil
}

func (l *ledger) whenWritable(write func()) {
	switch {
	case l.life.holding:
		l.life.held = append(l.life.held, write)
	case l.turn.holder != nil:
		l.turn.queue = append(l.turn.queue, write)
	default:
		write()
	}
}

func (l *ledger) close() {
	l.stopped = true
	l.life.Close()
	l.endLoan()
	l.leaveTurn(l.turn.holder)
	l.resume()
}

// within returns a function that passes its first outcome to done, in this start of the worker. If none comes in time, done gets an error.
func (k *worker) within(d time.Duration, done func(error)) func(error) {
	life, over := k.life, false
	finish := func(err error) {
		if !over && k.life == life {
			over = true
			done(err)
		}
	}
	k.after(d, func() { finish(errTimeout) })
	return finish
}

// open calls done once the ledger has been read. The first caller starts that.
func (l *ledger) open(done func(error)) {
	if l.life.loaded {
		done(nil)
		return
	}
	if l.life.loading = append(l.life.loading, done); len(l.life.loading) > 1 {
		return
	}
	visit, _ := l.life.Admit(lifecycle.Operation)
	l.do(lifecycle.Load, func(j *driver) {
		l.withFiles(func(err error) {
			if err == nil {
				err = l.read()
			}
			j.next(err)
		})
	}, func(err error) {
		visit.Exit()
		waiting := l.life.loading
		l.life.loading = nil
		for _, done := range waiting {
			done(err)
		}
	})
}

// withFiles takes the time of a call to storage, and its faults.
func (l *ledger) withFiles(done func(error)) {
	if !l.worker.world.Orderly {
		done(nil)
		return
	}
	heads{l.worker}.Read(l.tenure.Tenant(), func(_ storage.State, err error) {
		if l.life.freed {
			l.breaks("its data was freed under a job")
		}
		done(err)
	})
}

func (l *ledger) isUnused() bool {
	return l.worker.world.now-l.usedAt > l.worker.world.IdleAfter && l.life.transactions == 0
}

// tend checkpoints now and then, and puts the ledger to sleep when it is idle.
func (l *ledger) tend() {
	w := l.worker.world
	l.worker.after(w.upTo(w.CheckpointEvery), func() {
		if l.stopped {
			return
		}
		switch {
		case !l.isUnused():
			l.chore(lifecycle.Checkpoint)
		case w.Orderly:
			l.chore(lifecycle.IdleSleep)
		default:
			l.chore(lifecycle.Sleep)
		}
		l.tend()
	})
}

// chore begins a checkpoint or a sleep, unless the last is still under way.
func (l *ledger) chore(kind lifecycle.Kind) {
	if l.saving || l.stopped {
		return
	}
	l.saving = true
	done := func(error) { l.saving = false }
	if kind == lifecycle.Checkpoint {
		l.checkpoint(done)
	} else {
		l.retire(kind, done)
	}
}

// cut begins a job's checkpoint.
func (j *driver) cut() checkpoint {
	l := j.ledger
	if l.life.storing != nil && l.life.storing != j {
		l.breaks("two jobs store checkpoints at once")
	}
	l.life.storing = j
	return l.cut()
}

func (l *ledger) checkpoint(done func(error)) {
	l.do(lifecycle.Checkpoint, func(j *driver) {
		// Writing the file takes a while, and storage refuses it if the lease has been superseded.
		c, number := j.cut(), l.tenure.Head().Lease
		heads{l.worker}.Read(l.tenure.Tenant(), func(state storage.State, err error) {
			if err == nil && state.Promised > number && l.worker.world.chance(0.5) {
				j.next(storage.ErrStale)
				l.tenure.Doubt()
				return
			}
			l.tenure.Publish(c.Content, func(err error) {
				if err == nil {
					c.published()
				}
				j.next(err)
			})
		})
	}, done)
}

// retire puts the ledger to sleep, or deletes it and keeps its commits.
func (l *ledger) retire(kind lifecycle.Kind, done func(error)) {
	var c checkpoint
	l.begin(kind, func(j *driver, step lifecycle.Step) bool {
		switch step {
		case lifecycle.Store:
			c = j.cut()
			l.withFiles(j.next)
		case lifecycle.Retire:
			l.publishLast(kind, c.Content, j.next)
		default:
			return false
		}
		return true
	}, done)
}

func (l *ledger) publishLast(kind lifecycle.Kind, content lease.Content, done func(error)) {
	w := l.worker.world
	h := w.history(l.tenure.Tenant())
	switch {
	case kind != lifecycle.Purge && content.TXID != l.txid():
		l.breaks("its log has gone on past its last checkpoint")
	case kind == lifecycle.IdleSleep && l.life.operations > 0:
		l.breaks("it sleeps for idleness under an operation")
	}
	published := func(err error) {
		if err == nil {
			w.result.Left[l.life.State().Reason()]++
		}
		done(err)
	}
	if kind == lifecycle.Sleep || kind == lifecycle.IdleSleep {
		l.tenure.Sleep(content, published)
		return
	}
	h.doomed = true
	l.tenure.Delete(content, func(err error) {
		if h.gone = h.gone || err == nil; err == nil && kind == lifecycle.Delete {
			l.checkKept(h)
		}
		published(err)
	})
}

// checkKept follows a deletion, after which the tenant can be brought back.
func (l *ledger) checkKept(h *history) {
	if !h.endangered && (len(l.postings) < len(h.shown) || !agree(l.postings, h.shown)) {
		l.worker.world.fail("%w: the tombstone of %s lacks a commit that was shown", ErrWrong, h.name)
	}
}
