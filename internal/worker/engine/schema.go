package engine

import (
	"context"
	"sync"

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

// A claimer makes sure of memory, as an [admit.Claim] does.
type claimer interface{ Grow(bytes int64) error }

// schemaOf returns the schema of on's pages, from memory if it hasn't changed.
func (d *Database) schemaOf(on sqlite.Binding, room *sqlite.Probe, memory claimer) (*sqlite.Schema, error) {
	if known := d.schema.Load(); known != nil && on.Version != (sqlite.Version{}) {
		if fits, err := known.Fits(on.Ctx, on.Pages, room); fits || err != nil {
			return known, err
		}
	}
	schema, err := sqlite.ReadSchema(on.Ctx, &schemaPages{Pages: on.Pages, memory: memory, left: freeSchema})
	if err == nil && on.Version != (sqlite.Version{}) { // a draft may yet be dropped
		d.engine.schemas.Store(&d.schema, schema)
	}
	return schema, err
}

func (d *Database) forgetSchema() { d.engine.schemas.Store(&d.schema, nil) }

// schemaPages claim memory as a schema is read from them.
type schemaPages struct {
	sqlite.Pages
	memory        claimer
	left, claimed int64 // bytes of pages
}

func (p *schemaPages) ReadAt(ctx context.Context, page []byte, offset int64) (int, error) {
	if p.left -= int64(len(page)); p.left < 0 {
		loop.Block()
		p.left, p.claimed = p.left+freeSchema, p.claimed+freeSchema
		if err := p.memory.Grow(schemaCopies * p.claimed); err != nil {
			return 0, err
		}
	}
	return p.Pages.ReadAt(ctx, page, offset)
}

// A schemaMeter claims from a request's memory, and waits for that as its statements do.
type schemaMeter meter

func (s *schemaMeter) Grow(bytes int64) error {
	m := (*meter)(s)
	return m.offTheClock(func() error { return m.claimMemory(bytes) })
}

// An earlyClaim is a [schemaMeter] for a request whose SQL hasn't begun.
type earlyClaim executor

func (x *earlyClaim) Grow(bytes int64) error {
	return x.db.awaitMemory(x.ctx, x.req, x.req.bodyMemory+bytes)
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
