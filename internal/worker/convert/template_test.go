package convert_test

import (
	"bytes"
	"io"
	"reflect"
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
	e := newConverter(t)
	for name, c := range map[string]struct {
		schema, module string
		refused        bool
	}{
		"its own content":         {own, "fts5", false},
		"a module that it lacks":  {own, "fts4", true},
		"a row that was deleted":  {external + `INSERT INTO w(w) VALUES ('rebuild'); DELETE FROM notes WHERE id = 2`, "fts5", true},
		"a row that isn't in it":  {partial, "fts5", false},
		"a rowid that was reused": {external + `INSERT INTO w(w) VALUES ('rebuild'); UPDATE notes SET body = 'other' WHERE id = 2`, "fts5", true},
		"an index in step":        {external + `INSERT INTO w(w) VALUES ('rebuild'); DELETE FROM w WHERE rowid = 2; DELETE FROM notes WHERE id = 2`, "fts5", false},
		"a deletion of no entry": {`CREATE VIRTUAL TABLE w USING fts5(a, content=''); BEGIN; INSERT INTO w(rowid, a) VALUES (1, 'hello there'), (2, 'hello');
			INSERT INTO w(w, rowid, a) VALUES ('delete', 3, 'quixotic'); COMMIT`, "fts5", false},
		"tombstones": {`CREATE VIRTUAL TABLE w USING fts5(a, content='', contentless_delete=1); INSERT INTO w(rowid, a) VALUES ` + rows + `DELETE FROM w WHERE rowid = 2`, "fts5", false},
		"a box": {`CREATE VIRTUAL TABLE w USING rtree_i32(id, a, b); INSERT INTO w VALUES (1, 0, 0), (2, 0x6f746963, 0x71756978), (0x717569786f746963, 0, 0);
			DELETE FROM w WHERE id > 1`, "fts5", false},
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

func TestATemplateKeepsWhatItsVirtualTablesFind(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	content := newTenant(t, e, `CREATE TABLE notes(id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'public word'), (2, 'draft word');
		CREATE VIRTUAL TABLE "some %s" USING fts5(body, content=notes, content_rowid=id, prefix=2); INSERT INTO "some %s"(rowid, body) VALUES (1, 'public word');
		CREATE VIRTUAL TABLE bare USING fts5(a, b UNINDEXED, content='', contentless_unindexed=1); INSERT INTO bare(rowid, a, b) VALUES (3, 'word', 'kept');
		CREATE VIRTUAL TABLE boxes USING rtree(id,
			a, b, +note); INSERT INTO boxes VALUES (4, 0.1, 0.7, 'box');
		CREATE VIRTUAL TABLE shapes USING geopoly(note); INSERT INTO shapes(rowid, _shape, note) VALUES (5, geopoly_regular(0, 0, 1, 4), 'shape')`).file(t)
	file, err := fsutil.CreateTemp(t.TempDir(), "template")
	must(t, err)
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	must(t, err)
	size, err := e.Forget(t.Context(), file, int64(len(content)))
	must(t, err)
	found := func(file *io.SectionReader) (rows [][]any) {
		_, err := e.Engine.Edit(t.Context(), file, func(query func(string) ([][]any, error)) (err error) {
			rows, err = query(`SELECT rowid, rank FROM "some %s"('wo*') UNION ALL SELECT rowid, b FROM bare UNION ALL SELECT rowid, rank FROM bare('word OR passing')
				UNION ALL SELECT id, a || b || note FROM boxes UNION ALL SELECT rowid, hex(_shape) || note FROM shapes UNION ALL SELECT 0, * FROM pragma_integrity_check`)
			return err
		})
		must(t, err)
		return rows
	}
	if got, want := found(io.NewSectionReader(file, 0, size)), found(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
