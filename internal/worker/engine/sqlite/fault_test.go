package sqlite

import (
	"errors"
	"sync/atomic"
	"testing"

	"paddock/internal/base/sqlcall"
)

// A vandal stands in for a bug in SQLite. It overwrites the connection's memory while a statement runs.
type vandal struct {
	patient
	conn  *Conn
	with  byte
	ticks int
}

func (v *vandal) Tick() error {
	v.ticks++
	if v.ticks == 3 {
		for heap, i := v.conn.db.Heap(), 0; i < len(heap); i++ {
			heap[i] = v.with
		}
	}
	return nil
}

func TestStrayPointerEndsOnlyItsStatement(t *testing.T) {
	pages, p := fileOf(t, `CREATE TABLE t(a); INSERT INTO t VALUES ('whole')`), NewPool(t.TempDir(), 1<<30)
	for _, with := range []byte{0x01, 0x7f, 0xfe} { // so pointers lead just past the heap, far beyond it, and to the very end
		limits, v := Limits{}.WithDefaults(), &vandal{with: with}
		conn, err := p.OpenAlone(Binding{Ctx: t.Context(), Pages: pages, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: v})
		if err != nil {
			t.Fatal(err)
		}
		v.conn = conn
		_, err = conn.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(`SELECT sum(value) FROM t, generate_series(1, 1e6)`)}}, new(texts))
		if !errors.Is(err, errBug) || !conn.Broken() {
			t.Fatalf("with %#x: %v", with, err)
		}
		p.Put(conn)
		if got := ask(t, p, pages, `SELECT a FROM t`); got != "whole" {
			t.Fatal(got)
		}
	}
}
