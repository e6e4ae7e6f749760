package app

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"paddock/client"
	"paddock/internal/base/lease"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

var (
	engineTenants = flag.Int("tenants", 1000, "how many BenchmarkEngine has")
	engineFiles   = flag.String("files", "", "a folder in which BenchmarkEngine keeps its tenants' files for the next run")
)

// BenchmarkEngine sends the traffic straight to one engine, from one thread, and checks every answer. It reports
// that thread's CPU time from a request's bytes to its answer's, with the commit's sealed change.
func BenchmarkEngine(b *testing.B) {
	tenants := Population{Tenants: *engineTenants, LargeMB: 20, Seed: 1}.All()
	db := newDirect(b, tenants)
	tr := &Traffic{Habits: Habits{Busiest: 0.03, Traced: 0.33}, db: db, tenants: tenants}
	for _, t := range tenants {
		must(b, t.open(b.Context(), db.Query(t)))
	}
	v := visit{Traffic: tr, random: rand.New(rand.NewPCG(1, 1))}
	send := func(b *testing.B, work Work, requests int) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		start := tr.Requests()
		db.used = 0
		for tr.Requests() < start+int64(requests) {
			v.tenant = tr.pick(v.random, 0)
			must(b, v.alone(b.Context(), work))
		}
		b.ReportMetric(float64(db.used)/float64(tr.Requests()-start), "ns/op")
	}
	send(b, Mix, 50*len(tenants))
	for _, work := range []Work{Mix, Point, Posting, ORM} {
		b.Run(string(work), func(b *testing.B) { send(b, work, b.N) })
	}
}

// alone does what [Traffic.Send] has a visit do, but one request at a time.
func (v visit) alone(ctx context.Context, work Work) (err error) {
	t := v.tenant
	look := func(r read) error {
		result, err := v.db.Read(ctx, 0, t, r.Statement)
		v.requests.Add(1)
		return cmp.Or(err, r.check(result.Rows))
	}
	switch {
	case work == Point:
		return look(t.readBalance(v.random))
	case work == Posting:
		p := t.Book.Next()
		defer t.Book.Settle(p, ledger.Acknowledged)
		return v.post(ctx, p)
	case work == Mix && v.random.IntN(3) > 0:
		return errors.Join(look(t.anyRead(v.random)), look(t.anyRead(v.random)), look(t.anyRead(v.random)))
	}
	p := t.newPayment(v.random)
	if work == ORM || v.random.IntN(2) == 0 {
		_, err = v.transact(ctx, p)
	} else {
		err = v.post(ctx, p.Posting, insertPayment.with(p.id, p.invoice, p.Amount, p.PostedAt))
	}
	if t.settle(p, ledger.Acknowledged); work == ORM {
		return err
	}
	return cmp.Or(err, look(t.readPayment(p)))
}

// direct is an engine with no network and no log.
type direct struct {
	Database
	fronts []bench.Front // by tenant
	answer []byte
	change []byte
	used   time.Duration
}

func newDirect(b *testing.B, tenants []*Tenant) *direct {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: b.TempDir()})
	must(b, err)
	cache, err := pages.NewCache(pages.Config{Storage: memory.New(), Dir: b.TempDir(), MemoryBytes: 32 << 30, DiskBytes: 32 << 30})
	must(b, err)
	b.Cleanup(func() {
		e.Close()
		must(b, cache.Close())
	})
	d, dir := &direct{fronts: make([]bench.Front, len(tenants))}, cmp.Or(*engineFiles, b.TempDir())
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i, t := range tenants {
		group.Go(func() error {
			log := &sealingLog{change: new([]byte)}
			if err := log.load(b.Context(), cache, t, filepath.Join(dir, t.name)); err != nil {
				return err
			}
			log.change = &d.change
			d.fronts[i].Local = d.server(b.Context(), e.Open(t.name, lease.TenantID{1}, log.db, engine.Limits{}), log)
			return nil
		})
	}
	must(b, group.Wait())
	return d
}

func (d *direct) server(ctx context.Context, db *engine.Database, log engine.Log) func([]byte) ([]byte, error) {
	return func(body []byte) (_ []byte, err error) {
		request := engine.Request{Body: body, Log: log}
		first, start := threadCPU(), threadCPU()
		d.answer, _, err = db.Serve(ctx, &request, d.answer[:0])
		d.used += threadCPU() - start - (start - first) // less what reading the clock takes
		return d.answer, err
	}
}

func threadCPU() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // that clock always exists
	return time.Duration(now.Nano())
}

func (d *direct) Read(_ context.Context, _ int, t *Tenant, s Statement) (bench.Result, error) {
	return d.fronts[t.Number].Execute(nil, s.forPaddock())
}

func (d *direct) Batch(_ context.Context, _ int, t *Tenant, statements []Statement) ([]bench.Result, error) {
	return d.fronts[t.Number].Batch(nil, batchOf(statements))
}

func (d *direct) Begin(_ int, t *Tenant) Transaction {
	return paddockTransaction{d.fronts[t.Number].Begin(nil)}
}

func (d *direct) Query(t *Tenant) ledger.Query { return queryBy(d, t) }

// queryBy returns a way to read a tenant through db.Read.
func queryBy(db Database, t *Tenant) ledger.Query {
	return func(ctx context.Context, text string) (rows []client.Row, _ error) {
		result, err := db.Read(ctx, 0, t, SQL{SQLite: text}.with())
		for _, values := range result.Rows {
			rows = append(rows, client.Row{Values: values})
		}
		return rows, err
	}
}

// sealingLog does the work on pages that a commit needs, and no other.
type sealingLog struct {
	engine.Log
	db     *pages.DB
	change *[]byte
}

// load fills a new database from the file at path, which it first makes if there is none.
func (l *sealingLog) load(ctx context.Context, cache *pages.Cache, t *Tenant, path string) error {
	if _, err := os.Stat(path); err != nil {
		if err := ledger.WriteFile(path, t.ledgerSize, t.template()+t.life()); err != nil {
			return err
		}
	}
	file, err := os.ReadFile(path)
	if err == nil {
		l.db, err = cache.Open(ctx, pages.Source{Name: t.name, Head: lease.Head{Tenant: lease.NewTenantID()}, Lease: func() lease.Number { return 1 },
			Log: func(_, _ lease.TXID, _ func(lease.TXID, []byte) error) error { return nil }})
	}
	if err == nil {
		err = l.db.Writer().WriteAt(ctx, file, 0)
	}
	if err == nil {
		l.db.Writer().Commit()
		_, err = l.Commit(ctx, l.db.Writer(), nil, 0)
	}
	return err
}

func (l *sealingLog) Commit(ctx context.Context, w *pages.Writer, _ []byte, _ lease.TXID) (_ lease.TXID, err error) {
	*l.change, err = w.Seal(ctx, (*l.change)[:0])
	w.Apply(l.db.TXID() + 1)
	return l.db.TXID(), err
}

func (*sealingLog) Recall(context.Context) ([]byte, lease.TXID, bool, error) {
	return nil, 0, false, nil
}

func (*sealingLog) Begin()   {}
func (*sealingLog) Running() {}
func (*sealingLog) Busy()    {}
