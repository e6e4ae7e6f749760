package engine_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/lease"
	"paddock/internal/base/txn"
	"paddock/internal/lab/ledger"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

// stockPosting returns a posting as @libsql/client sends it.
func stockPosting(s *stream, p ledger.Posting) []byte {
	var requests []object
	for id, sql := range []string{ledger.InsertEntry, ledger.InsertLine, ledger.UpdateBalance} {
		requests = append(requests, object{"type": "store_sql", "sql_id": id, "sql": sql})
	}
	stored := func(id int, args ...any) object {
		s := stmt("", args...)
		s["sql_id"] = id
		delete(s, "sql")
		return s
	}
	debit, credit, amount := float64(p.Debit), float64(p.Credit), float64(p.Amount)
	var steps []object
	for i, stmt := range []object{
		stmt(`BEGIN IMMEDIATE`), stored(0, p.Ref, float64(p.PostedAt), p.Memo), stored(1, debit, amount), stored(1, credit, -amount),
		stored(2, amount, debit), stored(2, -amount, credit), stmt(`COMMIT`), stmt(`ROLLBACK`),
	} {
		stmt["named_args"], stmt["want_rows"] = []object{}, true
		steps = append(steps, object{"stmt": stmt, "condition": object{"type": "ok", "step": i - 1}})
	}
	delete(steps[0], "condition")
	steps[7]["condition"] = object{"type": "not", "cond": steps[7]["condition"]}
	return s.body(append(requests, object{"type": "batch", "batch": object{"steps": steps}}, closeStream)...)
}

// sealingLog does the work on pages that a commit needs, and no other.
type sealingLog struct {
	db     *pages.DB
	change []byte
}

func (l *sealingLog) Commit(ctx context.Context, w *pages.Writer, _ []byte, _ lease.TXID) (txid lease.TXID, err error) {
	l.change, err = w.Seal(ctx, l.change[:0])
	w.Apply(l.db.TXID() + 1)
	return l.db.TXID(), err
}

func (*sealingLog) ClearNotes(context.Context, txn.Switch) (lease.TXID, error) { return 0, nil }

func (*sealingLog) Recall(context.Context) ([]byte, lease.TXID, bool, error) {
	return nil, 0, false, nil
}
func (*sealingLog) Begin() {}

func (*sealingLog) Running() {}

func (*sealingLog) Busy() {}

func officeSchema() string {
	var sql strings.Builder
	for i := range 57 {
		fmt.Fprintf(&sql, `CREATE TABLE t%d(id INTEGER PRIMARY KEY, name TEXT NOT NULL, at INTEGER, amount INTEGER CHECK (amount > 0));
			CREATE TRIGGER audit%[1]d AFTER UPDATE ON t%[1]d BEGIN INSERT INTO t0(name) VALUES (old.name); END;`, i)
	}
	return sql.String() + `CREATE TRIGGER audit AFTER INSERT ON entries BEGIN INSERT INTO t0(name) VALUES (new.ref); END;`
}

const fullText = `CREATE VIRTUAL TABLE search USING fts5(memo, content = entries, content_rowid = id);
	CREATE TRIGGER indexed AFTER INSERT ON entries BEGIN INSERT INTO search(rowid, memo) VALUES (new.id, new.memo); END;`

// A benchTenant has a ledger.
type benchTenant struct {
	*tenant
	log sealingLog
}

// benchTenants returns copies of one stored ledger, as if from a template. Each has then run own.
func benchTenants(b *testing.B, count int, entries int64, schema string, own func(tenant int) string) []benchTenant {
	e := newEngine(b)
	cache, err := pages.NewCache(pages.Config{Storage: memory.New(), Dir: b.TempDir(), MemoryBytes: 4 << 30, DiskBytes: 1 << 30})
	must(b, err)
	b.Cleanup(func() { must(b, cache.Close()) })
	source := pages.Source{
		Name: "acme", Head: lease.Head{Tenant: lease.NewTenantID()}, Lease: func() lease.Number { return 1 },
		Log: func(_, _ lease.TXID, _ func(lease.TXID, []byte) error) error { return nil },
	}
	open := func(sql string) benchTenant {
		db, err := cache.Open(b.Context(), source)
		must(b, err)
		return benchTenant{newTenantOn(b, e, db, sql), sealingLog{db: db}}
	}
	template := open("BEGIN;" + ledger.Schema + schema + ledger.History(entries) + "COMMIT")
	source.Head.Content, err = template.pages.Checkpoint(b.Context(), pages.CheckpointOptions{})
	must(b, err)
	tenants := make([]benchTenant, count)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range tenants {
		group.Go(func() error {
			tenants[i] = open(own(i))
			return nil
		})
	}
	must(b, group.Wait())
	return tenants
}

// reportCPU reports the process's CPU time until its result is called. Other work on the machine
// disturbs that less than the wall clock.
func reportCPU(b *testing.B) func() {
	cpu := func() float64 {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
	}
	start := cpu()
	return func() { b.ReportMetric((cpu()-start)/float64(b.N), "cpu-µs/op") }
}

// measure sends random bodies to random tenants, from every core.
func measure(b *testing.B, tenants []benchTenant, bodies ...[]byte) {
	b.ReportAllocs()
	b.ResetTimer()
	defer reportCPU(b)()
	b.RunParallel(func(pb *testing.PB) {
		var client benchClient
		for pb.Next() {
			client.send(b, &tenants[rand.IntN(len(tenants))], bodies[rand.IntN(len(bodies))])
		}
	})
}

type benchClient struct {
	req    engine.Request
	answer []byte
}

func (c *benchClient) send(b *testing.B, tn *benchTenant, body []byte) {
	var err error
	c.req.Body, c.req.Log = body, &tn.log
	c.answer, _, err = tn.Serve(b.Context(), &c.req, c.answer[:0])
	if err != nil || bytes.Contains(c.answer, []byte(`"message"`)) {
		b.Errorf("%v %.500s", err, c.answer)
	}
}

func none(int) string       { return "" }
func ownTable(i int) string { return fmt.Sprintf(`CREATE TABLE own%d(a);`, i) }

func postings(s *stream, count int) [][]byte {
	book, bodies := ledger.NewBook(1, 0), make([][]byte, count)
	for i := range bodies {
		bodies[i] = stockPosting(s, book.Next())
	}
	return bodies
}

// BenchmarkPosting measures a posting from its JSON to its sealed change and its answer. A fixed count
// saves setting up several times: -benchtime 500000x -cpu 8.
func BenchmarkPosting(b *testing.B) {
	for _, c := range []struct {
		name    string
		tenants int
		schema  string
		own     func(tenant int) string
	}{
		{"one tenant", 1, "", none},
		{"8000 tenants", 8000, "", none},
		{"4000 tenants of 60 tables", 4000, officeSchema(), none},
		{"2000 tenants with full text", 2000, "", func(int) string { return fullText }},
		{"2000 schemas", 2000, "", ownTable},
		{"2000 schemas of 60 tables", 2000, officeSchema(), ownTable},
	} {
		b.Run(c.name, func(b *testing.B) {
			tenants := benchTenants(b, c.tenants, ledger.EntriesIn(1e6), c.schema, c.own)
			measure(b, tenants, postings(tenants[0].stream(), 256)...)
		})
	}
}

// BenchmarkSteadyPosting has 8,000 tenants that have each posted 100 times already, so all their busy pages
// are their own. Each core has its own tenants, and sends 30% of its postings to one of them.
func BenchmarkSteadyPosting(b *testing.B) {
	tenants := benchTenants(b, 8000, ledger.EntriesIn(1e6), "", none)
	bodies := postings(tenants[0].stream(), 256)
	post := func(b *testing.B, count int, pick func(own []benchTenant, i int) *benchTenant) {
		var cores sync.WaitGroup
		for own := range slices.Chunk(tenants, len(tenants)/runtime.GOMAXPROCS(0)) {
			cores.Go(func() {
				var client benchClient
				for i := range count * len(own) / len(tenants) {
					client.send(b, pick(own, i), bodies[rand.IntN(len(bodies))])
				}
			})
		}
		cores.Wait()
	}
	post(b, 100*len(tenants), func(own []benchTenant, i int) *benchTenant { return &own[i%len(own)] })
	b.Run("uneven", func(b *testing.B) {
		defer reportCPU(b)()
		post(b, b.N, func(own []benchTenant, _ int) *benchTenant {
			if rand.IntN(10) < 3 {
				return &own[0]
			}
			return &own[rand.IntN(len(own))]
		})
	})
}

// BenchmarkLayouts runs postings, and then a query that the planner has to think about, on tenants that
// came by their 60 tables in different ways.
func BenchmarkLayouts(b *testing.B) {
	for _, layout := range []ledger.Layout{ledger.Pristine, ledger.Migrated, ledger.Custom} {
		b.Run(string(layout), func(b *testing.B) {
			life := none
			if layout.Migrates() {
				life = layout.Life
			}
			tenants := benchTenants(b, 2000, ledger.EntriesIn(1e6), layout.Template(), life)
			s := tenants[0].stream()
			b.Run("posting", func(b *testing.B) { measure(b, tenants, postings(s, 256)...) })
			b.Run("query", func(b *testing.B) {
				measure(b, tenants, s.body(execute(`SELECT number, total FROM invoices WHERE contact_id = ? AND status = ? LIMIT 5`, 1, "sent"), closeStream))
			})
		})
	}
}

// BenchmarkSchemas adds one report to every 200 postings, as the tenants' schemas outgrow the pool.
func BenchmarkSchemas(b *testing.B) {
	for _, count := range []int{100, 300, 600, 2000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			tenants := benchTenants(b, count, ledger.EntriesIn(1e6), officeSchema(), ownTable)
			s := tenants[0].stream()
			report := s.body(execute(`SELECT memo FROM entries ORDER BY memo LIMIT 1 OFFSET 5000`), closeStream)
			measure(b, tenants, append(postings(s, 200), report)...)
		})
	}
}

func BenchmarkOffice(b *testing.B) {
	var feed []object
	for i := range 500 {
		feed = append(feed, execute(ledger.InsertLine, 1+i%ledger.Accounts, i))
	}
	for name, requests := range map[string][]object{
		"balance":          {execute(ledger.ReadBalance, 7)},
		"feed of 500 rows": slices.Concat([]object{execute(`BEGIN`)}, feed, []object{execute(`COMMIT`)}),
		"5000 rows out":    {execute(`SELECT * FROM entries`)},
		"report": {execute(`SELECT account_id, date(posted_at, 'unixepoch'), sum(amount)
			FROM lines JOIN entries ON entries.id = entry_id GROUP BY 1, 2`)},
	} {
		b.Run(name, func(b *testing.B) {
			tenants := benchTenants(b, 100, 5000, "", none)
			measure(b, tenants, tenants[0].stream().body(append(requests, closeStream)...))
		})
	}
}

// BenchmarkHotTenant has 24 clients for each core post to one tenant.
func BenchmarkHotTenant(b *testing.B) {
	tn := &benchTenants(b, 1, 1000, "", none)[0]
	body := stockPosting(tn.stream(), ledger.NewBook(1, 0).Next())
	b.SetParallelism(24)
	b.ResetTimer()
	defer reportCPU(b)()
	b.RunParallel(func(pb *testing.PB) {
		req, answer := engine.Request{Body: body, Log: &tn.log}, make([]byte, 0, 2048)
		for pb.Next() {
			if _, _, err := tn.Serve(b.Context(), &req, answer); err != nil {
				b.Error(err)
			}
			time.Sleep(time.Millisecond) // as for a standby's fsync
		}
	})
}

// BenchmarkReport has one client add up a month of a large ledger.
func BenchmarkReport(b *testing.B) {
	s := benchTenants(b, 1, 100_000, "", none)[0].stream()
	for b.Loop() {
		s.want(`SELECT sum(total) FROM (SELECT sum(amount) AS total
			FROM (SELECT account_id, amount FROM lines ORDER BY id DESC LIMIT 86400) GROUP BY account_id)`, "0")
	}
}

// BenchmarkRights measures a posting with a full token, and with one that names thirty tables.
func BenchmarkRights(b *testing.B) {
	tenants := benchTenants(b, 100, ledger.EntriesIn(1e6), "", none)
	texts := tenants[0].stream().run(`SELECT group_concat(name || ':read,insert,update', ' ') FROM sqlite_schema WHERE type = 'table'`).String()
	for i := strings.Count(texts, ":"); i < 30; i++ {
		texts += fmt.Sprintf(" a_table_%d:read", i)
	}
	bodies := postings(tenants[0].stream(), 256)
	for _, name := range []string{"full", "narrow"} {
		b.Run(name, func(b *testing.B) {
			var client benchClient
			if name == "narrow" {
				client.req.Rights = allow(b, texts)
			}
			defer reportCPU(b)()
			for b.Loop() {
				client.send(b, &tenants[rand.IntN(len(tenants))], bodies[rand.IntN(len(bodies))])
			}
		})
	}
}
