package engine

import (
	"context"
	"fmt"
	"sync"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/stock"
	"paddock/internal/worker/admit"
)

// A pipeline is one of a client's requests while it is served. It takes that through these steps:
//
//	checkout   finds the session that the baton names, or the answer if the request is a resend
//	admission  waits for the write turn, or for a turn to read
//	executor   runs each statement, if the guard lets it
//	output     encodes the results, and sends a cursor's early
//	checkout   hands the session to a stream, or puts it into the next baton
type pipeline struct {
	*scope
	body    hrana.Body
	planner sqlcall.Planner

	checkout  checkout
	admission admission
	guard     guard
	exec      executor
	out       output

	queued        queued
	refusedStores map[int]*sqlcall.Error // the StoreSQL requests that fail, by index
	finished      bool                   // the client has closed its stream
}

const maxPooledBodyBytes = 256 << 10

var pipelines = sync.Pool{New: func() any { return new(pipeline) }}

func (d *Database) newPipeline(ctx context.Context, req *Request) *pipeline {
	p := pipelines.Get().(*pipeline)
	x := &p.exec
	x.start(ctx, d, req, &p.guard)
	p.scope, x.meter.client = &x.scope, p
	p.checkout.x, p.admission.x, p.guard.x = x, x, x
	p.out.x, p.out.checkout, p.out.admission, p.out.stock, p.out.call = x, &p.checkout, &p.admission, &p.guard.stock, &p.body.Call
	return p
}

// free keeps the pipeline's buffers for another.
func (p *pipeline) free() {
	if len(p.req.Body) > maxPooledBodyBytes {
		p.body.Release()
		return
	}
	p.out.answer.Reset(nil, true)
	p.scope, p.admission, p.guard, p.queued, p.refusedStores, p.finished = nil, admission{}, guard{}, queued{}, nil, false
	p.checkout = checkout{stored: p.checkout.stored[:0], room: p.checkout.room}
	p.out = output{answer: p.out.answer, outcomes: p.out.outcomes}
	chance := p.exec.chance.Unused()
	p.exec = executor{}
	p.exec.chance = chance
	pipelines.Put(p)
}

// measureBody works out what a large body will take once it is decoded, and refuses one that can never have that.
func (e *Engine) measureBody(req *Request) error {
	if len(req.Body) <= admit.SmallBody {
		req.measured = nil
		return nil
	}
	measured := hrana.Measure(req.Body)
	lists, size := measured.Memory(), int64(len(req.Body))
	if most := e.cfg.StatementMemory; most > 0 && lists > most {
		return call.Refuse(api.TooLarge, "the request has so many statements and arguments that they take %d bytes, and its writer's "+
			"--memory allows one request %d; send it in parts", lists, most)
	}
	req.measured, req.decoded, req.bodyMemory = &measured, lists, max(bodyCopies*size, lists+size)
	return nil
}

func (p *pipeline) decode() error {
	if p.req.measured != nil {
		p.body.MakeRoom(*p.req.measured)
	}
	if err := p.body.Decode(p.req.Body, p.req.Cursor, &p.db.shapes); err != nil {
		return fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	if p.body.Keyed && !p.req.KeyedTransaction {
		return errKeyedTooLate
	}
	p.guard.stock, p.guard.pinned = stock.NewGuard(&p.body.Call, p.req.Clients, p.db.name), p.body.Pinned
	return nil
}

// answerBytes implements [client].
func (p *pipeline) answerBytes() int { return p.out.answer.Len() }

// readerLeft implements [client].
func (p *pipeline) readerLeft() error { return p.out.readerLeft() }

// sumSQL implements [client].
func (p *pipeline) sumSQL() uint64 { return sumSQL(p.body.Requests) }
