package engine_test

import (
	"bytes"
	"strings"
	"testing"
)

func TestCheckNamesWhatNeedsTheApplicationsOwnCode(t *testing.T) {
	e := newEngine(t)
	for builtIn, schema := range map[string]string{
		"nocase": "CREATE TABLE t(a); CREATE INDEX by_a ON t(a COLLATE nocase); INSERT INTO t VALUES ('x')",
		"length": "CREATE TABLE t(a); CREATE INDEX by_a ON t(length(a)); INSERT INTO t VALUES ('x')",
	} {
		file := bytes.ReplaceAll(newTenant(t, e, schema).file(t), []byte(builtIn), []byte("theirs"))
		for _, size := range []int64{int64(len(file)), 1 << 30} { // SQLite goes by the size in the header
			err := e.Check(t.Context(), bytes.NewReader(file), size)
			if err == nil || !strings.Contains(err.Error(), `used by the index "by_a", and`) {
				t.Errorf("in place of %s, with %d bytes: %v", builtIn, size, err)
			}
		}
	}
}
