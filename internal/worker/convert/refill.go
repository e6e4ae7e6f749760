package convert

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// An FTS5 table and a table WITHOUT ROWID hold their rows, so neither can be set aside. If one is too large to rebuild in
// a commit, a copy is filled over several, and takes its place in the last. So no export has half an index.
// No SQL of the tenant's uses the table between those commits, and a repair that is cut short starts over.

// fitsInPieces says whether smaller commits may succeed where one has failed.
func fitsInPieces(err error) bool { return codeOf(err) == tooLarge || errors.Is(err, pages.ErrFull) }

// inPieces inserts each range of a table's rows in turn, in commits that are as large as may be.
func (r *repair) inPieces(insert, from string) error {
	var rows int64
	err := r.change(func(run query, _ func() *sqlite.Conn) error {
		count, err := run("SELECT count(1) FROM %s", from) // count(*) would go by the smallest index, which may be wrong too
		if err == nil {
			rows, _ = count[0][0].(int64)
		}
		return err
	})
	for done, size := int64(0), rows/2+1; done < rows && err == nil; {
		err = r.change(func(run query, _ func() *sqlite.Conn) error {
			_, err := run("%s FROM %s LIMIT %d OFFSET %d", insert, from, size, done)
			return err
		})
		if fitsInPieces(err) && size > 1 {
			size, err = size/2, nil
		} else {
			done += size
		}
	}
	return err
}

var copiedRows = "main." + sqltext.QuoteName(sqlite.CopiedRows)

func dropCopy(run query, _ func() *sqlite.Conn) error {
	return runAll(run, "DROP TABLE IF EXISTS %s", copiedRows)
}

// refill has create make the copy and return an INSERT up to its FROM. It then fills the copy, and has finish use it up.
func (r *repair) refill(from string, create func(query) (string, error), finish func(query, func() *sqlite.Conn) error) error {
	var insert string
	err := r.change(func(run query, _ func() *sqlite.Conn) (err error) {
		insert, err = create(run)
		return err
	})
	if err == nil {
		err = r.inPieces(insert, from)
	}
	if err == nil {
		err = r.change(finish)
	}
	if codeOf(err) != "" {
		return cmp.Or(r.change(dropCopy), err)
	}
	return err
}

// takingRows returns the end of a refill, by [sqlite.Conn.TakeRows].
func takingRows(table string, suffixes ...string) func(query, func() *sqlite.Conn) error {
	return func(run query, conn func() *sqlite.Conn) error {
		if err := readWholeSchema(run, table); err != nil {
			return err
		}
		return conn().TakeRows(table, suffixes...)
	}
}

// refillSearch indexes an FTS5 table's own content anew.
func (r *repair) refillSearch(search sqlite.Definition) error {
	return r.refill("main."+sqltext.QuoteName(search.Name+"_content"), func(run query) (string, error) {
		columns, count, err := columnsOf(run, sqltext.QuoteName(search.Name))
		if err == nil {
			_, err = run("CREATE VIRTUAL TABLE %s USING fts5(content = '', %s", copiedRows, alter.Arguments(search.SQL))
		}
		stored := make([]string, count)
		for i := range stored {
			stored[i] = fmt.Sprint("c", i)
		}
		return fmt.Sprintf("INSERT INTO %s(rowid, %s) SELECT id, %s", copiedRows, columns, strings.Join(stored, ", ")), err
	}, takingRows(search.Name, "_data", "_idx", "_docsize"))
}

// refillKey copies a table WITHOUT ROWID. The copy is sorted by the key, or else has rowids.
func (r *repair) refillKey(key sqlite.Definition, sorted bool, finish func(query, func() *sqlite.Conn) error) error {
	return r.refill("main."+sqltext.QuoteName(key.Table)+" INDEXED BY "+sqltext.QuoteName(key.Name), func(run query) (string, error) {
		list, of := "SELECT name, 0 FROM pragma_table_xinfo(%s, 'main') WHERE hidden <> 2", key.Table
		if sorted {
			list, of = `SELECT name, key, coll, iif("desc", 'DESC', '') FROM pragma_index_xinfo(%s, 'main')`, key.Name
		}
		fields, err := run(list, sqltext.QuoteText(of))
		var columns, values, terms []string
		for i, field := range fields {
			columns, values = append(columns, fmt.Sprint("c", i)), append(values, "+"+sqltext.QuoteName(fmt.Sprint(field[0])))
			if field[1] != int64(0) {
				terms = append(terms, fmt.Sprintf("c%d COLLATE %s %s", i, sqltext.QuoteName(fmt.Sprint(field[2])), field[3]))
			}
		}
		end := ")"
		if sorted {
			end = ", PRIMARY KEY (" + strings.Join(terms, ", ") + ")) WITHOUT ROWID"
		}
		if err == nil {
			_, err = run("CREATE TABLE %s(%s%s", copiedRows, strings.Join(columns, ", "), end)
		}
		return "INSERT INTO " + copiedRows + " SELECT " + strings.Join(values, ", "), err
	}, finish)
}
