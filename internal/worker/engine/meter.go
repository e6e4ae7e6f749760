package engine

// metered calls fn as a task on the shared CPU, under the limit on time.
func (r *run) metered(fn func() error) error {
	now := r.engine.now()
	r.task, r.timeUpAt = r.engine.cpu.Start(&r.db.share, now, r.turn == noTurn), now+r.limits.SQLTime
	defer r.task.End()
	return fn()
}

// ordinaryMemory is what a connection may take without counting towards its tenant's total.
const ordinaryMemory = 8 << 20

// Tick stops a statement that has to stop, and lets others run beside a long one.
func (r *run) Tick() error {
	d, now := r.db, r.engine.now()
	switch {
	case now > r.timeUpAt:
		return r.limits.TimeError()
	case !r.task.Due(now):
		return nil
	case d.closed.Load() || r.turn == writing && d.evicting.Load():
		return ErrClosed
	case r.turn == reserved && (d.evicting.Load() || now-r.turnAt >= reservedTotal && d.turn.Contended()):
		r.leaveTurn(d)
	}
	r.task.Yield(r.engine.now)
	if err := r.countMemory(); err != nil {
		return err
	}
	return r.ctx.Err()
}

// countMemory fails if the connection has grown, and the tenant's together are now over the limit.
func (r *run) countMemory() error {
	growth := max(0, r.conn.Memory()-ordinaryMemory) - r.memory
	if growth == 0 {
		return nil
	}
	if r.memory += growth; r.db.memory.Add(growth) > r.limits.MemoryBytes {
		r.conn.Break() // only closing it gives the memory back
		return r.limits.MemoryError()
	}
	return nil
}
