package engine_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/worker/engine"
)

const (
	counter   = `CREATE TABLE counter(n); INSERT INTO counter VALUES (0);`
	increment = `UPDATE counter SET n = n + 1`
	count     = `SELECT n FROM counter`
)

// onFakeTime runs a test on a tenant with a counter.
func onFakeTime(t *testing.T, test func(*testing.T, *tenant)) {
	inBubble(t, func(t *testing.T) { test(t, newTenant(t, newEngine(t), counter)) })
}

// inBubble is [synctest.Test] for an engine. Once a statement has waited for a core, its scheduler stays awake a while.
func inBubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

func TestAStatementAfterAnOvertakenTransactionIsOnTheLatestPages(t *testing.T) {
	for _, end := range []string{`ROLLBACK`, `COMMIT`} {
		tn := newTenant(t, newEngine(t), counter)
		s := tn.stream().script(`BEGIN`)
		s.want(count, "0")
		tn.stream().script(increment)
		results := s.send(execute(increment), execute(count), execute(end), execute(count), execute(increment), execute(count))
		equal(t, []string{results[0].String(), results[1].String(), results[3].String(), results[5].String()}, []string{"SQLITE_BUSY", "0", "1", "2"})
	}
}

func is(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// wantLost checks that nothing but ROLLBACK gets a stream out of a lost transaction.
func wantLost(t *testing.T, s *stream) {
	t.Helper()
	for _, sql := range []string{increment, count, `COMMIT`, `BEGIN`, `ROLLBACK TO a`, increment} {
		s.want(sql, "STREAM_EXPIRED")
	}
	equal(t, s.send(object{"type": "get_autocommit"})[0].Response.Autocommit, false)
	s.want(`ROLLBACK`, "")
	equal(t, s.send(object{"type": "get_autocommit"})[0].Response.Autocommit, true)
}

func TestTransactionIsIsolated(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		start := time.Now()
		writer := tn.stream().script(`BEGIN IMMEDIATE;` + increment)
		reader := tn.stream().script(`BEGIN TRANSACTION READONLY`)
		reader.want(count, "0")
		writer.want(count, "1")
		writer.want(`COMMIT`, "")
		reader.want(count, "0")
		equal(t, reader.send(execute(count), execute(`COMMIT`), execute(count))[2].String(), "1")
		equal(t, time.Since(start), 0)
		equal(t, tn.Busy(), false)
	})
}

func TestCloseRollsBack(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		tn.stream().script(`BEGIN;` + increment).send(closeStream)
		tn.stream().send(execute(increment), execute(`BEGIN`), execute(increment), closeStream)
		tn.stream().want(count, "1")
		equal(t, tn.Busy(), false)
	})
}

func TestDeferredTransactionsQueue(t *testing.T) {
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() {
				s := tn.stream().script(`BEGIN`)
				n := s.run(count).String()
				time.Sleep(20 * time.Millisecond)
				s.want(`UPDATE counter SET n = ? + 1`, "", n)
				s.want(`COMMIT`, "")
			})
		}
		clients.Wait()
		tn.stream().want(count, "100")
	})
}

func TestDeferredReaderGivesWay(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		reader, start := tn.stream().script(`BEGIN;`+count), time.Now()
		tn.stream().want(increment, "")
		equal(t, time.Since(start), 250*time.Millisecond)
		reader.want(count, "0")
		equal(t, reader.want(increment, "SQLITE_BUSY").Error.Extended, "SQLITE_BUSY_SNAPSHOT")
		reader.send(execute(`ROLLBACK`), execute(increment))

		// Nor does it wait for an open transaction, and it may write later if nothing has changed.
		writer := tn.stream().script(`BEGIN;` + increment)
		reader.script(`BEGIN`).want(count, "2")
		writer.want(`ROLLBACK`, "")
		reader.script(increment+`; COMMIT`).want(count, "3")
	})
}

func TestSilentTransactionIsRolledBack(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(`BEGIN;` + increment)
		time.Sleep(59 * time.Second)
		s.want(count, "1")
		start := time.Now()
		tn.stream().want(increment+` RETURNING n`, "1")
		equal(t, time.Since(start), 5*time.Second)
		wantLost(t, s)

		s.script(`BEGIN;` + increment)
		time.Sleep(61 * time.Second)
		wantLost(t, s)
		s.want(count, "1")
	})
}

func TestAWriteOutlastsManyAbandonedTransactions(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		var clients sync.WaitGroup
		for range 6 {
			clients.Go(func() { tn.stream().script(`BEGIN IMMEDIATE;` + increment) })
			synctest.Wait()
		}
		start := time.Now()
		clients.Go(func() {
			tn.stream().script(`BEGIN IMMEDIATE`).want(`COMMIT`, "")
			equal(t, time.Since(start), 7250*time.Millisecond)
		})
		tn.stream().want(increment+` RETURNING n`, "1")
		equal(t, time.Since(start), 5*time.Second)
		clients.Wait()

		s := tn.stream().script(`BEGIN IMMEDIATE`) // the next has all of its time again
		clients.Go(func() { tn.stream().want(increment+` RETURNING n`, "3") })
		time.Sleep(4 * time.Second)
		s.script(increment + `; COMMIT`)
		clients.Wait()
	})
}

func TestNoNumberOfAbandonedTransactionsRefusesLaterWrites(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 60 {
			clients.Go(func() { _, _ = tn.stream().try(execute(`BEGIN IMMEDIATE`)) })
			synctest.Wait()
		}
		time.Sleep(time.Millisecond)
		start := time.Now()
		clients.Go(func() { tn.stream().want(increment+` RETURNING n`, "1") })
		tn.stream().script(`BEGIN IMMEDIATE`).script(increment+`; COMMIT`).want(count, "2")
		equal(t, time.Since(start) <= 6*time.Second, true)
	})
}

func TestAPatientTransactionOutwaitsAnyNumberOfAbandonedOnesAroundIt(t *testing.T) {
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for i := range 200 {
			s := tn.stream()
			if s.patience = 9 * time.Second; i == 100 {
				s.patience = 15 * time.Second
				clients.Go(func() { s.script(`BEGIN IMMEDIATE`).script(increment + `; COMMIT`) })
			} else {
				clients.Go(func() { _, _ = s.try(execute(`BEGIN IMMEDIATE`)) })
			}
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		tn.stream().want(count, "1")
	})
}

func TestAbandonedTransactionsThatWerePatientRefuseNoLaterOne(t *testing.T) {
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 200 {
			s := tn.stream()
			s.patience = 5 * time.Minute
			clients.Go(func() { _, _ = s.try(execute(`BEGIN IMMEDIATE`)) })
			time.Sleep(time.Millisecond)
		}
		for range 40 {
			time.Sleep(1300 * time.Millisecond)
			s := tn.stream()
			s.patience = 9 * time.Second
			s.script(`BEGIN IMMEDIATE`).script(increment + `; COMMIT`)
		}
		tn.stream().want(count, "40")
	})
}

func TestTransactionIsLostWithItsWriter(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(`BEGIN;` + increment)
		tn.moveTo(newEngine(t))
		wantLost(t, s)
		s.want(count, "0")
	})
}

func TestSQLiteRollsBackByItself(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(`CREATE TRIGGER cap AFTER UPDATE ON counter WHEN new.n > 1 BEGIN SELECT RAISE(ROLLBACK, 'no'); END; BEGIN`)
		got := s.send(execute(increment), execute(increment), execute(increment))
		equal(t, got[1].String()+" "+got[2].String(), "SQLITE_CONSTRAINT STREAM_EXPIRED")
		wantLost(t, s)
		s.want(count, "0")
	})
}

func TestStreamOutsideTransactionNeverExpires(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(`PRAGMA foreign_keys = off; INSERT INTO counter VALUES (1), (2); CREATE TEMP TABLE t(a); DROP TABLE t`)
		s.send(object{"type": "store_sql", "sql_id": 3, "sql": `SELECT last_insert_rowid(), changes(), total_changes(), * FROM pragma_foreign_keys`})
		equal(t, tn.Busy(), false)
		time.Sleep(time.Hour)
		tn.moveTo(newEngine(t))
		equal(t, s.send(object{"type": "execute", "stmt": object{"sql_id": 3}})[0].String(), "3,2,2,0")
	})
}

func TestTemporaryTablesBelongToTheirStream(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(`CREATE TEMP TABLE mine AS SELECT 5`)
		tn.stream().want(`SELECT * FROM mine`, "SQLITE_ERROR")
		tn.stream().script(increment + `; CREATE TABLE later(a)`)
		s.want(`SELECT * FROM mine, counter LEFT JOIN later`, "5,1,NULL")
		tn.moveTo(newEngine(t))
		s.want(increment, "STREAM_EXPIRED")
		equal(t, s.baton, nil)

		// What was meant for a temporary table must not reach the table that it hid.
		s.script(`CREATE TEMP TABLE counter(n); BEGIN`)
		tn.moveTo(newEngine(t))
		s.want(count, "STREAM_EXPIRED")
		equal(t, s.send(execute(`ROLLBACK`), execute(increment))[1].String(), "STREAM_EXPIRED")
	})
}

func TestBatonIsForOneTenantAndOneUse(t *testing.T) {
	e := newEngine(t)
	tn, other := newTenant(t, e, counter), newTenant(t, e, counter)
	other.name = "other"
	other.moveTo(e)
	s := tn.stream().script(`BEGIN;` + increment)
	_, err := (&stream{tn: other, baton: s.baton}).try(execute(`COMMIT`))
	is(t, err, engine.ErrBadRequest)
	_, err = (&stream{tn: tn, baton: new(strings.Replace(*s.baton, "A", "B", 1))}).try(execute(`COMMIT`))
	is(t, err, engine.ErrBadRequest)

	old := s.fork("")
	s.want(increment, "")
	old.want(`COMMIT`, "STREAM_EXPIRED")
	s.script(`COMMIT`).want(count, "2")
}

func TestRepeatInsideATransactionShowsTheFirstTXID(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	body, first := tn.stream().script(`BEGIN TRANSACTION READONLY`).body(execute(count)), tn.pages.TXID()
	for range 2 {
		_, basis, err := tn.Serve(t.Context(), tn.request("key", body), nil)
		must(t, err)
		equal(t, basis.TXID, tn.pages.TXID())
		equal(t, basis.Shown(), first)
		tn.stream().script(increment)
	}
}

func TestDrain(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		drain := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			tn.Drain(ctx)
		}
		waiting := func(sql string) chan error {
			done := make(chan error, 1)
			go func() {
				_, err := tn.stream().try(execute(sql), execute(`COMMIT`))
				done <- err
			}()
			synctest.Wait()
			equal(t, len(done), 0)
			return done
		}
		short := tn.stream().script(`BEGIN;` + increment)
		time.AfterFunc(100*time.Millisecond, func() { short.want(`COMMIT`, "") })
		drain()
		held := waiting(increment)
		tn.stream().want(count, "1")
		tn.Resume()
		must(t, <-held)

		long, start := tn.stream().script(`BEGIN;`+increment), time.Now()
		drain()
		equal(t, time.Since(start), time.Second)
		held = waiting(increment)
		tn.moveTo(newEngine(t))
		is(t, <-held, engine.ErrClosed)
		wantLost(t, long)
		long.want(count, "2")
	})
}

type hungUp struct{}

func (hungUp) HungUp() bool { return true }

func TestAClientThatHasGoneGetsNoNewStreamAndKeepsAnOldOne(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		sendAndLeave := func(s *stream, sql ...object) error {
			req := tn.request("left", s.body(sql...))
			req.Client = hungUp{}
			_, _, err := tn.Serve(t.Context(), req, nil)
			return err
		}
		if err := sendAndLeave(tn.stream(), execute(increment), execute(`BEGIN IMMEDIATE`)); err == nil || tn.Busy() {
			t.Fatalf("a stream is held for nobody, after the error %v", err)
		}
		s := tn.stream().script(`BEGIN IMMEDIATE`)
		must(t, sendAndLeave(s, execute(increment)))
		s.run(increment) // the same request again
		s.script(`COMMIT`).want(count, "1")
	})
}
