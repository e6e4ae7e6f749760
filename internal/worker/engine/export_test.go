package engine

import (
	"sync"

	"paddock/internal/worker/admit"
)

// SpillLocks returns what a slow disk keeps locked: for an answer's writing or erasure, and for one call of that.
func (e *Engine) SpillLocks() (queue *sync.Mutex, access *sync.RWMutex) {
	return &e.spill.mu, &e.spill.access
}

// Prepares counts the tenants' statements that have been compiled.
func (e *Engine) Prepares() int64 { return e.pool.Prepares() }

// Running returns how many statements wait for a core, and the memory that all have claimed.
func (e *Engine) Running() (waiting int, bytes int64) { return e.cpu.Waiting(), e.running.Used() }

// SchemaBytes returns the memory of the schemas that it keeps.
func (e *Engine) SchemaBytes() int64 { return e.schemas.Used() }

// HeldAndIdle returns the memory that counts for streams that wait, and for idle connections.
func (e *Engine) HeldAndIdle() (held, idle int64) { return e.held.Used(), e.pool.Stats().IdleBytes }

// KeepsSchema says whether the next request will find the schema in memory.
func (d *Database) KeepsSchema() bool { return d.schema.Load() != nil }

// FillRunning takes all the memory for running statements, until free is called.
func (e *Engine) FillRunning() (free func()) { return fill(e.running) }

// FillReading does likewise with that for reading schemas.
func (e *Engine) FillReading() (free func()) { return fill(e.reading) }

func fill(p *admit.Pool) (free func()) {
	share, overdraft := p.Claim("one"), p.Claim("another")
	share.Force(p.Size())
	_ = overdraft.Grow(p.Size()) // nobody else has it
	return func() {
		share.Release()
		overdraft.Release()
	}
}

// WaitingForMemory returns how many requests do.
func (e *Engine) WaitingForMemory() int { return e.running.Waiting() + e.reading.Waiting() }

// ReadingBytes returns the memory that is claimed for reading schemas.
func (e *Engine) ReadingBytes() int64 { return e.reading.Used() }

// ForgetSchema does as the cache does when it is full.
func (d *Database) ForgetSchema() { d.forgetSchema() }

// TurnIsWanted says whether a request waits for the write turn.
func (d *Database) TurnIsWanted() bool { return d.turn.Contended() }
