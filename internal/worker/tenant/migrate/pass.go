package migrate

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/chore"
)

const (
	// looksAtOnce make about 4,000 reads a second of distant storage, where Amazon starts at 5,500.
	looksAtOnce = 128
	wakesAtOnce = 4096
	// maxMissed tenants end a pass, since it is then the cluster that fails.
	maxMissed    = 100_000
	longestRetry = 30 * time.Second
)

// sweepChores are what the sweeper hands to all workers. A piece of either is a group, its plan's revision and a tenant.
type sweepChores struct {
	look *chore.Chore // reads a head that the listing left unread, and answers with some byte if its tenant is behind
	wake *chore.Chore // has the tenant's writer migrate it
}

func (f *Fleet) defineSweep() *sweepChores {
	define := func(name string, atOnce int, do func(*Fleet, context.Context, uint64, string) ([]byte, error)) *chore.Chore {
		return f.Crew.Define(chore.Config{
			Name: name, AtOnce: atOnce, Each: pace.Limits{Floor: 4, Usual: 32, Ceiling: 64},
			Do: func(ctx context.Context, piece []byte) ([]byte, error) {
				r := wire.NewReader(piece)
				group, revision, tenant := r.Text(), r.Uint(), r.Text()
				if err := r.Close(); err != nil {
					return nil, err
				}
				return do(f.in(group), ctx, revision, tenant)
			},
		})
	}
	return &sweepChores{look: define("sweep-look", looksAtOnce, (*Fleet).look), wake: define("sweep-wake", wakesAtOnce, (*Fleet).wake)}
}

func (f *Fleet) look(ctx context.Context, revision uint64, tenant string) ([]byte, error) {
	plan, err := PlanOf(f.Records.Current(), f.group)
	if err == nil && plan.Revision < revision {
		plan, err = f.freshPlan(ctx)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	state, err := f.Storage.Read(ctx, tenant)
	if err != nil || !f.isBehind(plan, tenant, state.Head) {
		return nil, err
	}
	return []byte{1}, nil
}

func (f *Fleet) wake(ctx context.Context, revision uint64, tenant string) ([]byte, error) {
	if _, err := f.order(ctx, tenant, Order{Revision: revision}); api.CodeOf(err) != api.TenantNotFound {
		return nil, err
	}
	return nil, nil // it was deleted since it was listed
}

func (f *Fleet) isBehind(plan *Plan, tenant string, head lease.Head) bool {
	if !head.Exists() || !f.follows(head) {
		return false
	}
	at := f.Local.Progress(head)
	_, behind := plan.For(tenant).Next(at)
	return behind || plan.Astray(at)
}

// A pass goes over all tenants once, and then over those that it has missed, while its plan stands and this worker is the sweeper.
type pass struct {
	*Fleet
	ctx    context.Context
	stop   func() // ends ctx
	plan   *Plan
	pace   *rate.Limiter // of wakes
	pieces sync.WaitGroup

	mu      sync.Mutex
	record  *cluster.Record // the latest that is known to have the plan
	missed  []string
	failure error // of the last of those
}

// wanted stays false once it has been, since the pass has then left tenants out.
func (p *pass) wanted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.Records.Current()
	if now.Version != p.record.Version && !samePlan(now, p.record, p.group) || !p.Sweeper() {
		p.stop()
	}
	p.record = now
	return p.ctx.Err() == nil
}

func (p *pass) run() error {
	defer p.pieces.Wait()
	for page, err := range storage.Pages(p.ctx, p.Storage, storage.Query{Limit: listPage, KeepUnreadable: true, AllKnown: true}) {
		if !p.wanted() {
			return nil
		} else if err != nil {
			return fmt.Errorf("listing tenants: %w", err)
		}
		p.visit(page.Entries)
		if n, err := p.misses(); n > maxMissed {
			return err
		}
	}
	for pause := time.Second; ; pause = min(2*pause, longestRetry) {
		p.pieces.Wait()
		n, err := p.misses()
		if n == 0 || !p.wanted() {
			return nil
		}
		p.Logger.Warn("the sweep of migrations will try some tenants again", "tenants", n, "err", err)
		for until := time.Now().Add(pause); time.Now().Before(until) && p.wanted(); {
			ctxtime.Sleep(p.ctx, time.Second)
		}
		again := make([]storage.Entry, n)
		for i, name := range p.missed {
			again[i] = storage.Entry{Name: name, Known: true}
		}
		p.missed = nil
		p.visit(again)
	}
}

// visit returns once it has begun to wake each that is behind.
func (p *pass) visit(entries []storage.Entry) {
	behind := make(chan string, len(entries))
	go func() {
		defer close(behind)
		var looking sync.WaitGroup
		defer looking.Wait()
		for _, e := range entries {
			if e.Known || e.Unreadable {
				p.hand(&looking, p.sweeping.look, e.Name, behind)
			} else if p.isBehind(p.plan, e.Name, e.Head) {
				behind <- e.Name
			}
		}
	}()
	for name := range behind {
		if p.wanted() && p.pace.Wait(p.ctx) == nil && p.wanted() {
			p.hand(&p.pieces, p.sweeping.wake, name, nil)
		}
	}
}

// hand starts a piece, and sends its tenant on if it has a result.
func (p *pass) hand(underWay *sync.WaitGroup, to *chore.Chore, tenant string, next chan<- string) {
	done := func(result []byte, err error) {
		defer underWay.Done()
		if err != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.missed, p.failure = append(p.missed, tenant), fmt.Errorf("%s: %w", tenant, err)
		} else if len(result) > 0 {
			next <- tenant
		}
	}
	underWay.Add(1)
	if err := to.Go(p.ctx, wire.Bytes(wire.Uint(wire.Bytes(nil, p.group), p.plan.Revision), tenant), done); err != nil {
		done(nil, err)
	}
}

func (p *pass) misses() (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.missed), p.failure
}
