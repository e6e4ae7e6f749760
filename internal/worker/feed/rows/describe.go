package rows

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"paddock/internal/base/hint"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/sqlitefile"
)

// The layouts of so many tables are remembered, if their SQL has no more bytes than this.
const knownLayouts, knownSQL = 2048, 8 << 10

// A schema that SQLite has parsed takes about as much memory as a row of so many times its size.
const parsedTimes = 4

// A Describer asks SQLite how tables are laid out, so that no column's SQL is parsed here. Tenants mostly have the same
// tables, so it seldom has to. It is safe for concurrent use.
type Describer struct {
	engine *engine.Engine
	known  *hint.Cache[origin, *layout]
}

// An origin is all that a layout depends on.
type origin struct {
	reading
	sql [sha256.Size]byte
}

// A reading is what a file's header adds to the meaning of its tables' SQL.
type reading struct {
	format  byte // of the schema. Below 4, SQLite ignores the DESC of a key
	dialect sqlitefile.Dialect
}

func (f *file) originOf(t *Object) origin { return origin{f.reading, sha256.Sum256([]byte(t.SQL))} }

// NewDescriber returns a describer that knows no table yet.
func NewDescriber(e *engine.Engine) *Describer {
	return &Describer{e, hint.New[origin, *layout](knownLayouts)}
}

type query = func(sql string) ([][]any, error)

// describe gives each of a file's tables its layout.
func (d *Describer) describe(f *file, s *schema) error {
	var unknown []*Object
	for _, t := range s.tables {
		if t.layout, _ = d.known.Get(f.originOf(t)); t.layout == nil {
			unknown = append(unknown, t)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	if err := f.meter.Hold(parsedTimes * s.bytes); err != nil {
		return err
	}
	var defaults []declared
	_, err := d.engine.Edit(f.ctx, f.whole(), func(ask query) (err error) {
		for i := 0; i < len(unknown) && err == nil; i++ {
			unknown[i].layout, err = readLayout(ask, unknown[i], &defaults)
		}
		return err
	})
	for some := range slices.Chunk(defaults, 64) {
		if err == nil {
			err = d.evaluate(f, some)
		}
	}
	for _, t := range unknown {
		if err == nil && len(t.SQL) <= knownSQL {
			d.known.Put(f.originOf(t), t.layout)
		}
	}
	return err
}

// declared is a column's default, as SQL.
type declared struct {
	column               *Column
	affinity, mark, expr string
}

func readLayout(ask query, t *Object, defaults *[]declared) (*layout, error) {
	table, strict, marks := t.Name, isStrict([]byte(t.SQL)), sqlite.DefaultMarks(t.SQL)
	columns, err1 := ask("PRAGMA table_xinfo(" + sqltext.QuoteText(table) + ")")
	clustered, err2 := ask("PRAGMA index_xinfo(" + sqltext.QuoteText(table) + ")") // which is empty if it has rowids
	indexes, err3 := ask("PRAGMA index_list(" + sqltext.QuoteText(table) + ")")
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, fmt.Errorf("describe the table %q: %w", table, err)
	}
	if len(columns) == 0 {
		return nil, fmt.Errorf("%w: SQLite doesn't know the table %q", sqlitefile.ErrDamaged, table)
	}
	const virtual = 2
	l := &layout{alias: -1, Columns: make([]Column, 0, len(columns))}
	places, key := map[int64]int{}, map[int64]int{}
	for _, c := range columns { // cid, name, type, notnull, dflt_value, pk, hidden
		if number(c[6]) == virtual {
			continue
		}
		at, kind := len(l.Columns), sqlite.Affinity(text(c[2]), strict)
		name, _ := json.Marshal(text(c[1]))
		l.Columns = append(l.Columns, Column{Name: text(c[1]), JSON: string(name), real: kind == "REAL"})
		if places[number(c[0])] = at; len(clustered) == 0 {
			l.stored = append(l.stored, at)
		}
		if c[4] != nil {
			*defaults = append(*defaults, declared{&l.Columns[at], kind, marks[text(c[1])], text(c[4])})
		}
		if number(c[5]) > 0 {
			key[number(c[5])] = at
		}
	}
	for _, place := range slices.Sorted(maps.Keys(key)) {
		l.Key, l.key = append(l.Key, l.Columns[key[place]].Name), append(l.key, key[place])
	}
	for _, c := range clustered { // seqno, cid, name, desc, coll, key
		if l.stored = append(l.stored, places[number(c[1])]); number(c[5]) != 0 {
			l.order = append(l.order, keyPart{places[number(c[1])], sqltext.Fold(text(c[4])), number(c[3]) != 0})
		}
	}
	if len(key) == 1 && !slices.ContainsFunc(indexes, func(index []any) bool { return index[3] == "pk" }) {
		l.alias = key[1]
	}
	return l, nil
}

// isStrict looks at the options that follow a table's definition. PRAGMA table_list would tell, but it compiles every view.
func isStrict(sql []byte) (strict bool) {
	for len(sql) > 0 {
		n, _ := sqltext.Piece(sql)
		strict = strict && sql[0] != ')' || bytes.EqualFold(sql[:n], []byte("strict"))
		sql = sql[n:]
	}
	return strict
}

// evaluate adds each column to a table with one row, and reads that. A default that SQLite refuses there isn't constant, so no row lacks its column.
func (d *Describer) evaluate(f *file, defaults []declared) error {
	empty := bytes.NewReader(sqlitefile.EmptyIn(f.reading.dialect))
	_, err := d.engine.Edit(f.ctx, io.NewSectionReader(empty, 0, empty.Size()), func(ask query) error {
		_, err := ask("CREATE TABLE t AS SELECT 1")
		for i := 0; i < len(defaults) && err == nil; i++ {
			defaults[i].column.Default, err = defaults[i].evaluate(ask, fmt.Sprint("c", i))
		}
		return err
	})
	return err
}

func (d declared) evaluate(ask query, name string) (any, error) {
	for _, expr := range []string{"(" + d.expr + "\n)", d.expr} { // a bare word is text only without the brackets
		_, err := ask("ALTER TABLE t ADD " + name + " " + d.affinity + " DEFAULT " + d.mark + expr)
		if refusal, ok := errors.AsType[*sqlcall.Error](err); ok && (refusal.Code == "SQLITE_ERROR" || refusal.Code == "SQL_PARSE_ERROR") {
			continue
		} else if err != nil {
			return nil, err
		}
		rows, err := ask("SELECT " + name + " FROM t")
		if err != nil {
			return nil, err
		}
		return rows[0][0], nil
	}
	return nil, nil
}
