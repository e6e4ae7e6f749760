package engine_test

import (
	"bytes"
	"testing"
)

func TestARowThatBreaksACheckIsNoDamage(t *testing.T) {
	e := newEngine(t)
	file := newTenant(t, e, `CREATE TABLE t(n CHECK (n >= 0), note); CREATE INDEX notes ON t(note);
		PRAGMA ignore_check_constraints = ON; INSERT INTO t VALUES (-1, 'indexed')`).file(t)
	must(t, e.Check(t.Context(), bytes.NewReader(file), int64(len(file))))
	file[bytes.LastIndex(file, []byte("indexed"))]++
	if e.Check(t.Context(), bytes.NewReader(file), int64(len(file))) == nil {
		t.Error("an index that differs from its table passed")
	}
}
