package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/loan"
	"paddock/internal/base/timing"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
	"paddock/internal/worker/pages/pagestest"
)

// lending runs a test in fake time, so that no loan is recalled and no request is slow unless the test waits.
func lending(t *testing.T, schema string, test func(*testing.T, *tenant, *borrower)) {
	synctest.Test(t, func(t *testing.T) {
		tn := newTenant(t, newEngine(t), schema)
		test(t, tn, tn.withBorrower(t, newEngine(t)))
	})
}

const notesSchema = `CREATE TABLE notes(id INTEGER PRIMARY KEY, body)`

// lent begins a transaction whose second row only the borrower has.
func lent(t *testing.T, tn *tenant, b *borrower) *stream {
	before := b.count()
	s := tn.stream().script(`BEGIN IMMEDIATE; INSERT INTO notes(body) VALUES ('first')`).script(`INSERT INTO notes(body) VALUES ('second')`)
	equal(t, b.count(), before+1)
	return s
}

// direct sends a request past the borrower.
func (s *stream) direct(sql string) result {
	body := s.body(execute(sql))
	answer, _, err := s.tn.Database.Serve(context.Background(), s.tn.request("", body), nil)
	must(s.tn.t, err)
	results, err := s.take(answer)
	must(s.tn.t, err)
	return results[0]
}

const allNotes = `SELECT group_concat(body) FROM notes`

var batonField = regexp.MustCompile(`"baton":"([+!~]?)[^"]*"`)

// A client sends the same requests to a tenant with a borrower and to one without.
type twinClient struct {
	tenants [2]*tenant
	batons  [2]*string
}

func (c *twinClient) send(t *rapid.T, cursor bool, fields object) {
	var answers [2]string
	for i, tn := range c.tenants {
		fields["baton"] = c.batons[i]
		body, _ := json.Marshal(fields)
		req := tn.request("", body)
		req.Cursor = cursor
		answer, _, err := tn.Serve(context.Background(), req, nil)
		must(t, err)
		var head struct{ Baton *string }
		must(t, json.NewDecoder(strings.NewReader(string(answer))).Decode(&head))
		c.batons[i], answers[i] = head.Baton, batonField.ReplaceAllString(string(answer), "baton $1")
	}
	if answers[0] != answers[1] {
		t.Fatalf("%v:\nthe writer alone: %s\nwith a borrower:  %s", fields, answers[0], answers[1])
	}
}

func (c *twinClient) pipeline(t *rapid.T, requests ...object) {
	c.send(t, false, object{"requests": requests, "pinned": true})
}

// random sends one request, in any of the forms that clients use.
func (c *twinClient) random(t *rapid.T, sql *rapid.Generator[string]) {
	first, second := sql.Draw(t, "sql"), sql.Draw(t, "next")
	steps := object{"steps": []object{{"stmt": stmt(first)}, {"stmt": stmt(second), "condition": object{"type": "ok", "step": 0}}}}
	switch id := rapid.IntRange(1, 40).Draw(t, "id"); rapid.IntRange(0, 8).Draw(t, "form") {
	case 0:
		c.pipeline(t, object{"type": "batch", "batch": steps})
	case 1:
		c.send(t, true, object{"batch": steps, "pinned": true})
	case 2:
		c.pipeline(t, object{"type": "sequence", "sql": first + "\n;" + second})
	case 3:
		c.pipeline(t, object{"type": "store_sql", "sql_id": id, "sql": first}, object{"type": "execute", "stmt": object{"sql_id": id}})
	case 4:
		c.pipeline(t, object{"type": "describe", "sql": first}, execute(first), object{"type": "get_autocommit"})
	default:
		c.pipeline(t, execute(first))
	}
}

func TestABorrowedTransactionBehavesAsOneAtTheWriter(t *testing.T) {
	writers, standbys, answered := newEngine(t), newEngine(t), 0
	// Most of these succeed, so that a loan lasts for several requests.
	plain := rapid.SampledFrom([]string{
		`INSERT INTO parents(name) VALUES ('p') RETURNING id`, `INSERT INTO children(note) VALUES ('c')`, `UPDATE parents SET name = name || 'x'`,
		`SELECT * FROM children`, `SELECT count(*), max(id) FROM parents`, `DELETE FROM children WHERE id % 3 = 0`, `INSERT INTO search VALUES ('word')`,
		`SAVEPOINT a`, `SELECT rowid, rank FROM search('word')`,
	})
	sql := rapid.OneOf(plain, plain, plain, enginetest.Statements("secret"))
	rapid.Check(t, func(rt *rapid.T) {
		var c twinClient
		for i := range c.tenants {
			c.tenants[i] = newTenant(t, writers, enginetest.Schema+`CREATE VIRTUAL TABLE search USING fts5(body)`)
			c.tenants[i].t = rt
			defer c.tenants[i].Close()
		}
		b := c.tenants[1].withBorrower(t, standbys)
		for range 6 {
			if rapid.IntRange(0, 3).Draw(rt, "before") == 0 {
				c.random(rt, sql)
			}
			c.pipeline(rt, execute(rapid.SampledFrom([]string{`BEGIN IMMEDIATE`, `BEGIN`, `BEGIN EXCLUSIVE`, `SAVEPOINT a`}).Draw(rt, "begin")))
			for range rapid.IntRange(0, 8).Draw(rt, "requests") {
				c.random(rt, sql)
			}
			c.pipeline(rt, execute(rapid.SampledFrom([]string{`COMMIT`, `COMMIT`, `ROLLBACK`}).Draw(rt, "end")))
			c.pipeline(rt, execute(`ROLLBACK`))
			for _, query := range enginetest.Audit {
				c.pipeline(rt, execute(query))
			}
			if c.batons[0] == nil || rapid.Bool().Draw(rt, "closes") {
				c.pipeline(rt, closeStream)
			}
		}
		var files [2][]byte
		var used [2]api.Usage
		for i, tn := range c.tenants {
			files[i], _ = pagestest.Bytes(context.Background(), tn.pages)
			all := tn.Usage()
			used[i] = api.Usage{Requests: all.Requests, RowsRead: all.RowsRead, RowsWritten: all.RowsWritten}
		}
		if string(files[0]) != string(files[1]) {
			rt.Fatalf("the files differ")
		}
		equal(rt, used[1], used[0])
		b.with(func() { equal(rt, b.failures, nil) })
		answered += b.count()
	})
	if answered == 0 {
		t.Error("the borrower answered nothing")
	}
}

func TestTheWriterStoresTheTimeAndTheChanceThatTheBorrowerShowed(t *testing.T) {
	const insert = `INSERT INTO notes(body) VALUES (hex(randomblob(8)) || random() || strftime('%f')) RETURNING body`
	for _, begin := range []string{`BEGIN IMMEDIATE`, `BEGIN`} {
		lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
			s, seen := tn.stream().script(begin), map[string]bool{}
			var shown []string
			for _, sql := range []string{`SELECT random() FROM (SELECT count(*) FROM notes)`, `SELECT random() || unixepoch('subsec')`, insert, insert, insert} {
				time.Sleep(7 * time.Millisecond)
				results := s.send(execute(sql), execute(sql))
				for _, r := range results {
					if seen[r.String()] = true; sql == insert {
						shown = append(shown, r.String())
					}
				}
			}
			equal(t, len(seen), 10)
			equal(t, b.count() >= 4, true)
			s.want(`COMMIT`, "")
			s.want(allNotes, strings.Join(shown, ","))
		})
	}
}

func TestAnyRequestMayTakeALoanBack(t *testing.T) {
	large := fmt.Sprintf(`INSERT INTO notes(body) SELECT 'third' WHERE length('%s')`, strings.Repeat("x", loan.MaxBody))
	for name, c := range map[string]struct{ sql, gives, leaves string }{
		"DDL":                {`ALTER TABLE notes ADD due`, "", "first,second"},
		"a temporary table":  {`CREATE TEMP TABLE mine AS SELECT * FROM notes`, "", "first,second"},
		"a PRAGMA":           {`PRAGMA defer_foreign_keys = on`, "", "first,second"},
		"a failed statement": {`INSERT INTO notes(id) VALUES (1)`, "SQLITE_CONSTRAINT", "first,second"},
		"a large request":    {large, "", "first,second,third"},
	} {
		lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
			s := lent(t, tn, b)
			s.want(c.sql, c.gives)
			s.want(allNotes, c.leaves)
			if b.count() != 1 {
				t.Errorf("the borrower went on after %s", name)
			}
			s.want(`COMMIT`, "")
			tn.stream().want(allNotes, c.leaves)
		})
	}
}

func TestALentTransactionMayOutgrowARecord(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s := lent(t, tn, b)
		s.want(`INSERT INTO notes(body) VALUES (randomblob(3000000))`, "")
		end := s.run(`SELECT hex(substr(body, -8)) FROM notes WHERE id = 3`).String()
		s.want(`COMMIT`, "")
		tn.stream().want(`SELECT hex(substr(body, -8)) FROM notes WHERE id = 3`, end)
	})
}

func TestALoanKeepsTheTurnAndIsRecalledInTime(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s, done := lent(t, tn, b), make(chan struct{})
		go func() {
			defer close(done)
			tn.stream().want(`INSERT INTO notes(body) VALUES ('other')`, "")
		}()
		time.Sleep(time.Second)
		s.want(allNotes, "first,second")
		equal(t, b.count(), 1)
		s.want(`COMMIT`, "")
		<-done
		s.want(allNotes, "first,second,other")
	})
}

func TestATransactionThatQueuedBehindALoanIsLentToo(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		first, next := lent(t, tn, b), make(chan *stream)
		go func() { next <- tn.stream().script(`BEGIN IMMEDIATE`) }()
		synctest.Wait()
		first.want(`COMMIT`, "")
		s := <-next
		s.want(allNotes, "first,second")
		s.want(`COMMIT`, "")
		equal(t, b.count(), 2)
	})
}

func TestARequestThatPassesTheBorrowerRecallsItsLoan(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s, start := lent(t, tn, b), time.Now()
		equal(t, s.direct(allNotes).String(), "first,second")
		equal(t, time.Since(start), 0)
		s.want(`COMMIT`, "")
	})
}

func TestASilentBorrowerHoldsUpWritesUntilItsReadLeaseHasEnded(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		b.with(func() { b.deaf = true })
		s, start := lent(t, tn, b), time.Now()
		tn.stream().want(`INSERT INTO notes(body) VALUES ('other')`, "")
		equal(t, time.Since(start), timing.ReadLeaseWait)
		if got := s.want(`COMMIT`, "STREAM_EXPIRED"); !strings.Contains(got.Error.Message, "caller's zone failed") {
			t.Errorf("the COMMIT, with a late return, was told %q", got.Error.Message)
		}
		tn.stream().want(allNotes, "other")
	})
}

func TestASlowBorrowerLosesNothingWhileNobodyWaits(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		b.with(func() { b.deaf = true })
		s := lent(t, tn, b)
		time.Sleep(3 * time.Second)
		s.want(`COMMIT`, "")
		s.want(allNotes, "first,second")
	})
}

func TestATransactionThatWasCalledLostNeverCommits(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		b.with(func() { b.deaf = true })
		s := lent(t, tn, b)
		equal(t, s.fork("").direct(`COMMIT`).String(), "STREAM_EXPIRED")
		s.want(`COMMIT`, "STREAM_EXPIRED")
		tn.stream().want(allNotes, "NULL")
	})
}

func TestNoPartOfATransactionCommitsAfterItsBorrowerHasRestarted(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s, start := lent(t, tn, b), time.Now()
		b.with(func() { b.steps = nil })
		s.want(`COMMIT`, "STREAM_EXPIRED")
		tn.stream().script(`INSERT INTO notes(body) VALUES ('other')`).want(allNotes, "other")
		equal(t, time.Since(start), 0)
	})
}

func TestAnotherAnswerLosesTheTransactionAndEndsAllLending(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s := lent(t, tn, b)
		b.with(func() { b.tamper = func(r *loan.Return) { r.Steps[0].Answer[0]++ } })
		s.want(`COMMIT`, "STREAM_EXPIRED")
		b.with(func() {
			equal(t, errors.Is(errors.Join(b.failures...), engine.ErrOtherAnswer), true)
			b.tamper = nil
		})
		tn.stream().script(`BEGIN IMMEDIATE`).script(`INSERT INTO notes(body) VALUES ('again')`).script(`COMMIT`).want(allNotes, "again")
		equal(t, b.count(), 1)
	})
}

func TestResendsOfALentTransactionApplyOnce(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s := lent(t, tn, b)
		const insert = `INSERT INTO notes(body) VALUES ('third') RETURNING id`
		again := s.fork("")
		s.want(insert, "3")
		again.want(insert, "3")
		s.key = "commit"
		late := s.fork("commit")
		s.want(`COMMIT`, "")
		late.want(`COMMIT`, "")
		s.want(allNotes, "first,second,third")
	})
}

func TestACancelStopsABorrowedTransactionBeforeItSucceeds(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
			b.with(func() { b.deaf = deaf })
			s, start := lent(t, tn, b), time.Now()
			equal(t, len(tn.Activity(api.Cancel{}).Running), 1)
			tn.Activity(api.Cancel{All: true})
			if deaf {
				equal(t, time.Since(start), timing.ReadLeaseWait)
				b.with(b.close) // as its read lease has ended
			}
			s.want(allNotes, "STREAM_EXPIRED")
		})
	}
}

func TestNoLoanIsMadeWhileOneIsBeingRecalled(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		s := lent(t, tn, b)
		resume := tn.Recall()
		s.want(`COMMIT`, "")
		s.script(`BEGIN IMMEDIATE`).script(allNotes).script(`COMMIT`)
		equal(t, b.count(), 1)
		resume()
		lent(t, tn, b)
	})
}

func TestADrainWaitsForALoanAndItsReadLease(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		b.with(func() { b.deaf = true })
		lent(t, tn, b)
		start := time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		tn.Drain(ctx)
		equal(t, time.Since(start), timing.ReadLeaseWait)
	})
}

func TestABorrowerKeepsToTheTenantsLimits(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		tn.SetLimits(engine.Limits{ResultBytes: 2000, DatabaseBytes: 64 << 10})
		lent(t, tn, b).want(`SELECT hex(zeroblob(900)), hex(zeroblob(900))`, "RESPONSE_TOO_LARGE")
		equal(t, b.count(), 1)
	})
}

// A tenant keeps the plan that the first arguments of a class got, and its two workers may have met different ones first.
func TestBothRunsOfARequestGetOnePlan(t *testing.T) {
	const schema = `CREATE TABLE t(a, b, c); CREATE INDEX ta ON t(a); CREATE INDEX tb ON t(b);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000) INSERT INTO t SELECT i, iif(i <= 1000, 1001 - i, i), i FROM n; ANALYZE`
	const query = `SELECT c FROM t WHERE a < ? AND b < ? LIMIT 1`
	lending(t, schema, func(t *testing.T, tn *tenant, b *borrower) {
		for more := 50; more > 0; more-- {
			tn.stream().run(query, 1000+10*more, 950)
		}
		for more := 50; more > 0; more-- {
			s := tn.stream().script(`BEGIN IMMEDIATE`)
			s.run(query, 950, 1000+10*more)
			s.want(`COMMIT`, "")
		}
		equal(t, b.count(), 50)
	})
}

// The two may get other indexes. The writer's connection has met the query before, and the borrower's hasn't.
func TestBothRunsChooseAlikeBetweenATextAndItsForm(t *testing.T) {
	const schema = `CREATE TABLE invoice(id INTEGER PRIMARY KEY, state, owner);
		CREATE INDEX by_state ON invoice(state); CREATE INDEX by_owner ON invoice(owner); CREATE VIRTUAL TABLE search USING fts5(body);
		INSERT INTO invoice(state, owner) SELECT value % 7, value % 11 FROM generate_series(1, 300);
		INSERT INTO search(rowid, body) SELECT id, 'paid' FROM invoice`
	const query = `SELECT id FROM invoice WHERE state IN (?, ?, ?) AND owner IN (?, ?, ?, ?)`
	const search = query + ` AND id IN (SELECT rowid FROM search('paid'))`
	args := []any{0, 1, 2, 0, 1, 2, 3}
	for name, c := range map[string]struct {
		sql    string
		before object
	}{
		"a search that has run":      {search, execute(search, args...)},
		"a query that was described": {query, object{"type": "describe", "sql": query}},
	} {
		t.Run(name, func(t *testing.T) {
			lending(t, schema, func(t *testing.T, tn *tenant, b *borrower) {
				tn.stream().send(c.before, c.before)
				s := tn.stream().script(`BEGIN IMMEDIATE`)
				equal(t, s.run(c.sql, args...).Error, nil)
				equal(t, b.count(), 1)
				s.want(`COMMIT`, "")
			})
		})
	}
}

func TestBothRunsPlanByStatisticsThatWereEdited(t *testing.T) {
	const schema = `CREATE TABLE job(id INTEGER PRIMARY KEY, state, due); CREATE INDEX by_state ON job(state); CREATE INDEX by_due ON job(due);
		INSERT INTO job(state, due) SELECT value % 2, 1000 - value FROM generate_series(1, 1000);
		ANALYZE; DELETE FROM sqlite_stat4; UPDATE sqlite_stat1 SET stat = '1000 1'; ANALYZE sqlite_schema`
	const query = `SELECT group_concat(id) FROM (SELECT id FROM job WHERE state = 1 AND due > 990 LIMIT 3)`
	const edit = `UPDATE sqlite_stat1 SET stat = '1000 1000' WHERE idx = 'by_state'`
	for _, begin := range []string{`SELECT 1`, `BEGIN IMMEDIATE`, `BEGIN CONCURRENT`} {
		lending(t, schema, func(t *testing.T, tn *tenant, b *borrower) {
			tn.stream().want(query, "1,3,5")
			editor := tn.stream().script(begin).script(edit)
			if begin != `SELECT 1` {
				editor.want(`COMMIT`, "")
			}
			before := b.count()
			s := tn.stream().script(`BEGIN IMMEDIATE`)
			s.want(query, "9,7,5")
			equal(t, b.count(), before+1)
			s.want(`COMMIT`, "")
			b.with(func() { equal(t, b.failures, nil) })
		})
	}
}

func TestALoanBesideConcurrentTransactionsGivesNoRowIDTwice(t *testing.T) {
	const schema = `CREATE TABLE notes(id INTEGER PRIMARY KEY AUTOINCREMENT, body)`
	const insert = `INSERT INTO notes(body) VALUES (?) RETURNING id`
	for _, order := range []string{"reserve, lend, insert", "lend, reserve, insert", "lend, insert, reserve"} {
		lending(t, schema, func(t *testing.T, tn *tenant, b *borrower) {
			s, other := tn.stream(), tn.concurrent()
			ids := map[string]string{}
			for step := range strings.SplitSeq(order, ", ") {
				switch step {
				case "lend":
					s.script(`BEGIN IMMEDIATE`)
				case "reserve":
					ids[step] = fmt.Sprint(len(ids) + 1)
					other.want(insert, ids[step], "concurrent")
				case "insert":
					ids[step] = fmt.Sprint(len(ids) + 1)
					s.want(insert, ids[step], "ordinary")
				}
			}
			s.script(`DELETE FROM notes`).want(`COMMIT`, "")
			other.want(`COMMIT`, "")
			tn.stream().want(`SELECT id FROM notes`, ids["reserve"])
			lent(t, tn, b).want(`COMMIT`, "") // as before
		})
	}
}

// SQLite by itself takes each of these from its connection's past.
func TestBothRunsOfARequestGetOneAnswer(t *testing.T) {
	const schema = `CREATE TABLE full(id INTEGER PRIMARY KEY); INSERT INTO full VALUES (9223372036854775807);
		CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('word')`
	for name, sql := range map[string]string{
		"a rowid that is drawn":     `INSERT INTO full DEFAULT VALUES RETURNING id`,
		"a full-text cursor's id":   `SELECT a.search, b.search, highlight(a.search, 0, '<', '>') FROM search('word') a, search('word') b`,
		"a text with a locale":      `SELECT hex(fts5_locale('en', 'word'))`,
		"a search's count of reads": `SELECT search FROM search('*reads') UNION ALL SELECT rowid FROM search('word')`,
	} {
		t.Run(name, func(t *testing.T) {
			lending(t, schema, func(t *testing.T, tn *tenant, b *borrower) {
				for _, through := range []*borrower{nil, b} {
					tn.borrower = through
					s := tn.stream().script(`BEGIN IMMEDIATE`)
					equal(t, s.run(sql).Error, nil)
					equal(t, s.run(sql).Error, nil)
					s.want(`COMMIT`, "")
				}
				equal(t, b.count(), 2)
			})
		})
	}
}

func TestALateCopyOfARequestCantStandInForOneThatItsBorrowerForgot(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		const insert = `INSERT INTO notes(body) VALUES (random()) RETURNING body`
		s := tn.stream().script(`BEGIN IMMEDIATE`)
		late := s.fork("")
		told := s.run(insert).String()
		equal(t, b.count(), 1)
		b.with(func() { b.steps = nil })
		late.direct(insert)
		if s.run(`COMMIT`).Error != nil {
			told = "NULL"
		}
		tn.stream().want(allNotes, told)
	})
}

func TestABatonSaysWhetherOthersWaitForItsTurn(t *testing.T) {
	lending(t, notesSchema, func(t *testing.T, tn *tenant, b *borrower) {
		awaited := func(s *stream) bool { return strings.HasPrefix(*s.baton, "+@^") }
		first, next := lent(t, tn, b), make(chan *stream)
		equal(t, awaited(first), false)
		go func() { next <- lent(t, tn, b) }()
		synctest.Wait()
		first.script(`COMMIT`)
		second := <-next
		equal(t, awaited(second), true)
		second.script(`COMMIT`)
		time.Sleep(time.Second)
		equal(t, awaited(lent(t, tn, b)), false)
	})
}
