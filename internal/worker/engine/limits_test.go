package engine_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/engine"
)

const endless = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) `

func TestLimitsNameThemselvesAndChangeNothing(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		limits          engine.Limits
		sql, code, says string
	}{
		{engine.Limits{DatabaseBytes: mib}, endless + `INSERT INTO counter SELECT zeroblob(999) FROM n`, "SQLITE_FULL", "database_bytes = 1048576"},
		{engine.Limits{TransactionBytes: 8 * mib}, endless + `INSERT INTO counter SELECT zeroblob(999) FROM n`, "TRANSACTION_TOO_LARGE", "transaction_bytes = 8388608"},
		{engine.Limits{TransactionBytes: 8 * mib}, endless + `SELECT zeroblob(999) FROM n ORDER BY -i`, "TRANSACTION_TOO_LARGE", "transaction_bytes = 8388608"},
		{engine.Limits{ResultBytes: mib}, `INSERT INTO counter SELECT zeroblob(999) FROM generate_series(1, 2000) RETURNING n`, "RESPONSE_TOO_LARGE", "result_bytes = 1048576"},
		{engine.Limits{}, `INSERT OR ROLLBACK INTO counter VALUES (randomblob(1e9))`, "SQLITE_TOOBIG", "result_bytes = 33554432"},
		{engine.Limits{MemoryBytes: 16 * mib}, `INSERT INTO counter VALUES (randomblob(2e7))`, "SQLITE_NOMEM", "memory_bytes = 16777216"},
		{engine.Limits{SQLTime: 200 * time.Millisecond}, `INSERT INTO counter VALUES (instr(hex(zeroblob(4e6)), hex(zeroblob(2e6)) || 'x'))`, "SQL_TIMEOUT", "sql_time_ms = 200"},
		{engine.Limits{SQLTime: 300 * time.Millisecond}, endless + `INSERT INTO counter SELECT max(i) FROM n`, "SQL_TIMEOUT", "sql_time_ms = 300"},
	} {
		t.Run(c.code, func(t *testing.T) {
			t.Parallel()
			tn := newTenant(t, newEngine(t), counter)
			tn.SetLimits(c.limits)
			s := tn.stream()
			if got := s.want(c.sql, c.code).Error.Message; !strings.Contains(got, c.says) {
				t.Errorf("%q doesn't say %q", got, c.says)
			}
			s.script(`BEGIN;`+increment).want(c.sql, c.code)
			s.want(`ROLLBACK`, "")
			s.want(`SELECT * FROM counter, pragma_integrity_check`, "0,ok")
		})
	}
}

func TestPagesFromTheFreeListCountAsChanged(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter+`INSERT INTO counter VALUES (randomblob(2e6)); DELETE FROM counter`)
	tn.SetLimits(engine.Limits{TransactionBytes: 100_000})
	tn.stream().want(`INSERT INTO counter VALUES (randomblob(110000))`, "TRANSACTION_TOO_LARGE")
	tn.stream().want(`INSERT INTO counter VALUES (randomblob(70000))`, "")
}

func TestStreamsShareTheirTenantsLimits(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	tn.SetLimits(engine.Limits{MemoryBytes: 32 << 20, TransactionBytes: 10 << 20})
	compete := func(first *stream, sql, code string) {
		first.script(sql)
		tn.stream().want(sql, code)
		first.send(closeStream)
		tn.stream().script(sql).send(closeStream)
	}
	compete(tn.stream().script(`BEGIN TRANSACTION READONLY`), `SELECT length(randomblob(28e6))`, "SQLITE_NOMEM")
	compete(tn.stream(), `CREATE TEMP TABLE t AS SELECT zeroblob(3000) FROM generate_series(1, 1900)`, "TRANSACTION_TOO_LARGE")
}

func TestColumnNamesCountAsResult(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1500})
	wide := execute(`SELECT 1 AS ` + strings.Repeat("a", 1000) + ` WHERE 0`)
	equal(t, tn.stream().send(wide, wide, wide)[2].String(), "RESPONSE_TOO_LARGE")
}

func TestStoredSQLDoesNotMultiplyARequestWithoutEnd(t *testing.T) {
	s := newTenant(t, newEngine(t), counter).stream()
	s.send(object{"type": "store_sql", "sql_id": 1, "sql": "/*" + strings.Repeat(" ", 1e6) + "*/" + increment})
	_, err := s.try(slices.Repeat([]object{{"type": "sequence", "sql_id": 1}}, 1100)...)
	equal(t, errors.Is(err, engine.ErrBadRequest), true)
	s.want(count, "0")
}

func TestFullDatabaseCanStillShrink(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter+`INSERT INTO counter VALUES (zeroblob(2e6))`)
	tn.SetLimits(engine.Limits{DatabaseBytes: 1e6})
	tn.stream().script(`DELETE FROM counter; VACUUM; INSERT INTO counter VALUES (zeroblob(1e5))`)
}

func TestFullDatabaseCanDeleteWhatNeedsRoom(t *testing.T) {
	const (
		notes = `CREATE TABLE notes(id INTEGER PRIMARY KEY, body); CREATE VIRTUAL TABLE search USING fts5(body, content = notes, content_rowid = id);
			CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
			CREATE TRIGGER gone AFTER DELETE ON notes BEGIN INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END;
			INSERT INTO notes(body) SELECT group_concat(value * 7919 % 50021, ' ') FROM generate_series(1, 120000) GROUP BY value / 60`
		add = `INSERT INTO counter VALUES (zeroblob(5e6))`
	)
	for _, c := range []struct {
		share  int64
		reopen bool
	}{{1, false}, {1, true}, {2, false}, {10, false}, {10, true}} {
		e := newEngine(t)
		tn := newTenant(t, e, counter+notes)
		limits := engine.Limits{DatabaseBytes: tn.pages.Size() / c.share}
		if tn.SetLimits(limits); c.reopen {
			tn.Close()
			tn.Database = e.Open(tn.name, lease.TenantID{1}, tn.pages, limits)
		}
		s := tn.stream()
		s.want(`DELETE FROM notes WHERE id % 10 = 0`, "")
		s.script(`BEGIN; WITH two(n) AS (SELECT 2) DELETE FROM notes WHERE id % (SELECT n FROM two) = 0`).want(`COMMIT`, "")
		tn.concurrent().script(`DELETE FROM notes`).want(`COMMIT`, "")
		s.want(add, "SQLITE_FULL")
		s.script(`INSERT INTO search(search) VALUES ('optimize'); VACUUM; INSERT INTO notes(body) VALUES ('room again')`)
	}
}

func TestDeletionsGetOnlySoMuchRoom(t *testing.T) {
	e, limits := newEngine(t), engine.Limits{DatabaseBytes: 1e6}
	tn := newTenant(t, e, counter+`CREATE TABLE log(a); INSERT INTO log VALUES (zeroblob(9e5));
		CREATE TRIGGER t AFTER DELETE ON counter BEGIN INSERT INTO log VALUES (zeroblob(6e5)); INSERT INTO counter VALUES (0); END`)
	tn.SetLimits(limits)
	s := tn.stream()
	s.script(`BEGIN;`+increment+`; DELETE FROM counter`).want(`COMMIT`, "SQLITE_FULL")
	s.want(`ROLLBACK`, "")
	s.want(`DELETE FROM counter`, "")
	s.want(`INSERT INTO log VALUES (zeroblob(1e4))`, "SQLITE_FULL")
	tn.Close()
	tn.Database = e.Open(tn.name, lease.TenantID{1}, tn.pages, limits)
	tn.SetLimits(limits)
	if got := s.want(`DELETE FROM counter`, "SQLITE_FULL").Error.Message; !strings.Contains(got, "2000000 bytes") {
		t.Errorf("%q doesn't name the ceiling", got)
	}
}

func TestFloodIsRefusedAndNeighbourServed(t *testing.T) {
	e := newEngine(t)
	noisy, quiet := newTenant(t, e, counter), newTenant(t, e, counter)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const queries, admitted = 600, 16 + 512
	done := make(chan error, queries)
	for range queries {
		req := noisy.request("", noisy.stream().body(execute(endless+`SELECT max(i) FROM n`)))
		req.Deadline = time.Now().Add(time.Minute)
		go func() {
			_, _, err := noisy.Serve(ctx, req, nil)
			done <- err
		}()
	}
	for range queries - admitted {
		is(t, <-done, engine.ErrOverloaded)
	}
	quiet.stream().want(`SELECT count(*) FROM generate_series(1, 1000000)`, "1000000")
	noisy.stream().want(increment, "")
	cancel()
	for range admitted {
		is(t, <-done, context.Canceled)
	}
}

func TestWaitingForTheTurnHasADeadline(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		holder := tn.stream().script(`BEGIN IMMEDIATE`)
		_, err := (&stream{tn: tn, patience: time.Second}).try(execute(increment))
		is(t, err, engine.ErrOverloaded)
		holder.script(`COMMIT`).want(count, "0")
	})
}

func TestSQLThatNeverRunsKeepsToTheLimits(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	long := "SELECT" + strings.Repeat(" ", 1<<19) + "1"
	_, err := tn.stream().try(append([]object{{"type": "store_sql", "sql_id": 1, "sql": long}}, slices.Repeat([]object{{"type": "describe", "sql_id": 1}}, 2049)...)...)
	is(t, err, engine.ErrBadRequest)

	tn.SetLimits(engine.Limits{SQLTime: time.Millisecond})
	for _, result := range tn.stream().send(execute(endless+`SELECT max(i) FROM n`),
		execute(`SELECT FROM`), object{"type": "describe", "sql": `SELECT 2`}, object{"type": "describe", "sql": long}) {
		equal(t, result.String(), "SQL_TIMEOUT")
	}
}
