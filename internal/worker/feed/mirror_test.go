package feed_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/api"
)

// A mirror is a plain SQLite file to which a feed is applied. It only lists indexes, views and triggers.
type mirror struct {
	t       *testing.T
	conn    *sqlite3.Conn
	objects map[string]api.Change
	inserts []api.Change // wait for the commit, since rows may swap unique values
	cursor  string
	changed map[string]api.Change // this commit's inserts and deletes in the table w, by their key under its collation
}

func newMirror(t *testing.T, after string) *mirror {
	conn := must(sqlite3.Open("file:" + filepath.Join(t.TempDir(), "mirror.db") + "?_pragma=synchronous(off)&_pragma=foreign_keys(off)"))
	t.Cleanup(func() { must(0, conn.Close()) })
	must(0, conn.Exec("BEGIN"))
	return &mirror{t: t, conn: conn, objects: map[string]api.Change{}, cursor: after}
}

func quoted(name string) string { return sqlite3.QuoteIdentifier(name) }

func ask(conn *sqlite3.Conn, sql string, args ...any) (rows []api.Row) {
	s, _, err := conn.Prepare(sql)
	must(0, err)
	for i, arg := range args {
		switch v := arg.(type) {
		case int64:
			must(0, s.BindInt64(i+1, v))
		case float64:
			must(0, s.BindFloat(i+1, v))
		case string:
			must(0, s.BindText(i+1, v))
		case []byte:
			must(0, s.BindBlob(i+1, v))
		}
	}
	for s.Step() {
		values, row := make([]any, s.ColumnCount()), api.Row{}
		must(0, s.Columns(values...))
		for i, v := range values {
			if blob, ok := v.([]byte); ok {
				v = append([]byte{}, blob...)
			}
			row[s.ColumnName(i)] = v
		}
		rows = append(rows, row)
	}
	must(0, s.Close())
	return rows
}

// selectAll reads the columns that the feed has for a table.
func selectAll(table api.Change) string {
	var names []string
	if !strings.Contains(table.SQL, "WITHOUT ROWID") {
		names = append(names, "_rowid_ AS _rowid_")
	}
	for _, name := range table.Columns {
		names = append(names, quoted(name))
	}
	return "SELECT " + strings.Join(names, ", ") + " FROM " + quoted(table.Name) + " NOT INDEXED"
}

func withRowID(row api.Row, id *int64) api.Row {
	if row = maps.Clone(row); id != nil {
		row["_rowid_"] = *id
	}
	return row
}

func (m *mirror) apply(e api.Change) {
	switch e.Type {
	case api.ChangeCreate, api.ChangeAlter, api.ChangeDrop:
		m.changeSchema(e)
	case api.ChangeBegin:
		m.changed = map[string]api.Change{}
	case api.ChangeInsert:
		m.changeOnce(e, e.After)
		m.checkFree(e)
	case api.ChangeDelete:
		m.changeOnce(e, e.Before)
	case api.ChangeUpdate:
		for _, name := range m.objects["table "+e.Table].Key {
			if !reflect.DeepEqual(e.Before[name], e.After[name]) {
				m.t.Fatalf("an update of %s changes its key from %#v to %#v", e.Table, e.Before[name], e.After[name])
			}
		}
	case api.ChangeCommit:
		for _, e := range m.inserts {
			m.insert(e.Table, withRowID(e.After, e.RowID))
		}
		m.inserts = nil
	}
	if e.Before != nil {
		m.remove(e)
	}
	if e.After != nil {
		m.inserts = append(m.inserts, e)
	}
}

// changeOnce fails if one key is both deleted and inserted, which a consumer could apply in the wrong order.
// A key that is spelt anew is another, and must follow the delete of the old spelling.
func (m *mirror) changeOnce(e api.Change, row api.Row) {
	key := strings.ToLower(fmt.Sprint(row["k"], " ", row["j"]))
	earlier, twice := m.changed[key]
	respelt := earlier.Type == api.ChangeDelete && e.Type == api.ChangeInsert
	if row["j"] != nil && twice && (!respelt || earlier.Before["k"] == row["k"]) {
		m.t.Fatalf("the key %s comes twice in one commit", key)
	}
	m.changed[key] = e
}

// checkFree fails if a row comes before the delete of one with its key, since a copy by key would then lose it.
func (m *mirror) checkFree(e api.Change) {
	table := m.objects["table "+e.Table]
	if where, values := matching(table.Key, e.After); values != nil && ask(m.conn, selectAll(table)+where, values...) != nil {
		m.t.Fatalf("the key %v is inserted while %s still has it", values, e.Table)
	}
}

func matching(key []string, row api.Row) (where string, values []any) {
	where = " WHERE 1"
	for _, name := range key {
		where, values = where+" AND "+quoted(name)+" = ?", append(values, row[name])
	}
	return where, values
}

func (m *mirror) changeSchema(e api.Change) {
	old, exists := m.objects[e.Kind+" "+e.Name]
	if exists == (e.Type == api.ChangeCreate) {
		m.t.Fatalf("%+v comes for %+v", e, old)
	}
	var rows []api.Row
	if delete(m.objects, e.Kind+" "+e.Name); old.Columns != nil {
		rows = ask(m.conn, selectAll(old))
		ask(m.conn, "DROP TABLE "+quoted(e.Name))
	}
	if e.Type == api.ChangeDrop {
		maps.DeleteFunc(m.objects, func(_ string, o api.Change) bool { return o.Table == e.Name })
		return
	}
	if m.objects[e.Kind+" "+e.Name] = e; e.Columns != nil {
		ask(m.conn, e.SQL)
	}
	for _, row := range rows {
		maps.Copy(row, e.Added)
		m.insert(e.Name, row)
	}
}

func (m *mirror) insert(table string, row api.Row) {
	var names []string
	var values []any
	for name, value := range row {
		if name != "generated" {
			names, values = append(names, quoted(name)), append(values, value)
		}
	}
	ask(m.conn, fmt.Sprintf("INSERT INTO %s(%s) VALUES (?%s)", quoted(table), strings.Join(names, ","), strings.Repeat(",?", len(names)-1)), values...)
}

func (m *mirror) remove(e api.Change) {
	table, before := m.objects["table "+e.Table], withRowID(e.Before, e.RowID)
	key := table.Key
	if e.RowID != nil {
		key = []string{"_rowid_"}
	}
	where, values := matching(key, before)
	if had := ask(m.conn, selectAll(table)+where, values...); !reflect.DeepEqual(had, []api.Row{before}) || reflect.DeepEqual(e.Before, e.After) {
		m.t.Fatalf("a row of %s was %.300v, but the feed has %.300v and then %.300v", e.Table, fmt.Sprint(had), fmt.Sprint(before), fmt.Sprint(e.After))
	}
	ask(m.conn, "DELETE FROM "+quoted(e.Table)+where, values...)
}

// follow applies all that is new, and compares the result with what plain SQLite reads in the tenant's file.
func (m *mirror) follow(r *rig, file []byte) {
	for behind := true; behind; {
		events, end := r.poll(m.cursor)
		for _, e := range events {
			m.apply(e)
		}
		m.cursor, behind = end.Cursor, end.Behind
	}
	path := filepath.Join(m.t.TempDir(), "tenant.db")
	must(0, os.WriteFile(path, bytes.Clone(file), 0o600))
	defer os.Remove(path)
	tenant := must(sqlite3.Open("file:" + path + "?immutable=1"))
	defer tenant.Close()
	objects := ask(tenant, "SELECT type || ' ' || name AS key, sql FROM sqlite_schema WHERE name NOT LIKE 'sqlite%'")
	for _, o := range objects {
		has := m.objects[o["key"].(string)]
		if has.SQL != o["sql"] || len(objects) != len(m.objects) {
			m.t.Fatalf("the schema is %v, and the mirror's %v", objects, slices.Collect(maps.Keys(m.objects)))
		}
		if has.Kind != "table" || strings.Contains(has.SQL, "VIRTUAL TABLE") {
			continue
		}
		columns := ask(tenant, "SELECT 1 FROM pragma_table_xinfo(?) WHERE hidden != 2", has.Name)
		if want, got := ask(tenant, selectAll(has)), ask(m.conn, selectAll(has)); len(columns) != len(has.Columns) || !reflect.DeepEqual(got, want) {
			m.t.Fatalf("%s has %d rows %.500v\nbut the mirror has %d: %.500v", has.SQL, len(want), fmt.Sprint(want), len(got), fmt.Sprint(got))
		}
	}
}
