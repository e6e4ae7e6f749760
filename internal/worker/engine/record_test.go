package engine_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

func TestOneRequestIsOneRecord(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream()
	for _, c := range []struct {
		sql     string
		records lease.TXID
	}{
		{increment + `;` + increment + `; BEGIN;` + increment + `; COMMIT`, 1},
		{count, 0},
		{`BEGIN;` + count + `; COMMIT`, 0},
		{`INSERT INTO absent VALUES (1)`, 1}, // a delayed attempt must fail too, whatever is created meanwhile
		{`BEGIN IMMEDIATE;` + increment, 0},
		{increment, 0},
		{`COMMIT; BEGIN;` + increment, 1},
		{`ROLLBACK`, 0},
	} {
		before := tn.pages.TXID()
		s.send(object{"type": "sequence", "sql": c.sql})
		if got := tn.pages.TXID() - before; got != c.records {
			t.Fatalf("%s: %d records, want %d", c.sql, got, c.records)
		}
	}
	tn.stream().want(count, "5")
}

func TestCommittedPartLeavesOpenPartBehind(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script(increment + `; BEGIN; INSERT INTO counter SELECT randomblob(4000) FROM generate_series(1, 3000)`)
	tn.stream().want(count, "1")
	s.script(`COMMIT`).want(`SELECT (SELECT count(*) FROM counter), * FROM pragma_integrity_check`, "3001,ok")
}

func TestRepeatedRequestRunsOnce(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream()
	twice := func(key, sql, want string, between func()) {
		t.Helper()
		s.fork(key).want(sql, want)
		between()
		s.key = key
		s.want(sql, want)
	}
	move := func() { tn.moveTo(newEngine(t)) }
	twice("a", increment+` RETURNING n`, "1", move)
	twice("b", `DELETE FROM later`, "SQLITE_ERROR", func() { tn.stream().script(`CREATE TABLE later(a)`) })
	twice("c", `DROP TABLE later`, "", move)
	twice("d", `BEGIN IMMEDIATE`, "", func() {})
	twice("e", increment+` RETURNING n`, "2", func() {})
	twice("f", `COMMIT`, "", move)
	s.script(`BEGIN`).want(`DELETE FROM absent`, "SQLITE_ERROR")
	twice("g", `COMMIT`, "", move)
	s.want(count, "2")
}

func TestOnlyItsOwnRecordVouchesForAnAnswer(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	first := tn.pages.TXID() + 1
	basis := func(s *stream, sql, want string) engine.Basis {
		s.want(sql, want)
		return s.basis
	}
	equal(t, basis(tn.stream().fork("a"), increment, ""), engine.Basis{TXID: first, Vouched: true})
	equal(t, basis(tn.stream(), increment, ""), engine.Basis{TXID: first + 1, Vouched: true})
	equal(t, basis(tn.stream(), count, "2"), engine.Basis{TXID: first + 1})
	equal(t, basis(tn.stream().fork("a"), increment, ""), engine.Basis{TXID: first + 1, Unseen: 1})
}

func TestABasisNamesOnlyATransactionThatStaysInTheWriteTurn(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s, seen := tn.stream(), map[uint64]int{0: 0}
	// Each step wants no transaction, or the first, the second, and so on.
	for _, step := range []struct {
		sql  string
		want int
	}{
		{count, 0}, {increment, 0},
		{`BEGIN IMMEDIATE`, 1}, {count, 1}, {increment, 1}, {`SAVEPOINT a`, 1}, {`ROLLBACK TO a`, 1}, {`COMMIT`, 0},
		{`BEGIN IMMEDIATE`, 2}, {`COMMIT; BEGIN IMMEDIATE`, 0}, {`ROLLBACK`, 0},
		{`BEGIN IMMEDIATE`, 3}, {`ROLLBACK; BEGIN IMMEDIATE`, 0}, {count, 4}, {`COMMIT`, 0},
		{`BEGIN`, 0}, {count, 0}, {increment, 5}, {`ROLLBACK`, 0},
		{`SAVEPOINT a; ` + increment + `; ROLLBACK TO a`, 6}, {`RELEASE a`, 0},
		{`BEGIN CONCURRENT`, 0}, {increment, 0}, {`COMMIT`, 0},
		{`BEGIN TRANSACTION READONLY`, 0}, {count, 0}, {`COMMIT`, 0},
	} {
		number := s.script(step.sql).basis.Transaction
		if _, known := seen[number]; !known {
			seen[number] = len(seen)
		}
		if seen[number] != step.want {
			t.Fatalf("%s is of transaction %d, and not %d", step.sql, seen[number], step.want)
		}
	}
}

func TestRefusedRecordChangesNothing(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script(`BEGIN; CREATE TABLE extra(a);` + increment)
	tn.commitErr = errors.New("backlog")
	_, err := s.try(execute(`COMMIT`))
	is(t, err, tn.commitErr)
	_, err = tn.stream().try(execute(increment))
	is(t, err, tn.commitErr)
	tn.commitErr = nil
	wantLost(t, s)
	s.want(`SELECT n, name FROM counter, sqlite_schema`, "0,counter")
}

func TestCursor(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	cursor := func(steps string) (answer string, chunks int) {
		var all []byte
		req := tn.request("", []byte(`{"batch":{"steps":[`+steps+`]}}`))
		req.Cursor = true
		req.Flush = func(chunk []byte, basis engine.Basis) error {
			equal(t, basis, engine.Basis{TXID: tn.pages.TXID()})
			all, chunks = append(all, chunk...), chunks+1
			return nil
		}
		rest, _, err := tn.Serve(t.Context(), req, nil)
		must(t, err)
		head, lines, _ := bytes.Cut(append(all, rest...), []byte("\n"))
		equal(t, bytes.HasPrefix(head, []byte(`{"baton":"`)), true)
		return string(lines), chunks
	}
	got, _ := cursor(`{"stmt":{"sql":"SELECT n FROM counter"}},{"condition":{"type":"error","step":0},"stmt":{"sql":""}},{"stmt":{"sql":"SELECT x"}}`)
	equal(t, got, `{"type":"step_begin","step":0,"cols":[{"name":"n","decltype":null}]}
{"type":"row","row":[{"type":"integer","value":"0"}]}
{"type":"step_end","affected_row_count":0,"last_insert_rowid":null}
{"type":"step_error","step":2,"error":{"message":"no such column: x","code":"SQLITE_ERROR"}}
`)
	got, chunks := cursor(`{"stmt":{"sql":"INSERT INTO counter SELECT value FROM generate_series(1, 50000) RETURNING n"}}`)
	equal(t, []int{strings.Count(got, "\n"), chunks}, []int{50002, 0})
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
	got, chunks = cursor(`{"stmt":{"sql":"SELECT n FROM counter"}}`)
	equal(t, []any{strings.Count(got, "\n"), chunks > 10}, []any{50003, true})
}

func TestUpdateIsAtomic(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	update := func(sql string, commit func(*pages.Writer) (lease.TXID, error)) error {
		_, err := tn.Update(t.Context(), func(s *engine.Script) error { return s.Exec(sql) }, commit)
		return err
	}
	const change = increment + `; BEGIN; CREATE TABLE extra(a); COMMIT;`
	equal(t, update(change+`SELECT x`, tn.commit).Error(), "no such column: x")
	equal(t, update(change+`BEGIN`, tn.commit) != nil, true)
	must(t, update(change, nil))
	must(t, update(change, tn.commit))
	_, err := tn.View(t.Context(), func(s *engine.Script) error {
		rows, err := s.Query(`SELECT n, ?, (SELECT count(*) FROM extra) FROM counter`, "a")
		equal(t, rows, [][]any{{int64(1), "a", int64(0)}})
		return err
	})
	must(t, err)
}

func (tn *tenant) file(t *testing.T) []byte {
	snapshot := tn.pages.Snapshot()
	defer snapshot.Release()
	file, err := io.ReadAll(snapshot.Reader(t.Context()))
	must(tn.t, err)
	return file
}
