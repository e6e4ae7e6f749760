package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/loop"
)

// FreeBody is the size up to which a body counts as part of its client's connection, and needs no claim.
const FreeBody = 8 << 10

// A Pool shares bytes among tenants, by the rule of [ledger]. It is safe for concurrent use.
type Pool struct {
	full   error
	claims atomic.Uint64 // how many were ever made, which gives each its age
	total  atomic.Int64  // with the overdraft

	mu sync.Mutex
	ledger
}

// NewPool returns a pool of size bytes. Refusals call it by its name, such as "memory for answers".
func NewPool(name string, size int64) *Pool {
	return &Pool{
		full:   refusal("the tenant has its share of the %s", name),
		ledger: ledger{size: size, tenants: map[string]account{}},
	}
}

// Size returns the bytes that the pool shares.
func (p *Pool) Size() int64 { return p.size }

// Used returns the bytes of all claims.
func (p *Pool) Used() int64 { return p.total.Load() }

// Waiting returns the number of claims that wait.
func (p *Pool) Waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.waiting)
}

// Check fails if the tenant is over its share, as [Claim.Force] can make it.
func (p *Pool) Check(tenant string) error {
	if p.Used() <= p.size/2 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tenants[tenant].held > 0 && !p.fits(tenant, 0) {
		return p.full
	}
	return nil
}

// unlock passes on whatever has become free.
func (p *Pool) unlock() {
	p.grant(func(c *Claim) {
		p.count() // first, since the claim goes on without the mutex
		c.granted <- struct{}{}
	})
	p.count()
	p.mu.Unlock()
}

func (p *Pool) count() {
	total := p.used
	if p.overdraft != nil {
		total += p.overdraft.bytes
	}
	p.total.Store(total)
}

// A Claim is one piece of work's part of a pool. One goroutine uses it at a time.
type Claim struct {
	pool    *Pool
	tenant  string
	age     uint64 // lower is older
	granted chan struct{}

	bytes, wanted int64 // changed under the pool's mutex
}

// Claim returns an empty claim. Among those that wait it keeps its place, even if released meanwhile.
func (p *Pool) Claim(tenant string) *Claim {
	return &Claim{pool: p, tenant: tenant, age: p.claims.Add(1)}
}

// Bytes returns c's size, which is 0 if c is nil.
func (c *Claim) Bytes() int64 {
	if c == nil {
		return 0
	}
	return c.bytes
}

// Grow makes c at least so large, or fails at once.
func (c *Claim) Grow(bytes int64) error {
	if bytes <= c.bytes {
		return nil
	}
	c.pool.mu.Lock()
	defer c.pool.unlock()
	if !c.pool.grow(c, bytes) {
		return c.pool.full
	}
	return nil
}

// Share is Grow for a claim that never ends by itself, and so may not be the one outside the rule.
func (c *Claim) Share(bytes int64) error {
	if bytes <= c.bytes {
		return nil
	}
	p := c.pool
	p.mu.Lock()
	defer p.unlock()
	if !p.fits(c.tenant, bytes-c.bytes) {
		return p.full
	}
	p.set(c, bytes)
	return nil
}

// Keep is Grow for a claim that stays long, and whose refusal wastes work. Once it has any bytes it may
// take all that is free. A tenant's only claim may also take from a reserve, which is a quarter of the
// pool again, so that others' greed can't get it refused.
func (c *Claim) Keep(bytes int64) error {
	if bytes <= c.bytes {
		return nil
	}
	p := c.pool
	p.mu.Lock()
	defer p.unlock()
	switch after := p.used + bytes - c.bytes; {
	case c.bytes > 0 && after <= p.size, p.tenants[c.tenant].held == c.bytes && after <= p.size+p.size/4:
		p.set(c, bytes)
	case bytes > max(p.size, keptOverdraft) || !p.grow(c, bytes):
		return p.full
	}
	return nil
}

// keptOverdraft is how large a claim that stays long may be in any pool. It holds a transaction with a row of the largest size.
const keptOverdraft = 80 << 20

// Stretch is Grow for work that is under way, and can neither wait nor start again. It may overdraw the
// pool up to stretchTimes its size. A small claim may pass that, and so may the first to overdraw it.
func (c *Claim) Stretch(bytes int64) error {
	const stretchTimes, small = 4, 4 << 20
	if bytes <= c.bytes {
		return nil
	}
	p := c.pool
	p.mu.Lock()
	defer p.unlock()
	if others := p.Used() - c.bytes; bytes > small && others > p.size && others+bytes > stretchTimes*p.size {
		return p.full
	}
	p.set(c, bytes)
	return nil
}

// Force sets c's size, for bytes that are already there.
func (c *Claim) Force(bytes int64) {
	c.pool.mu.Lock()
	defer c.pool.unlock()
	c.pool.set(c, bytes)
}

// Release empties c, which may be nil, and may be used again.
func (c *Claim) Release() {
	if c.Bytes() > 0 {
		c.Force(0)
	}
}

// Await is Grow, waiting for up to patience. It also gives up once stop returns an error.
func (c *Claim) Await(bytes int64, patience time.Duration, stop func() error) error {
	p := c.pool
	if c.granted == nil {
		c.granted = make(chan struct{}, 1)
	}
	p.mu.Lock()
	if bytes <= c.bytes || p.grow(c, bytes) {
		p.unlock()
		return nil
	}
	queued := p.enqueue(c, bytes)
	p.mu.Unlock()
	if !queued {
		return p.full
	}
	deadline := time.Now().Add(patience)
	err := await(c.granted, func() error {
		if time.Now().After(deadline) {
			return p.full
		}
		return stop()
	})
	if err != nil {
		p.mu.Lock()
		defer p.unlock()
		if !p.dequeue(c) {
			<-c.granted
		}
	}
	return err
}

// pollEvery is how often work that waits asks whether it is still wanted.
const pollEvery = 50 * time.Millisecond

func await(granted <-chan struct{}, stop func() error) error {
	loop.Block()
	poll := time.NewTicker(pollEvery)
	defer poll.Stop()
	for {
		select {
		case <-granted:
			return nil
		case <-poll.C:
			if err := stop(); err != nil {
				return err
			}
		}
	}
}
