// Package rows derives the rows that a commit changed from its pages, so that commits pay nothing for a feed.
//
// For each table with a changed page it goes through the b-tree before and after, side by side and in order of key, and
// passes over the subtrees that the two share. Equal rows cancel, so rebalancing and VACUUM show nothing.
// It holds two rows at a time, however large the commit. journal/change-feed.md has the reasons.
package rows

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"paddock/api"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
)

// An Event is one change of a row or of the schema. It lasts for the call that it is passed to.
type Event struct {
	Type          api.ChangeType
	Object        *Object
	RowID         int64
	Before, After []any // a value for each of the table's columns, as it is after the commit
	Added         int   // how many columns an altered table has gained
}

// A Meter is told of a diff's work, and may pause or end it.
type Meter interface {
	Read() error            // comes before each page
	Hold(bytes int64) error // comes before a long row is put together, or SQLite reads the schema
	Keep(bytes int64) error // says how much the differ needs from now on, and that it has let go of what it held
}

// A Differ follows one tenant from commit to commit. It is of no use after an error.
type Differ struct {
	describer *Describer
	schema    *schema // nil until the first diff
	pageMap   pageMap

	old, next     file
	was, is       cursor
	before, after row
	keys          keySet // of the table that is being compared
	event         Event
	comparesKeys  bool
}

// ComparesKeys says whether a table has a key that is not its rowid. That is known by the first event of a diff.
func (d *Differ) ComparesKeys() bool { return d.comparesKeys }

// A row has room for one side of a comparison.
type row struct {
	stored, values []any
	ready          bool // it is that of the cursor's cell
}

// NewDiffer returns a differ that may begin at any commit.
func NewDiffer(describer *Describer) *Differ { return &Differ{describer: describer} }

// Bytes returns about how much memory the differ keeps between diffs.
func (d *Differ) Bytes() int64 {
	size := int64(PageBytes*max(cap(d.pageMap.places), int(d.old.count), int(d.next.count)) + 8*d.next.PageSize)
	if d.schema != nil {
		size += d.schema.bytes
	}
	return size
}

// Diff emits what turns before into after: drops, new and altered tables, each table's rows, and then other new objects.
// changed lists the pages of [pages.PageSize] bytes that may differ. before is the last call's after. In the first call it may be nil, for no content.
func (d *Differ) Diff(ctx context.Context, before, after Content, changed []uint32, meter Meter, emit func(*Event) error) error {
	if err := errors.Join(d.old.use(ctx, before, meter), d.next.use(ctx, after, meter)); err != nil {
		return err
	}
	if err := meter.Keep(d.Bytes()); err != nil {
		return err
	}
	d.pageMap.fit(max(d.old.count, d.next.count))
	defer d.forget()
	if err := d.learn(); err != nil {
		return err
	}
	was := d.schema
	if err := d.locate(changed); err != nil {
		return err
	}
	if d.old.SchemaCookie != d.next.SchemaCookie || d.old.PageSize != d.next.PageSize {
		is, err := d.describer.readSchema(&d.next, was, d.Bytes())
		if err != nil {
			return err
		}
		d.schema = is
	}
	touched, err := d.chart(was)
	d.comparesKeys = slices.ContainsFunc(d.schema.tables, func(t *Object) bool { return t.Key != nil && t.alias < 0 })
	if err == nil {
		err = d.schema.announceTables(was, emit)
	}
	for i := 0; i < len(touched) && err == nil; i++ {
		err = d.compare(was.rootOf(touched[i].tree), touched[i], meter, emit)
	}
	if err != nil {
		return err
	}
	return d.schema.announceOthers(was, emit)
}

// forget lets go of all that belongs to one diff.
func (d *Differ) forget() {
	d.pageMap.unmark()
	d.keys = nil
	for _, values := range [][]any{d.before.stored, d.before.values, d.after.stored, d.after.values} {
		clear(values[:cap(values)])
	}
}

func (d *Differ) learn() (err error) {
	if d.schema != nil {
		return nil
	}
	d.schema, err = d.describer.readSchema(&d.old, new(schema), d.Bytes())
	for i := 0; err == nil && i < len(d.schema.tables); i++ {
		err = d.pageMap.assign(&d.old, d.schema.tables[i].root, d.schema.tables[i].tree)
	}
	return err
}

// locate marks where in the old trees the changes lie.
func (d *Differ) locate(changed []uint32) error {
	if d.old.PageSize != d.next.PageSize || d.old.count == 0 {
		clear(d.pageMap.places) // so nothing is shared
		d.pageMap.chained = d.old.count == 0
		return nil
	}
	size := int64(d.old.PageSize)
	numbers := make([]uint32, 0, len(changed))
	for _, block := range changed {
		start := int64(block) * pages.PageSize
		for n := start / size; n*size < start+pages.PageSize && n < int64(min(d.old.count, d.next.count)); n++ {
			numbers = append(numbers, uint32(n+1))
		}
	}
	return d.pageMap.soilAll(&d.old, &d.next, slices.Compact(numbers), d.schema.tables)
}

// chart brings the page map up to the new content, and returns the tables whose rows may have changed.
// A page may have gone from any tree to any other, so each step is taken for all before the next.
func (d *Differ) chart(was *schema) (touched []*Object, err error) {
	differs := func(t *Object, other *schema) bool {
		return other.rootOf(t.tree) != t.root || !d.pageMap.isClean(t.root)
	}
	for _, t := range d.schema.tables {
		if err == nil && differs(t, was) {
			touched, err = append(touched, t), d.pageMap.share(&d.next, t.root, t.tree)
		}
	}
	for _, t := range was.tables {
		if err == nil && differs(t, d.schema) {
			err = d.pageMap.assign(&d.old, t.root, 0)
		}
	}
	for i := 0; i < len(touched) && err == nil; i++ {
		err = d.pageMap.assign(&d.next, touched[i].root, touched[i].tree)
	}
	return touched, err
}

// compare emits the changes of a table's rows. A key is always deleted before it is inserted again.
func (d *Differ) compare(oldRoot uint32, t *Object, meter Meter, emit func(*Event) error) (err error) {
	if oldRoot == 0 {
		return d.walk(oldRoot, t, emit)
	}
	if d.keys, err = d.collectKeys(t, meter); err != nil {
		return err
	}
	if !t.keyedApart() {
		return d.walk(oldRoot, t, emit)
	}
	pass := func(deletes bool) error {
		return d.walk(oldRoot, t, func(e *Event) error {
			if (e.Type == api.ChangeDelete) != deletes {
				return nil
			}
			return emit(e)
		})
	}
	if err := pass(true); err != nil {
		return err
	}
	return pass(false)
}

// walk goes through both trees in their own order.
func (d *Differ) walk(oldRoot uint32, t *Object, emit func(*Event) error) (err error) {
	d.before.ready, d.after.ready = false, false
	skips := d.pageMap.isShared
	err = errors.Join(d.was.start(&d.old, oldRoot, t.HasRowID(), skips), d.is.start(&d.next, t.root, t.HasRowID(), skips))
	for err == nil && (d.was.page != 0 || d.is.page != 0) {
		order := 0
		if !d.sameCell() {
			order, err = d.compareRows(t, emit)
		} else if d.is.Overflow != 0 {
			d.pageMap.link(d.is.Overflow, d.is.page)
		}
		if err == nil && order <= 0 {
			d.before.ready, err = false, d.was.advance()
		}
		if err == nil && order >= 0 {
			d.after.ready, err = false, d.is.advance()
		}
	}
	return err
}

// sameCell says whether both cursors are on one row, unchanged. It reads no chain.
func (d *Differ) sameCell() bool {
	a, b := &d.was, &d.is
	return a.page != 0 && b.page != 0 && a.RowID == b.RowID && a.Size == b.Size && a.Overflow == b.Overflow &&
		bytes.Equal(a.Local, b.Local) && d.pageMap.isClean(a.Overflow)
}

// compareRows emits the change, if any, of the row that comes first. It returns -1 if only the old tree has that, and 1 if only the new.
func (d *Differ) compareRows(t *Object, emit func(*Event) error) (order int, err error) {
	switch {
	case d.is.page == 0:
		order = -1
	case d.was.page == 0:
		order = 1
	default:
		order = cmp.Compare(d.was.RowID, d.is.RowID) // 0 if there are no rowids
	}
	if order <= 0 {
		err = d.before.read(&d.was, t.layout, nil)
	}
	if order >= 0 && err == nil {
		err = d.after.read(&d.is, t.layout, d.pageMap.link)
	}
	if err != nil {
		return 0, err
	}
	if order == 0 {
		order = d.orderRows(t.layout)
	}
	return order, d.report(t, order, emit)
}

// report emits what has become of the rows that were read, which are in that order.
func (d *Differ) report(t *Object, order int, emit func(*Event) error) error {
	switch {
	case order < 0:
		d.event = Event{Type: api.ChangeDelete, Object: t, RowID: d.was.RowID, Before: d.before.values}
	case order > 0:
		d.event = Event{Type: api.ChangeInsert, Object: t, RowID: d.is.RowID, After: d.after.values}
	case slices.EqualFunc(d.before.values, d.after.values, identical):
		return nil
	case t.sameKey(d.before.values, d.after.values):
		d.event = Event{Type: api.ChangeUpdate, Object: t, RowID: d.is.RowID, Before: d.before.values, After: d.after.values}
	default:
		if err := d.report(t, -1, emit); err != nil {
			return err
		}
		return d.report(t, 1, emit)
	}
	return emit(&d.event)
}

func (r *row) read(c *cursor, l *layout, link func(n, parent uint32)) error {
	if r.ready {
		return nil
	}
	record, err := c.record(link)
	if err != nil {
		return err
	}
	if r.stored, err = sqlitefile.AppendValues(r.stored[:0], record, len(l.stored)); err != nil || len(r.stored) < len(l.order) {
		return damagedAt(c.page)
	}
	r.values, r.ready = l.appendValues(r.values[:0], c.RowID, r.stored), true
	return nil
}
