package engine_test

import (
	"bytes"
	"io"
	"testing"

	"paddock/internal/base/fsutil"
	"paddock/internal/worker/pages/sqlitefile"
)

func TestATemplateForgetsDeletedWordsAndLearnsNoOthers(t *testing.T) {
	const (
		rows     = `(1, 'welcome'), (2, 'quixotic');`
		external = `CREATE TABLE notes(id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES ` + rows + `CREATE VIRTUAL TABLE w USING fts5(body, content=notes, content_rowid=id);`
		partial  = `CREATE TABLE w_content(id INTEGER PRIMARY KEY, body); INSERT INTO w_content VALUES (1, 'welcome'), (2, 'QUIXOTIC');
			CREATE VIRTUAL TABLE w USING fts5(body, content = 'w_content', content_rowid=id); INSERT INTO w(rowid, body) VALUES (1, 'welcome')`
		own = `CREATE VIRTUAL TABLE w USING fts5(content); INSERT INTO w(rowid, content) VALUES ` + rows + `DELETE FROM w WHERE rowid = 2`
	)
	e := newEngine(t)
	for name, c := range map[string]struct {
		schema, module string
		refused        bool
	}{
		"its own content":         {own, "fts5", false},
		"a module that it lacks":  {own, "fts4", true},
		"a row that was deleted":  {external + `INSERT INTO w(w) VALUES ('rebuild'); DELETE FROM notes WHERE id = 2`, "fts5", true},
		"a row that isn't in it":  {partial, "fts5", false},
		"only unindexed contents": {`CREATE VIRTUAL TABLE w USING fts5(a, b UNINDEXED, content='', contentless_unindexed=1); INSERT INTO w(rowid, a, b) VALUES (1, 'x', 'y')`, "fts5", false},
	} {
		content := bytes.ReplaceAll(newTenant(t, e, c.schema).file(t), []byte("fts5"), []byte(c.module))
		file, err := fsutil.CreateTemp(t.TempDir(), "template")
		must(t, err)
		_, err = file.WriteAt(content, 0)
		must(t, err)
		size, err := e.Forget(t.Context(), file, int64(len(content)))
		if (err != nil) != c.refused {
			t.Errorf("with %s it gave %v", name, err)
		} else if err == nil {
			content, err = io.ReadAll(sqlitefile.Scrubbed(file, size))
			if err != nil || bytes.Contains(content, []byte("quixotic")) {
				t.Errorf("with %s the index has the word: %v", name, err)
			}
		}
		must(t, file.Close())
	}
}
