package engine

import "sync"

// SpillLocks returns what a slow disk keeps locked: for an answer's writing or erasure, and for one call of that.
func (e *Engine) SpillLocks() (queue *sync.Mutex, access *sync.RWMutex) {
	return &e.spill.mu, &e.spill.access
}

// Prepares counts the tenants' statements that have been compiled.
func (e *Engine) Prepares() int64 { return e.pool.Prepares() }

// Running returns how many statements wait for a core, and the memory that all have claimed.
func (e *Engine) Running() (waiting int, bytes int64) { return e.cpu.Waiting(), e.running.Used() }
