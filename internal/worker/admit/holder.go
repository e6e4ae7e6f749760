package admit

import (
	"context"
	"time"
)

// answerPatience is how long an answer may wait for memory on its way. Those ahead of it only have to be written out.
const answerPatience = time.Minute

// MemoryHolder implements [call.MemoryHolder]. Without it, answers would pile up behind a slow commit, network or disk.
type MemoryHolder struct {
	Pool   *Pool // for answers that arrive from another worker; if nil, those are charged to nobody
	Tenant string

	kept     interface{ Release() }
	arriving *Claim
}

// Keep implements [call.MemoryHolder].
func (e *MemoryHolder) Keep(claim interface{ Release() }) {
	e.Release()
	e.kept = claim
}

// Reserve implements [call.MemoryHolder].
func (e *MemoryHolder) Reserve(ctx context.Context, bytes int) error {
	if e.Pool == nil {
		return nil
	}
	if e.arriving == nil {
		e.Keep(nil)
		e.arriving = e.Pool.Claim(e.Tenant)
	}
	return e.arriving.Await(int64(bytes), answerPatience, ctx.Err)
}

// Release says that the answer has left memory.
func (e *MemoryHolder) Release() {
	if e.kept != nil {
		e.kept.Release()
	}
	e.arriving.Release()
	e.kept, e.arriving = nil, nil
}
