package convert

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"paddock/api"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// A target is a database that another build of SQLite may have written: a tenant's, or an upload.
type target interface {
	read(func(*io.SectionReader) error) error
	// change makes one commit, or none if it fails. conn is good after the first statement.
	change(func(run query, conn func() *sqlite.Conn) error) error
	settle(d sqlitefile.Dialect, stamp uint32) error
}

// A repair gives a target the dialect of its writer, and makes its indexes agree with its tables. It changes no stored value,
// and can begin again after any of its commits. See journal/dialects.md.
type repair struct {
	target
	converter Converter
	ctx       context.Context
	header    sqlitefile.Header // at the start
	fragile   sqlite.Fragility
	namesakes bool // the schema has some
	declared  bool // to be Django's
	Unrepaired
}

// Unrepaired names the indexes that were wrong and couldn't be rebuilt.
type Unrepaired struct {
	Dropped []string // see [setAside]
	Left    []string // which hold their tables' rows, or which the application may have made so
}

func headerOf(file io.ReaderAt) (h sqlitefile.Header, err error) {
	_, err = file.ReadAt(h[:], 0)
	return h, err
}

func (v Converter) newRepair(ctx context.Context, p target) (*repair, error) {
	r := &repair{target: p, converter: v, ctx: ctx}
	if err := p.read(func(file *io.SectionReader) (err error) {
		r.header, err = headerOf(file)
		return err
	}); err != nil {
		return nil, err
	}
	r.declared = r.header.Stamp() == core.RecheckedStamp
	if r.header.Stamp() == core.RepairingStamp {
		if err := p.change(dropCopy); err != nil {
			return nil, err
		}
	}
	return r, r.readSchema()
}

func (r *repair) readSchema() error {
	return r.examine(r.header.Dialect(), func(c *check) error {
		schema, err := c.definitions()
		r.fragile, r.namesakes = sqlite.FragilityOf(schema), len(sqlite.Namesakes(schema)) > 0
		return err
	})
}

// examine calls fn with a connection to the content as it would be in a dialect. Nothing that it writes is kept.
func (r *repair) examine(d sqlitefile.Dialect, fn func(*check) error) error {
	return r.read(func(file *io.SectionReader) error {
		header, err := headerOf(file)
		if err != nil {
			return err
		}
		header.Settle(d, core.RecheckedStamp)
		file = io.NewSectionReader(reheaded{file, header}, 0, file.Size())
		conn, err := r.converter.Engine.OpenCopy(r.ctx, file, engine.Limits{ResultBytes: maxCheckedValue, TransactionBytes: math.MaxInt64 / 4})
		if err != nil {
			return err
		}
		defer conn.Close()
		return fn(&check{FileConn: conn, file: file})
	})
}

type reheaded struct {
	io.ReaderAt
	header sqlitefile.Header
}

func (r reheaded) ReadAt(p []byte, off int64) (int, error) {
	n, err := r.ReaderAt.ReadAt(p, off)
	copy(p[:n], r.header[min(off, int64(len(r.header))):])
	return n, err
}

// writers returns the dialect of the content's writer, as far as it is known and matters.
func (r *repair) writers() sqlitefile.Dialect {
	return sqlitefile.Dialect{FloatDigits: r.header.Dialect().FloatDigits, Habits: r.header.Writers() & r.fragile.Habits}
}

// run repairs the content.
func (r *repair) run() error {
	d, err := r.chooseDialect()
	begin := sync.OnceValue(func() error { return r.settle(d, core.RepairingStamp) })
	if err == nil && len(r.fragile.Indexes)+len(r.fragile.Searches) > 0 && r.fragile.Differ(d.Habits, r.header.Dialect().Habits) {
		// SQL goes on, and in another dialect it could make an entry wrong behind the survey's back.
		err = begin()
	}
	if err == nil {
		err = r.rebuildWrong(d, begin)
	}
	for _, search := range r.fragile.Searches {
		if err == nil && d.FloatDigits == api.ShortFloats {
			err = r.repairSearch(d, search, begin)
		}
	}
	if err != nil {
		return err
	}
	return r.settle(d, sqlite.SoundStamp(r.namesakes && !r.declared))
}

const eitherDefaults = sqlitefile.PrintsDefaults | sqlitefile.SpellsDefaults

// chooseDialect has a doubt only about the defaults of content that 0.4.0 wrote last, since that may or may not have added their columns.
// Then indexes tell, or else the cluster's past. Failing that, the defaults read as their author spelled them.
func (r *repair) chooseDialect() (sqlitefile.Dialect, error) {
	d := r.writers()
	if r.header.Settled() {
		return r.header.Dialect(), nil
	} else if d.Habits&eitherDefaults != 0 || r.fragile.Habits&eitherDefaults == 0 {
		d.Habits &^= sqlitefile.SpellsDefaults
		return d, nil
	}
	printed := d
	printed.Habits |= sqlitefile.PrintsDefaults
	notSpelled, err := r.survey(d, tablesOf(r.fragile.Witnesses))
	if err != nil {
		return d, err
	}
	notPrinted, err := r.survey(printed, tablesOf(r.fragile.Witnesses))
	young := r.converter.Young != nil && r.converter.Young()
	if !notPrinted.exceeds(notSpelled) && (young || notSpelled.exceeds(notPrinted)) {
		return printed, err
	}
	return d, err
}

// byTable has indexes by the folded names of their tables.
type byTable map[string][]sqlite.Definition

// exceeds says whether t has a table that other lacks.
func (t byTable) exceeds(other byTable) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t)), func(table string) bool { return other[table] == nil })
}

func tablesOf(indexes []sqlite.Definition) byTable {
	tables := byTable{}
	for _, index := range indexes {
		tables[core.Fold(index.Table)] = append(tables[core.Fold(index.Table)], index)
	}
	return tables
}

// survey returns the [check.suspects] of the tables that have any.
func (r *repair) survey(d sqlitefile.Dialect, tables byTable) (_ byTable, err error) {
	found := byTable{}
	for left := slices.Sorted(maps.Keys(tables)); len(left) > 0 && err == nil; {
		err = r.examine(d, func(c *check) error {
			for ; len(left) > 0 && !c.Conn().Broken(); left = left[1:] {
				if suspects, err := c.suspects(tables[left[0]]); err != nil {
					return err
				} else if len(suspects) > 0 {
					found[left[0]] = suspects
				}
			}
			return nil
		})
	}
	return found, err
}

// rebuildWrong rebuilds each index that is wrong in a dialect, once, and in a commit of its own. If there is one, it first calls begin.
func (r *repair) rebuildWrong(d sqlitefile.Dialect, begin func() error) error {
	wrong, err := r.survey(d, tablesOf(r.fragile.Indexes))
	if err == nil && len(wrong) > 0 {
		err = begin()
	}
	for _, table := range slices.Sorted(maps.Keys(wrong)) {
		if err == nil {
			err = r.repairTable(d, table, wrong[table])
		}
	}
	return err
}

func (r *repair) repairTable(d sqlitefile.Dialect, table string, suspects []sqlite.Definition) error {
	for tried := map[string]bool{}; ; {
		i := slices.IndexFunc(suspects, func(index sqlite.Definition) bool { return !tried[index.Name] })
		if i < 0 {
			return nil
		}
		tried[suspects[i].Name] = true
		dropped, err := r.rebuild(suspects[i])
		if err == nil && dropped {
			clear(tried) // another key may have its name now
			err = r.readSchema()
		}
		left := tablesOf(r.fragile.Indexes)[table]
		if err != nil || len(left) == 0 {
			return err
		}
		wrong, err := r.survey(d, byTable{table: left})
		if suspects = wrong[table]; err != nil {
			return err
		}
	}
}

// rebuild fills an index anew, or else sets it aside if it can.
func (r *repair) rebuild(index sqlite.Definition) (dropped bool, _ error) {
	search := core.IsVirtual(index.Kind, index.SQL)
	err := r.change(func(run query, _ func() *sqlite.Conn) error {
		if search {
			return rebuildSearch(run, index)
		}
		if index.Kind == "table" {
			key, err := run("SELECT name FROM pragma_index_list(%s, 'main') WHERE origin = 'pk'", sqltext.QuoteText(index.Table))
			if len(key) == 0 {
				return err
			}
			index.Name, index.SQL = fmt.Sprint(key[0][0]), ""
		}
		_, err := run("REINDEX main.%s", sqltext.QuoteName(index.Name))
		return err
	})
	key, large := index.Kind == "table" && !search, fitsInPieces(err)
	if large && search {
		err = r.refillSearch(index)
	} else if large && key {
		err = r.refillKey(index, true, takingRows(index.Table, ""))
	}
	failure, _ := errors.AsType[*sqlcall.Error](err)
	switch code := codeOf(err); {
	case !slices.Contains([]string{"SQLITE_CONSTRAINT", "SQLITE_ERROR", "SQLITE_CORRUPT", "SQLITE_TOOBIG", "SQLITE_NOMEM", tooLarge}, code), large && search:
		return false, err
	case search, code == "SQLITE_CORRUPT", key && code != "SQLITE_CONSTRAINT":
		r.Left = append(r.Left, index.Name)
		return false, nil
	}
	return true, r.drop(index, failure.Message)
}

const tooLarge = "TRANSACTION_TOO_LARGE"

// codeOf returns that of a statement's own failure, or "".
func codeOf(err error) string {
	if failure, own := errors.AsType[*sqlcall.Error](err); own {
		return failure.Code
	}
	return ""
}

func (r *repair) drop(index sqlite.Definition, why string) error {
	r.Dropped = append(r.Dropped, index.Name)
	copied := false
	drop := func(run query, conn func() *sqlite.Conn) error { return setAside(run, conn, index, why, copied) }
	err := r.change(drop)
	if copied = codeOf(err) == tooLarge && index.Kind == "table"; copied {
		return r.refillKey(index, false, drop)
	}
	return err
}

// readWholeSchema has SQLite do so, which it must before the schema is edited.
func readWholeSchema(run query, table string) error {
	return runAll(run, "PRAGMA main.table_list(%s)", sqltext.QuoteName(table))
}

// setAside drops an index that can't be rebuilt. So that no row gets in which it would have kept out, and its loss isn't overlooked,
// triggers refuse the table's inserts and updates, and say what to do. Reads and deletions go on.
func setAside(run query, conn func() *sqlite.Conn, index sqlite.Definition, why string, copied bool) (err error) {
	if index.SQL != "" {
		_, err = run("DROP INDEX main.%s", sqltext.QuoteName(index.Name))
	} else if err = readWholeSchema(run, index.Table); err == nil {
		index, err = conn().DropKey(index.Table, index.Name, copied)
	}
	trigger := func(event string) string { return sqltext.QuoteName(sqlite.StandIn(event, index.Name)) }
	advice := fmt.Sprintf("the index %s could not be rebuilt for this release of Paddock (%s). In one transaction, run DROP TRIGGER %s; DROP TRIGGER %s; "+
		"then correct the rows, and run %s", index.Name, why, trigger("insert"), trigger("update"), index.SQL)
	for _, event := range []string{"insert", "update"} {
		if err == nil {
			_, err = run("CREATE TRIGGER IF NOT EXISTS main.%s BEFORE %s ON %s BEGIN SELECT RAISE(ABORT, %s); END", trigger(event), event, sqltext.QuoteName(index.Table), sqltext.QuoteText(advice))
		}
	}
	return err
}
