package query

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/stack"
	"paddock/internal/base/timing"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/cold"
)

// aheadInBatch is how many of a batch's tenants may be under way, or wait for those before them.
const aheadInBatch = 32

// roomAhead returns the largest result that such a tenant may hold. A larger one is made again when it is the next to leave.
func (f *Fleet) roomAhead() int { return int(f.Memory / (batchesPerWorker * aheadInBatch)) }

// A batchRun is one worker's work on one batch.
type batchRun struct {
	*Fleet
	*batch
	scans atomic.Bool // the last cold tenant was scanned, so the next probably will be
	large atomic.Bool // likewise, the last result was over roomAhead
}

// An outcome is one tenant's. With no line and no error, the tenant is left out.
type outcome struct {
	line []byte
	err  error
}

// work emits a line for each of a batch's items, in order, which emit then owns.
// After an error another worker should do the rest.
func (f *Fleet) work(ctx context.Context, b *batch, emit func(line) error) error {
	ctx, stop := context.WithCancel(pace.WithRank(ctx, pace.Background))
	defer stop()
	defer context.AfterFunc(f.Life, stop)()
	if err := f.catchUp(ctx, b.Record); err != nil {
		return err
	}
	s, outcomes, next := &batchRun{Fleet: f, batch: b}, make([]chan outcome, min(aheadInBatch, len(b.items))), make(chan int, len(b.items))
	defer close(next)
	for i := range outcomes {
		outcomes[i] = make(chan outcome, 1)
		next <- i
		go func() {
			stack.Grow()
			for i := range next {
				outcomes[i%aheadInBatch] <- s.ahead(ctx, b.items[i])
			}
		}()
	}
	for i, it := range b.items {
		l, err := s.lineOf(ctx, it, <-outcomes[i%aheadInBatch])
		if err == nil {
			err = emit(l)
		}
		if err != nil {
			return err
		}
		if i+aheadInBatch < len(b.items) {
			next <- i + aheadInBatch
		}
	}
	return nil
}

// lineOf returns the line that is the next to leave. A result that had too little room is made again, at its turn among those of all
// queries. That turn ends before the line waits for anyone, since a deal before it may need the turn too.
func (s *batchRun) lineOf(ctx context.Context, it item, out outcome) (line, error) {
	if api.CodeOf(out.err) == job.ErrNeedsRoom.Code {
		if err := put(ctx, s.making, struct{}{}); err != nil {
			return line{}, err
		}
		defer func() { <-s.making }()
		out = s.answer(ctx, it, job.Order{Job: s.Job})
		s.large.Store(len(out.line) > s.roomAhead())
	}
	if err := cmp.Or(ctx.Err(), s.Unfit()); err != nil {
		return line{}, err
	}
	if out.err != nil {
		out.line = errorLine(it.name, out.err)
	}
	return s.keepLine(out.line)
}

// catchUp makes sure that this worker knows the migrations which the query's own worker knew.
func (f *Fleet) catchUp(ctx context.Context, record uint64) error {
	if err := f.Unfit(); err != nil || f.Records.Current().Version >= record {
		return err
	}
	return f.Records.Reread(ctx)
}

func (s *batchRun) ahead(ctx context.Context, it item) outcome {
	if s.large.Load() {
		return outcome{err: job.ErrNeedsRoom}
	}
	return s.answer(ctx, it, job.Order{Job: s.Job, Room: s.roomAhead()})
}

// answer tries until the tenant has answered, or its time is up.
func (s *batchRun) answer(ctx context.Context, it item, order job.Order) (out outcome) {
	var doubt error
	for failures := range tries(ctx) {
		if failures > 0 {
			it.head = lease.Head{}
		}
		order.IfOpen = failures == 0 // or a store that lags could keep calling an open tenant cold
		out.line, out.err = s.try(ctx, it, order)
		if out.err == nil || final(out.err) || errors.Is(out.err, pages.ErrCorrupt) || s.Unfit() != nil {
			return out
		}
		if api.CodeOf(out.err) == api.OutcomeUnknown {
			doubt = out.err
		}
	}
	return outcome{err: cmp.Or(doubt, out.err)}
}

func (s *batchRun) try(ctx context.Context, it item, order job.Order) (line []byte, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if s.Filter.Tags != nil {
		return s.readTag(ctx, it, order)
	}
	if it.head.Lease == 0 {
		reading, cancel := context.WithTimeout(ctx, timing.Hold)
		it.head, err = s.Cold.Head(reading, it.name)
		cancel()
	}
	switch {
	case err != nil:
		return nil, err
	case !it.head.Exists() && s.Filter.Named:
		return nil, api.Errorf(api.TenantNotFound, "there is no tenant %q", it.name)
	case !it.head.Exists() || !s.Filter.wants(s.Membership(it.head)):
		return nil, nil
	case it.head.Cold():
		if line, err = s.readCold(ctx, it, order); !errors.Is(err, cold.ErrOpen) {
			return line, err
		}
		order.IfOpen = false
	}
	return s.askWriter(ctx, it, order)
}

func (s *batchRun) readCold(ctx context.Context, it item, order job.Order) (line []byte, _ error) {
	turn, err := s.reading.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer s.leave(turn, time.Now())
	err = s.Cold.Read(ctx, it.name, it.head, s.scans.Load(), func(head lease.Head, content *pages.DB) error {
		fields, err := s.RunCold(ctx, it.name, head, content, order)
		if s.scans.Store(content.Scanned()); err == nil {
			s.coldReads.Inc()
			line = job.Line(it.name, uint64(head.TXID), fields)
		}
		return err
	})
	return line, err
}

// askWriter has the tenant opened or taken over, if it must be.
func (s *batchRun) askWriter(ctx context.Context, it item, order job.Order) ([]byte, error) {
	turn, err := s.asking.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	body, _ := json.Marshal(order) // as in encode
	grant := call.Grant{Admin: true, ID: it.head.Tenant, ReadOnly: !order.Writes(), Source: s.Source}
	answer, err := s.Router.Serve(ctx, &call.Request{Tenant: it.name, Op: call.Query, Grant: grant, Body: body})
	switch {
	case api.CodeOf(err) == api.TenantNotFound:
		return nil, cold.ErrGone // the next try finds out what has its name now
	case err != nil:
		return nil, err
	}
	s.written.Inc()
	return job.Line(it.name, uint64(answer.TXID), answer.Body), nil
}
