package notices

import (
	"context"
	"log/slog"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

const (
	// askFor is how long a poll waits for a worker. One that is later is asked again in the next.
	askFor = 500 * time.Millisecond
	// skipFor is how long a consumer that wants no earlier changes waits for the census to find them.
	skipFor, skipEvery = 2 * time.Second, 20 * time.Millisecond
)

// Config is what a Fleet needs.
type Config struct {
	Ledger *Ledger
	// Survey passes note the state of each tenant that is open here, and has changed since the last call.
	Survey  func(note func(State))
	Workers func() []string
	// Ask returns what [Fleet.Answer] does on a worker.
	Ask func(ctx context.Context, worker string, question []byte) ([]byte, error)

	Storage storage.Storage
	// Settled returns a name's head, which is settled unless it has members.
	Settled  func(ctx context.Context, name string) (lease.Head, error)
	Restored func(lease.Head) lease.TXID // the txid of its last restore
	Elected  func() bool                 // to take the census
	Now      func() time.Time
	Logger   *slog.Logger
}

// A Fleet is one worker's part in the feed. It is safe for concurrent use.
type Fleet struct {
	Config
	Census       *Census
	censusReader censusReader
	began        stamp
}

// New returns a fleet, whose caller runs its census.
func New(cfg Config) *Fleet {
	return &Fleet{Config: cfg, Census: newCensus(cfg), censusReader: censusReader{Config: cfg}, began: stamp(max(cfg.Now().UnixNano(), 1))}
}

// Answer gives another worker the news from this one. An empty question is a roll call.
func (f *Fleet) Answer(question []byte) ([]byte, error) {
	f.Ledger.raise(f.began) // so that it notes all from now on, and as later than what any consumer had before a restart
	if len(question) == 0 {
		return []byte(f.Ledger.identity()), nil
	}
	q, err := decodeQuestion(question)
	if err != nil {
		return nil, err
	}
	p := f.Ledger.answer(q, f.Survey)
	p.report = f.Census.report()
	return p.encode(), nil
}

// Check fails with api.StartAfresh if a cursor isn't of this cluster's census.
func (f *Fleet) Check(ctx context.Context, c *Cursor) error {
	_, err := f.censusReader.registerFor(ctx, c, 0)
	return err
}

// Skip moves a new cursor past all that is known to have changed. Whatever the census finds later is told, though
// it may have come before: only a clock could say, and a wrong one would lose notices.
func (f *Fleet) Skip(ctx context.Context, c *Cursor) error {
	for began := time.Now(); ; {
		g, err := f.censusReader.registerFor(ctx, c, 0)
		if err != nil {
			return err
		}
		c.census, c.seen, c.aim, c.after = g.id, g.published, 0, ""
		if behind, err := f.Poll(ctx, c, func(api.Notice) error { return nil }); err != nil || !behind || time.Since(began) > skipFor {
			return err
		}
		if !ctxtime.Sleep(ctx, skipEvery) {
			return ctx.Err()
		}
	}
}

// Poll passes emit some notices, and moves the cursor past them. behind says that there are more, or that the census
// has yet to show whether there are. After an error the cursor is of no use.
func (f *Fleet) Poll(ctx context.Context, c *Cursor, emit func(api.Notice) error) (behind bool, _ error) {
	upTo := max(f.Ledger.raise(0), stamp(f.Now().UnixNano()))
	pages := f.askAll(ctx, c, upTo)
	var census report
	for worker, p := range pages {
		if p == nil {
			continue
		}
		since := c.sinceAt(worker)
		for _, e := range p.entries {
			if err := emit(e.notice(since)); err != nil {
				return false, err
			}
		}
		f.Ledger.raise(p.clock) // or a worker whose stamps are ahead would repeat its entries until the time caught up
		behind, census = behind || p.more, report{max(census.published, p.published), census.fresh || p.fresh}
	}
	c.advance(upTo, pages)
	err := f.censusReader.read(ctx, c, census.published, emit)
	return behind || !census.fresh || c.seen < census.published, err
}

// askAll has nil for a worker that didn't answer.
func (f *Fleet) askAll(ctx context.Context, c *Cursor, upTo stamp) map[string]*page {
	return askEach(ctx, f.Workers(), askFor, func(ctx context.Context, worker string) (p *page) {
		if reply, err := f.Ask(ctx, worker, question{c.part, c.sinceAt(worker), upTo}.encode()); err == nil {
			p, _ = decodePage(reply)
		}
		return p
	})
}
