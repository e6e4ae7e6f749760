package engine_test

import (
	"bytes"
	"io"
	"testing"

	"paddock/internal/worker/engine/sqlite/core"
)

// Backups store edited files, and a stamp would hide their stale indexes.
func TestAnEditKeepsTheFilesStamp(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	content := newTenant(t, e, `CREATE TABLE t(n)`).file(t)
	copy(content[core.StampAt:], "else")
	file := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	edits, err := e.Edit(t.Context(), file, func(query func(string) ([][]any, error)) error {
		_, err := query(`INSERT INTO t VALUES ('edited')`)
		return err
	})
	must(t, err)
	edited, err := io.ReadAll(edits.Over(file))
	must(t, err)
	equal(t, bytes.Contains(edited, []byte("edited")), true)
	equal(t, string(edited[core.StampAt:][:4]), "else")
}
