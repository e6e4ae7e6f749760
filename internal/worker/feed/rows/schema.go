package rows

import (
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/pages/sqlitefile"
)

// An Object is a table, an index, a view or a trigger. SQLite's own are left out.
type Object struct {
	Kind, Name, Table, SQL string

	*layout        // nil unless it is a table with rows of its own, which a virtual one isn't
	root    uint32 // likewise
	tree    uint32 // stays the same for as long as its rows can be compared
	fresh   bool   // the schema before had no such object, or one that it replaces
}

// HasRows says whether the object has columns, and the feed its rows.
func (o *Object) HasRows() bool { return o.layout != nil }

// A schema never changes once it has been read.
type schema struct {
	objects, tables []*Object // in the order of their creation
	byName          map[[2]string]*Object
	roots           map[uint32]uint32 // by tree
	lastTree        uint32
	bytes           int64 // about how much memory it takes
}

// These are about what an object and a column take beside their text.
const objectBytes, columnBytes = 256, 80

func (s *schema) find(kind, name string) *Object {
	return s.byName[[2]string{kind, sqltext.Fold(name)}]
}

// rootOf returns 0 if the schema has no such tree.
func (s *schema) rootOf(tree uint32) uint32 { return s.roots[tree] }

// readSchema returns a file's, as the successor of another. The differ keeps so many bytes beside it.
func (d *Describer) readSchema(f *file, was *schema, kept int64) (*schema, error) {
	s := &schema{byName: map[[2]string]*Object{}, roots: map[uint32]uint32{}, lastTree: was.lastTree}
	var c cursor
	err := c.start(f, min(f.count, 1), true, nil)
	for ; err == nil && c.page != 0; err = c.advance() {
		if err := s.add(&c); err != nil {
			return nil, err
		}
		if err := f.meter.Keep(kept + s.bytes); err != nil {
			return nil, err
		}
	}
	if err == nil {
		err = d.describe(f, s)
	}
	if err != nil {
		return nil, err
	}
	for _, t := range s.tables {
		for _, c := range t.Columns {
			s.bytes += int64(columnBytes + len(c.Name) + len(c.JSON) + len(text(c.Default)))
		}
	}
	s.succeed(was)
	return s, f.meter.Keep(kept + s.bytes)
}

func (s *schema) add(c *cursor) error {
	record, err := c.record(nil)
	if err != nil {
		return err
	}
	v, err := sqlitefile.AppendValues(nil, record, 5)
	if err != nil || len(v) < 5 || uint64(number(v[3])) > uint64(c.file.count) {
		return damagedAt(c.page)
	}
	o := &Object{Kind: text(v[0]), Name: text(v[1]), Table: text(v[2]), SQL: text(v[4])}
	if strings.HasPrefix(o.Name, "sqlite_") {
		return nil
	}
	s.bytes += int64(objectBytes + 2*len(o.Name) + len(o.Table) + len(o.SQL))
	if o.Kind == "table" && number(v[3]) != 0 {
		o.root, s.tables = uint32(number(v[3])), append(s.tables, o)
	}
	s.objects, s.byName[[2]string{o.Kind, sqltext.Fold(o.Name)}] = append(s.objects, o), o
	return nil
}

// succeed works out which objects go on from the schema before. A table does if it has at most gained columns.
// Any other change replaces it, along with its indexes and triggers, since its old rows would mean something else.
func (s *schema) succeed(was *schema) {
	for _, t := range s.tables {
		if old := was.find(t.Kind, t.Name); old != nil && old.Name == t.Name && old.HasRows() && t.extends(old.layout) {
			t.tree = old.tree
		} else {
			s.lastTree++
			t.tree, t.fresh = s.lastTree, true
		}
		s.roots[t.tree] = t.root
	}
	for _, o := range s.objects {
		if old, table := was.find(o.Kind, o.Name), s.find("table", o.Table); !o.HasRows() {
			o.fresh = old == nil || old.SQL != o.SQL || table != nil && table.fresh
		}
	}
	for _, o := range s.objects {
		if view := s.find("view", o.Table); view != nil && view.fresh {
			o.fresh = true
		}
	}
}

// announceTables emits the changes of schema that come before a commit's rows.
func (s *schema) announceTables(was *schema, emit func(*Event) error) (err error) {
	if s == was {
		return nil
	}
	for _, kind := range []string{"trigger", "index", "view", "table"} {
		for _, old := range slices.Backward(was.objects) {
			if o := s.find(old.Kind, old.Name); err == nil && old.Kind == kind && (o == nil || o.fresh) {
				err = emit(&Event{Type: api.ChangeDrop, Object: old})
			}
		}
	}
	for _, t := range s.tables {
		switch old := was.find(t.Kind, t.Name); {
		case err != nil:
		case t.fresh:
			err = emit(&Event{Type: api.ChangeCreate, Object: t})
		case t.SQL != old.SQL:
			err = emit(&Event{Type: api.ChangeAlter, Object: t, Added: len(t.Columns) - len(old.Columns)})
		}
	}
	return err
}

// announceOthers emits those that come after them.
func (s *schema) announceOthers(was *schema, emit func(*Event) error) (err error) {
	if s == was {
		return nil
	}
	for _, o := range s.objects {
		if err == nil && o.fresh && !o.HasRows() {
			err = emit(&Event{Type: api.ChangeCreate, Object: o})
		}
	}
	return err
}

func text(v any) string  { s, _ := v.(string); return s }
func number(v any) int64 { n, _ := v.(int64); return n }
