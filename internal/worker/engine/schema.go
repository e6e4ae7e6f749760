package engine

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
)

const (
	// freeSchema is how much of a schema's pages may be read without a claim.
	freeSchema = 128 << 10
	// schemaCopies is how often those are in memory meanwhile: as pages, as rows, and as objects with their folded names.
	schemaCopies = 8
)

// An awaiter waits until a claim has so many bytes, in the way that its request may.
type awaiter interface {
	await(claim *admit.Claim, bytes int64) error
}

// schemaOf returns the schema of on's pages, from memory if it hasn't changed. With no awaiter, it fails if memory is short.
func (d *Database) schemaOf(on sqlite.Binding, room *sqlite.Probe, w awaiter) (*sqlite.Schema, error) {
	if known := d.schema.Load(); known != nil && on.Version != (sqlite.Version{}) {
		if fits, err := known.Fits(on.Ctx, on.Pages, room); fits || err != nil {
			return known, err
		}
	}
	memory := d.engine.reading.Claim(d.name)
	defer memory.Release()
	schema, err := sqlite.ReadSchema(on.Ctx, &schemaPages{Pages: on.Pages, memory: memory, awaiter: w, left: freeSchema})
	if err == nil && on.Version != (sqlite.Version{}) { // a draft may yet be dropped
		d.engine.schemas.Store(&d.schema, schema)
	}
	return schema, err
}

func (d *Database) forgetSchema() { d.engine.schemas.Store(&d.schema, nil) }

// schemaPages claim memory as a schema is read from them.
type schemaPages struct {
	sqlite.Pages
	memory        *admit.Claim
	awaiter       awaiter
	left, claimed int64 // bytes of pages
}

func (p *schemaPages) ReadAt(ctx context.Context, page []byte, offset int64) (int, error) {
	if p.left -= int64(len(page)); p.left < 0 {
		loop.Block()
		p.left, p.claimed = p.left+freeSchema, p.claimed+freeSchema
		err := p.memory.Grow(schemaCopies * p.claimed)
		if err != nil && p.awaiter != nil {
			err = p.awaiter.await(p.memory, schemaCopies*p.claimed)
		}
		if err != nil {
			return 0, err
		}
	}
	return p.Pages.ReadAt(ctx, page, offset)
}

func (m *meter) await(claim *admit.Claim, bytes int64) error {
	return m.offTheClock(func() error {
		return m.delayed(func(patience time.Duration) error {
			if !m.awaited() {
				patience = memoryPatience
			}
			m.req.task.Pause()
			return claim.Await(bytes, patience, m.waiting)
		})
	})
}

// An unbegun is a request whose SQL hasn't begun, so that its meter isn't running.
type unbegun executor

func (x *unbegun) await(claim *admit.Claim, bytes int64) error {
	return x.db.awaitMemory(x.ctx, x.req, claim, bytes)
}

// heldSchemas has one claim for each edition that a database's streams hold while they wait for their clients.
type heldSchemas struct {
	mu        sync.Mutex
	byEdition map[uint64]*heldSchema
}

type heldSchema struct {
	claim   *admit.Claim
	streams int
}

// holdSchema joins the claim for its connection's schema. It makes that only if the tenant's share has room for it and for own bytes
// more. Otherwise it returns what the session must claim itself, since one claim may pass the share where two may not.
func (s *session) holdSchema(own int64) (unclaimed int64) {
	var schema sqlite.SchemaMemory
	if s.conn != nil {
		schema = s.conn.SchemaMemory()
	}
	if schema.Bytes == 0 || schema.Edition == s.heldEdition {
		return 0
	}
	s.leaveSchema()
	d := s.owner
	d.heldSchemas.mu.Lock()
	defer d.heldSchemas.mu.Unlock()
	held := d.heldSchemas.byEdition[schema.Edition]
	if held == nil {
		held = &heldSchema{claim: d.engine.held.Claim(d.name)}
		if held.claim.Share(schema.Bytes+own) != nil {
			return schema.Bytes
		}
		held.claim.Force(schema.Bytes)
		if d.heldSchemas.byEdition == nil {
			d.heldSchemas.byEdition = map[uint64]*heldSchema{}
		}
		d.heldSchemas.byEdition[schema.Edition] = held
	}
	held.streams++
	s.heldEdition = schema.Edition
	return 0
}

func (s *session) leaveSchema() {
	if s.heldEdition == 0 {
		return
	}
	all := &s.owner.heldSchemas
	all.mu.Lock()
	defer all.mu.Unlock()
	held := all.byEdition[s.heldEdition]
	if held.streams--; held.streams == 0 {
		held.claim.Release()
		delete(all.byEdition, s.heldEdition)
	}
	s.heldEdition = 0
}
