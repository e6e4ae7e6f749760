package engine

import (
	"fmt"
	"strings"

	"paddock/internal/worker/engine/sqlite"
)

// An FTS5 table and a table WITHOUT ROWID hold their rows, so neither can be set aside. If one is too large to rebuild in
// a commit, it is filled over several. No SQL of the tenant's runs between those, and a mend that is cut short starts over.

// inPieces calls add for each range of a table's rows in turn, in commits that are as large as may be.
func (m *mend) inPieces(from string, add func(run query, conn func() *sqlite.Conn, p sqlite.Piece) error) error {
	var rows int64
	err := m.change(func(run query, _ func() *sqlite.Conn) error {
		count, err := run("SELECT count(1) FROM %s", from) // count(*) would go by the smallest index, which may be wrong too
		if err == nil {
			rows, _ = count[0][0].(int64)
		}
		return err
	})
	for done, size := int64(0), rows/2+1; done < rows && err == nil; {
		err = m.change(func(run query, conn func() *sqlite.Conn) error {
			return add(run, conn, sqlite.Piece{Offset: done, Limit: size})
		})
		if codeOf(err) == tooLarge && size > 1 {
			size, err = size/2, nil
		} else {
			done += size
		}
	}
	return err
}

// refillSearch empties the index of an FTS5 table with content of its own, and indexes that again.
func (m *mend) refillSearch(search sqlite.Definition) error {
	return m.inPieces("main."+quoteName(search.Name+"_content"), func(run query, conn func() *sqlite.Conn, p sqlite.Piece) error {
		if err := readWholeSchema(run, search.Name); err != nil {
			return err
		}
		return conn().RefillSearch(search, p)
	})
}

// refillKey copies a table WITHOUT ROWID to [sqlite.CopiedRows], and calls finish, which is to use that up.
// The copy is sorted by the key, or else has rowids.
func (m *mend) refillKey(key sqlite.Definition, sorted bool, finish func(query, func() *sqlite.Conn) error) error {
	var values []string
	drop := func(run query, _ func() *sqlite.Conn) error {
		return runAll(run, "DROP TABLE IF EXISTS main.%s", quoteName(sqlite.CopiedRows))
	}
	err := m.change(func(run query, conn func() *sqlite.Conn) error {
		list, of := "SELECT name, 0 FROM pragma_table_xinfo(%s, 'main') WHERE hidden <> 2", key.Table
		if sorted {
			list, of = `SELECT name, key, coll, iif("desc", 'DESC', '') FROM pragma_index_xinfo(%s, 'main')`, key.Name
		}
		fields, err := run(list, quoteText(of))
		var columns, terms []string
		for i, field := range fields {
			columns, values = append(columns, fmt.Sprint("c", i)), append(values, "+"+quoteName(fmt.Sprint(field[0])))
			if field[1] != int64(0) {
				terms = append(terms, fmt.Sprintf("c%d COLLATE %s %s", i, quoteName(fmt.Sprint(field[2])), field[3]))
			}
		}
		end := ")"
		if sorted {
			end = ", PRIMARY KEY (" + strings.Join(terms, ", ") + ")) WITHOUT ROWID"
		}
		if err == nil {
			err = drop(run, conn)
		}
		if err == nil {
			_, err = run("CREATE TABLE main.%s(%s%s", quoteName(sqlite.CopiedRows), strings.Join(columns, ", "), end)
		}
		return err
	})
	if err == nil {
		from := "main." + quoteName(key.Table) + " INDEXED BY " + quoteName(key.Name)
		err = m.inPieces(from, func(run query, _ func() *sqlite.Conn, p sqlite.Piece) error {
			_, err := run("INSERT INTO main.%s SELECT %s FROM %s LIMIT %d OFFSET %d", quoteName(sqlite.CopiedRows), strings.Join(values, ", "), from, p.Limit, p.Offset)
			return err
		})
	}
	if err == nil {
		err = m.change(finish)
	}
	if codeOf(err) != "" {
		if err := m.change(drop); err != nil {
			return err
		}
	}
	return err
}
