package tenant

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/standstill"
	"paddock/internal/worker/tenant/lifecycle"
)

// This file drives the tenant's [lifecycle.Machine], which says what may run and in what order.

// A life is the machine, with the mutex for all its calls but a request's.
type life struct {
	lifecycle.Machine
	mu sync.Mutex
}

// work counts something in the background as an operation, until its visit's Exit. It doesn't wait for a tenant that
// has been found idle: it either serves a request that has, or is tried again.
func (l *life) work() lifecycle.Visit {
	visit, _ := l.Admit(lifecycle.Operation)
	return visit
}

// retain keeps the pages readable until release, even if the tenant moves or sleeps meanwhile.
func (l *life) retain() (release func(), _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.Release()
	}, l.Retain()
}

func (l *life) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Close()
}

// close stops the tenure first, so that the log takes nothing from a request whose data is gone.
func (t *tenant) close() {
	t.tenure.Stop()
	if note := t.host.cfg.Note; note != nil {
		t.notifier.tell(note)
	}
	t.life.close()
	if d := t.data.Load(); d != nil {
		d.sql.Close() // its requests don't wait for those who have retained the pages
	}
}

// free follows the close, once nothing needs the data.
func (t *tenant) free() {
	standstill.Await()
	if d := t.data.Load(); d != nil {
		d.sql.Close()
		d.db.Close()
		d.releaseReceipts()
	}
}

// A driver carries out the steps of one [lifecycle.Job], in one goroutine.
type driver struct {
	*lifecycle.Job
	t     *tenant
	woken chan struct{}
}

func (t *tenant) begin(kind lifecycle.Kind) driver {
	woken := make(chan struct{}, 1)
	return driver{t.life.Begin(kind, func() { woken <- struct{}{} }), t, woken}
}

// do runs a job that has one step of its own.
func (t *tenant) do(ctx context.Context, kind lifecycle.Kind, own func() error) error {
	j := t.begin(kind)
	return j.run(func(step lifecycle.Step) error {
		if step == lifecycle.Run || step == lifecycle.Retire {
			return own()
		}
		return j.perform(ctx, step)
	})
}

// run gives each step to perform, and returns the job's outcome.
func (j driver) run(perform func(lifecycle.Step) error) error {
	for step := j.next(nil); step != lifecycle.Done; {
		step = j.next(perform(step))
	}
	return j.Err()
}

func (j driver) next(outcome error) lifecycle.Step {
	l := &j.t.life
	l.mu.Lock()
	defer l.mu.Unlock()
	if ended(j.t.tenure) { // the host hears of that a little later
		l.Close()
	}
	return j.Next(j.t.host.now(), outcome)
}

// left returns the time until the step's deadline.
func (j driver) left() time.Duration { return j.Deadline() - j.t.host.now() }

// perform carries out the steps that are the same in every job.
func (j driver) perform(ctx context.Context, step lifecycle.Step) (err error) {
	switch t := j.t; step {
	case lifecycle.Wait:
		select {
		case <-j.woken:
		case <-ctx.Done():
			err = ctx.Err()
		}
	case lifecycle.Open:
		_, err = t.open(ctx)
	case lifecycle.ConfirmIdle:
		if !t.isUnused(t.host.now()) {
			err = lifecycle.ErrInUse
		}
	case lifecycle.HoldWrites: // answers that don't leave in time are repeated from their receipts
		grace, cancel := context.WithTimeout(ctx, j.left())
		defer cancel()
		t.data.Load().sql.Drain(grace)
		_ = t.tenure.Await(grace, t.tenure.Last(), false)
	case lifecycle.AwaitAnswers:
		time.Sleep(time.Millisecond)
		err = ctx.Err()
	case lifecycle.ResumeWrites: // the tenure may go on; if it doesn't, its log takes nothing more
		t.data.Load().sql.Resume()
	default:
		panic("a job's own step was left undone")
	}
	return err
}
