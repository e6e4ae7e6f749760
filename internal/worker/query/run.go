package query

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

const (
	listPage = 1000
	maxBatch = listPage / 8
	// A run has so many batches under way for each worker, and in all.
	batchesPerWorker, maxBatches = 3, 64
	// maxDeals bounds those together with the finished ones that wait behind them.
	maxDeals = 8192
	// stallAfter is how long no line must have left before a run reads further ahead. Doing so always only delays the first deal.
	stallAfter = time.Second
	// reportEvery is how often a client hears how far its query has come, which also shows gateways that it is alive.
	reportEvery = 500 * time.Millisecond
	// shunFor is how long a run deals nothing to a worker that has failed it.
	shunFor = timing.Promise
)

var errStopping = errors.New("the worker is stopping")

// A Run is one query or fix at the worker that got it. Call either its Stream or its Abandon, once.
type Run struct {
	fleet  *Fleet
	terms  terms
	chosen choice
	at     position // only Stream's goroutine changes it

	underWay chan struct{} // has a place for each batch that may be
	began    time.Time
	moved    atomic.Int64 // how long after that the last line left
	dealt    atomic.Uint64
	failed   sync.Map // when each worker last did
}

// Abandon ends a run that hasn't begun.
func (r *Run) Abandon() { <-r.fleet.runs }

// Stream writes the answer, as lines of [api.QueryLine]. Its error is w's.
func (r *Run) Stream(ctx context.Context, w io.Writer) error {
	defer r.Abandon()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(r.fleet.Life, func() { stop(errStopping) })()

	r.began = time.Now()
	r.dealt.Store(rand.Uint64N(1 << 32))
	r.underWay = make(chan struct{}, min(batchesPerWorker*len(r.workers()), maxBatches))
	deals := make(chan *deal, maxDeals)
	var unlisted error
	go func(after string) {
		defer close(deals)
		unlisted = r.list(ctx, after, deals)
	}(r.at.after)

	out := &output{Writer: bufio.NewWriterSize(w, 64<<10), at: &r.at, reports: time.Tick(reportEvery)}
	err := out.report()
	if err == nil {
		err = each(ctx, out, deals, func(d *deal) error { return r.collect(ctx, out, d) })
	}
	if err == nil {
		err = unlisted
	}
	last := encodeLine(api.QueryLine{Done: true})
	if err != nil {
		last = errorLine("", err)
	}
	_, _ = out.Write(last) // Flush has the same error
	return out.Flush()
}

// list deals out the chosen tenants after a name.
func (r *Run) list(ctx context.Context, after string, deals chan<- *deal) error {
	if r.chosen.Named {
		var items []item
		for _, name := range r.chosen.names {
			if name > after {
				items = append(items, item{name: name})
			}
		}
		if after == "" { // a resumption goes on, and names the tenants that have gone
			if err := r.checkNames(ctx, items); err != nil {
				return err
			}
		}
		return r.dealOut(ctx, items, "", deals)
	}
	for {
		page, err := persist(ctx, r.fleet, func(ctx context.Context) (storage.Page, error) {
			return r.fleet.Storage.List(ctx, storage.Query{Prefix: r.chosen.prefix, After: after, Limit: listPage, KeepUnreadable: true})
		})
		if err == nil {
			err = r.dealOut(ctx, r.itemsOf(page), page.Next, deals)
		}
		if after = page.Next; err != nil || after == "" {
			return cmp.Or(err, r.chosen.checkWhole())
		}
	}
}

func (r *Run) itemsOf(page storage.Page) (items []item) {
	for _, e := range page.Entries {
		switch {
		case e.Doubt != storage.Settled || e.Unreadable:
			items = append(items, item{name: e.Name})
		case r.chosen.Tags != nil: // whichever tenant had the name then
			items = append(items, item{e.Name, e.Head})
		case e.Head.Exists() && r.chosen.wants(r.fleet.Membership(e.Head)):
			items = append(items, item{e.Name, e.Head})
		}
	}
	return items
}

// checkNames keeps a fix from starting on a list with a mistake in it.
func (r *Run) checkNames(ctx context.Context, items []item) error {
	if r.terms.Job.Key == "" {
		return nil
	}
	return parallel.Try(ctx, aheadInBatch, items, func(ctx context.Context, it item) error {
		state, err := persist(ctx, r.fleet, func(ctx context.Context) (storage.State, error) { return r.fleet.Storage.Read(ctx, it.name) })
		if err == nil && !state.Head.Exists() {
			return api.Errorf(api.TenantNotFound, "there is no tenant %q, so this call has changed none. An earlier call with its key may have: "+
				"leave that name out, and send the same fix with the same key", it.name)
		}
		return err
	})
}

// persist tries a call to storage until it succeeds, or another worker had better try.
func persist[T any](ctx context.Context, f *Fleet, try func(context.Context) (T, error)) (result T, err error) {
	for range tries(ctx) {
		limited, cancel := context.WithTimeout(ctx, timing.Hold)
		result, err = try(limited)
		cancel()
		if err == nil || f.Unfit() != nil {
			break
		}
	}
	return result, err
}

// dealOut starts batches of the items, as fast as earlier ones make way. Names up to next have been looked at.
func (r *Run) dealOut(ctx context.Context, items []item, next string, deals chan<- *deal) error {
	size := min(len(items)/len(r.workers())+1, maxBatch)
	for more := true; more; more = len(items) > 0 {
		n := min(size, len(items))
		d := newDeal(items[:n])
		if items = items[n:]; len(items) == 0 {
			d.upTo = next
		}
		if err := cmp.Or(put(ctx, r.underWay, struct{}{}), put(ctx, deals, d)); err != nil {
			return err
		}
		go func() {
			r.see(ctx, d)
			r.makeWay(ctx, d)
		}()
	}
	return nil
}

func put[T any](ctx context.Context, to chan<- T, v T) error {
	select {
	case to <- v:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// makeWay lets the next deal begin once a finished one has left. If the output has stalled, it does so at once, as long as there is memory to wait in.
// So a slow tenant doesn't hold up the work on others. But a fix stays close to what its operator has been shown, who may want to interrupt it.
func (r *Run) makeWay(ctx context.Context, d *deal) {
	leave := sync.OnceFunc(func() { <-r.underWay })
	defer leave()
	for looks := time.Tick(stallAfter / 4); ; {
		stalled := time.Since(r.began)-time.Duration(r.moved.Load()) > stallAfter
		if looks != nil && stalled && !r.terms.Job.Writes() && r.fleet.backlog.TryAcquire(d.weight()) {
			defer r.fleet.backlog.Release(d.weight())
			leave()
			looks = nil
		}
		select {
		case <-looks:
		case <-d.gone:
			return
		case <-ctx.Done():
			return
		}
	}
}

// see sees a deal through. What one worker leaves undone goes to another.
func (r *Run) see(ctx context.Context, d *deal) {
	defer close(d.lines)
	for d.got < len(d.items) && d.err == nil {
		d.err = r.advance(ctx, d)
	}
}

// advance tries one worker after another, until one has given some lines.
func (r *Run) advance(ctx context.Context, d *deal) (err error) {
	before := d.got
	for range tries(ctx) {
		workers := r.workers()
		worker := workers[r.dealt.Add(1)%uint64(len(workers))]
		if err = r.fleet.send(ctx, worker, &batch{r.terms, d.items[before:]}, d); err != nil {
			r.failed.Store(worker, time.Now())
		}
		if d.got > before {
			return nil
		}
	}
	return err
}

// workers returns at least one.
func (r *Run) workers() []string {
	workers := slices.DeleteFunc(r.fleet.Workers(), func(name string) bool {
		at, failed := r.failed.Load(name)
		return failed && time.Since(at.(time.Time)) < shunFor
	})
	if len(workers) == 0 {
		return []string{r.fleet.Peers.Name()}
	}
	return workers
}

func (r *Run) collect(ctx context.Context, out *output, d *deal) error {
	close(d.due)
	defer close(d.gone)
	next := 0
	err := each(ctx, out, d.lines, func(l line) error {
		defer d.release(l)
		r.moved.Store(int64(time.Since(r.began)))
		r.at.after, next = d.items[next].name, next+1
		return l.writeTo(out)
	})
	if err != nil {
		go d.drop()
		return err
	}
	if d.err == nil {
		r.at.after = max(r.at.after, d.upTo)
	}
	return d.err
}

// An output gathers lines for the client.
type output struct {
	*bufio.Writer
	at      *position
	reports <-chan time.Time
}

func (o *output) report() error {
	_, _ = o.Write(encodeLine(api.QueryLine{After: o.at.String()})) // Flush has the same error
	return o.Flush()
}

// each calls fn with what comes on a channel until that is closed, and meanwhile keeps the client told.
func each[T any](ctx context.Context, out *output, from <-chan T, fn func(T) error) (err error) {
	for err == nil {
		select {
		case v, ok := <-from:
			if !ok {
				return nil
			}
			err = fn(v)
		case <-out.reports:
			err = out.report()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}
