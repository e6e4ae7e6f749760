package app

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// local keeps one tenant in a plain SQLite file, and can be made to lie.
type local struct {
	t      testing.TB
	turn   sync.Mutex
	conn   *sqlite3.Conn
	commit string // what it runs in place of a COMMIT

	prepared map[string]*sqlite3.Stmt // by their text, without its comment
	running  time.Duration            // in those
}

func newLocal(t testing.TB, tenant *Tenant) (*local, *Traffic) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "db")
	must(t, ledger.WriteFile(path, tenant.ledgerSize, tenant.template()+tenant.life()))
	conn, err := sqlite3.Open(path)
	must(t, err)
	must(t, conn.Exec("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY; PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = -500000; PRAGMA cache_spill = OFF"))
	db := &local{t: t, conn: conn, commit: "COMMIT", prepared: map[string]*sqlite3.Stmt{}}
	t.Cleanup(func() {
		for _, stmt := range db.prepared {
			stmt.Close()
		}
		conn.Close()
	})
	traffic, err := Open(t.Context(), db, []*Tenant{tenant}, Habits{Traced: 0.5}, 1)
	must(t, err)
	return db, traffic
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (l *local) Execute(_ context.Context, s Statement) (result bench.Result, err error) {
	stmt := l.prepared[s.SQLite]
	if stmt == nil {
		if stmt, _, err = l.conn.Prepare(s.SQLite + s.Comment); err != nil {
			return result, err
		}
		l.prepared[s.SQLite] = stmt
	}
	at, start := 0, time.Now()
	defer func() { l.running += time.Since(start) }()
	for _, arg := range s.Args {
		numbers, _ := arg.([]int64)
		switch arg := arg.(type) {
		case string:
			at++
			err = errors.Join(err, stmt.BindText(at, arg))
		case int64:
			numbers = []int64{arg}
		}
		for _, n := range numbers {
			at++
			err = errors.Join(err, stmt.BindFloat(at, float64(n)))
		}
	}
	for stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		err, result.Rows = errors.Join(err, stmt.Columns(row...)), append(result.Rows, row)
	}
	result.Changed = l.conn.Changes()
	return result, errors.Join(err, stmt.Err(), stmt.Reset())
}

func (l *local) Begin(int, *Tenant) Transaction {
	l.turn.Lock()
	if err := l.conn.Exec("BEGIN"); err != nil {
		l.t.Error(err)
	}
	return l
}

func (l *local) End(_ context.Context, sql string) error {
	defer l.turn.Unlock()
	return l.conn.Exec(strings.Replace(sql, "COMMIT", l.commit, 1))
}

func (l *local) Read(ctx context.Context, _ int, _ *Tenant, s Statement) (bench.Result, error) {
	l.turn.Lock()
	defer l.turn.Unlock()
	return l.Execute(ctx, s)
}

func (l *local) Batch(ctx context.Context, _ int, _ *Tenant, statements []Statement) (results []bench.Result, err error) {
	l.Begin(0, nil)
	for _, s := range statements {
		result, failed := l.Execute(ctx, s)
		results, err = append(results, result), errors.Join(err, failed)
	}
	return results, errors.Join(err, l.End(ctx, "COMMIT"))
}

func (l *local) Query(t *Tenant) ledger.Query { return queryBy(l, t) }

func (*local) Zone(*Tenant) (int, bool)               { return 0, false }
func (*local) Stored(context.Context) (int64, error)  { return 0, nil }
func (*local) Address(*Tenant) Address                { return Address{} }
func (*local) CPU(context.Context) (bench.CPU, error) { return bench.CPU{}, nil }

// send sends the work until so many requests have been answered.
func send(t testing.TB, tr *Traffic, work Work, requests int64) *load.Recording {
	g, goal := load.New(time.Now()), tr.Requests()+requests
	tr.Send(t.Context(), g, work, 0, 4)
	for tr.Requests() < goal && g.Window(0, g.Second()+1).Failed.Count() == 0 {
		time.Sleep(time.Millisecond)
	}
	return g.Stop()
}

func TestTheMixIsAsPromisedAndPassesOnPlainSQLite(t *testing.T) {
	t.Parallel()
	for _, tenant := range (Population{Tenants: 6, LargeMB: 1, Seed: 3}).All() {
		_, tr := newLocal(t, tenant)
		recording := send(t, tr, Mix, 1500)
		if len(recording.Errors) > 0 {
			t.Fatal(recording.Errors)
		}
		must(t, tr.Audit(t.Context()))
		count := func(class string) float64 { return float64(recording.Window(0, 1<<20, class).Finished) }
		reads, commits, transactions := count(Reads), count(Commits), count(Transactions)
		trips := (float64(tr.Requests()) - reads - commits) / transactions
		if perCommit := reads / (commits + transactions); perCommit < 6.6 || perCommit > 7.4 || max(commits-transactions, transactions-commits) > 1 || trips < 7.6 || trips > 8.4 {
			t.Errorf("%v reads, %v commits, and %v transactions of %.1f round trips", reads, commits, transactions, trips)
		}
	}
}

func TestEveryReadNoticesAWrongAnswer(t *testing.T) {
	t.Parallel()
	tenant := Population{Seed: 1}.Tenant(7)
	db, tr := newLocal(t, tenant)
	send(t, tr, Posting, 2500) // so that the latest lines are not of the history
	for kind, r := range pageReads {
		for seed := range uint64(5) {
			read := r.make(tenant, rand.New(rand.NewPCG(seed, 0)))
			result, err := db.Read(t.Context(), 0, tenant, read.Statement)
			must(t, errors.Join(err, read.check(result.Rows)))
			rows := result.Rows
			lies := [][][]any{nil, rows[1:], append(slices.Clone(rows), rows[0])}
			if len(rows) > 1 {
				lies = append(lies, slices.Concat(rows[1:], rows[:1]))
			}
			for column, value := range rows[0] {
				row := slices.Clone(rows[0])
				if row[column] = "other"; value != nil {
					row[column] = nil
				}
				lies = append(lies, slices.Concat([][]any{row}, rows[1:]))
			}
			if n, ok := rows[0][len(rows[0])-1].(int64); ok {
				lies = append(lies, slices.Concat([][]any{append(slices.Clone(rows[0][:len(rows[0])-1]), n+1)}, rows[1:]))
			}
			for _, lie := range lies {
				if client.Code(read.check(lie)) != bench.WrongAnswer {
					t.Errorf("read %d, %s, took %v for %v", kind, read.SQLite, lie, rows)
				}
			}
		}
	}
}

func TestAStaleListIsNoticed(t *testing.T) {
	t.Parallel()
	tenant := Population{Seed: 1}.Tenant(7)
	db, tr := newLocal(t, tenant)
	list := func() read { return tenant.readLines(rand.New(rand.NewPCG(1, 0))) }
	early := list()
	old, err := db.Read(t.Context(), 0, tenant, early.Statement)
	send(t, tr, Posting, 1000)
	must(t, errors.Join(err, early.check(old.Rows)))
	if err := list().check(old.Rows); client.Code(err) != bench.WrongAnswer {
		t.Errorf("a list from before 1,000 postings got %v", err)
	}
}

func TestAnotherTenantsAnswersAreNoticed(t *testing.T) {
	t.Parallel()
	p := Population{Seed: 1}
	ours, theirs := p.Tenant(7), p.Tenant(8)
	_, ourTraffic := newLocal(t, ours)
	db, theirTraffic := newLocal(t, theirs)
	send(t, ourTraffic, Posting, 500)
	send(t, theirTraffic, Posting, 500)
	for kind, r := range pageReads {
		read := r.make(ours, rand.New(rand.NewPCG(1, 0)))
		result, err := db.Read(t.Context(), 0, theirs, read.Statement)
		if err != nil || client.Code(read.check(result.Rows)) != bench.WrongAnswer {
			t.Errorf("read %d, %s: %v", kind, read.SQLite, err)
		}
	}
}

func TestARunFailsOnADatabaseThatLosesWrites(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ load, commit, want string }{
		{"mix", "ROLLBACK", "answers were wrong"},
		{"posting", "ROLLBACK", "acknowledged, but is missing"},
		{"orm", "DELETE FROM payments WHERE entry_id > 2000; COMMIT", "payments were acknowledged"},
		{"orm", "UPDATE series SET last = last + 1; COMMIT", "of a series"},
	} {
		t.Run(c.load, func(t *testing.T) {
			t.Parallel()
			tenant := Population{Seed: 1}.Tenant(7)
			db, _ := newLocal(t, tenant)
			db.commit = c.commit
			loads, err := ParseLoads([]string{c.load})
			must(t, err)
			plan := Plan{Loads: loads, Clients: 2, Duration: time.Second, Habits: Habits{Numbered: true}}
			report, err := plan.Run(t.Context(), db, []*Tenant{tenant}, &bench.Network{}, log.New(t.Output(), "", 0))
			if err == nil || !strings.Contains(err.Error(), c.want) || report.Books == "ok" {
				t.Errorf("books=%s, with the error %v", report.Books, err)
			}
		})
	}
}

func TestLoadsAreReadOrRefused(t *testing.T) {
	t.Parallel()
	loads, err := ParseLoads([]string{"mix", "mix@50%", "point@12.5", "drizzle:orm"})
	want := []Load{{"mix", "", Mix, 0, 0}, {"mix@50%", "", Mix, 0, 0.5}, {"point@12.5", "", Point, 12.5, 0}, {"drizzle:orm", "drizzle", ORM, 0, 0}}
	if err != nil || !slices.Equal(loads, want) {
		t.Errorf("%v, %v", loads, err)
	}
	for _, bad := range []string{"", "mix@", "mix@0", "mix@-1", "mix@50%", "node:mix", "node:point@5", "Mix"} {
		if _, err := ParseLoads([]string{"point", bad}); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
