package convert

import (
	"fmt"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/sqlitefile"
)

// In a tenant with 15 digits, release 0.4.0 took a float out of an FTS5 index by its 17 digits, and so left some of its words.
// If the content is external or absent, only the application knows what the index is meant to hold. But it can't
// mean it to hold digits for a row that FTS5 itself counts as deleted.

// repairSearch undoes as much of that as can be proved.
func (r *repair) repairSearch(d sqlitefile.Dialect, search sqlite.Definition, begin func() error) error {
	if err := r.removeLeftovers(d, search, begin); err != nil {
		return err
	}
	var rebuilds bool
	var totals []byte
	find := func(c *check) (err error) {
		if totals, err = c.Conn().DueTotals(search.Name); err == nil || isContentsFault(err) && !c.Conn().Broken() { // it may keep no sizes
			rebuilds, err = c.hasContentAndLeftovers(search)
		}
		if isContentsFault(err) {
			return nil
		}
		return err
	}
	err := r.examine(d, find)
	if err != nil || !rebuilds && totals == nil {
		return err
	}
	if err = begin(); err == nil {
		err = r.examine(d, find) // since it has taken writes until now
	}
	if err == nil && totals != nil { // with trigrams, the 17 digits were more words too
		err = r.change(func(run query, conn func() *sqlite.Conn) error {
			if err := readWholeSchema(run, search.Name); err != nil {
				return err
			}
			return conn().SetTotals(search.Name, totals)
		})
	}
	if err == nil && rebuilds {
		err = r.change(func(run query, _ func() *sqlite.Conn) error { return rebuildSearch(run, search) })
	}
	if isContentsFault(err) {
		r.Left, err = append(r.Left, search.Name), nil
	}
	return err
}

func rebuildSearch(run query, search sqlite.Definition) error {
	return runAll(run, "INSERT INTO main.%s(%[1]s) VALUES ('rebuild')", sqltext.QuoteName(search.Name))
}

const notDigits = `'*[^0-9.e+-]*'`

// hasContentAndLeftovers says whether an index has just the words of its external content, and besides some digits that it doesn't count.
// Then the application has filled it with that content, and a rebuild takes nothing else away.
func (c *check) hasContentAndLeftovers(search sqlite.Definition) (bool, error) {
	if _, content, _ := alter.VirtualTableOf(search.SQL); content == "" {
		return false, nil
	}
	if wrong, err := c.compareSearch(search); len(wrong) == 0 {
		return false, err
	}
	name := sqltext.QuoteName(search.Name)
	columns, _, err := columnsOf(c.query, name)
	var sizes, found sqlite.Table
	if err == nil {
		sizes, err = c.query("PRAGMA main.table_info(%s)", sqltext.QuoteName(search.Name+"_docsize"))
	}
	counts := fmt.Sprintf("SELECT id, sz FROM main.%s EXCEPT SELECT id, sz FROM temp.due_docsize", sqltext.QuoteName(search.Name+"_docsize"))
	if len(sizes) == 0 {
		counts = fmt.Sprintf("SELECT block FROM main.%s WHERE id = 1 EXCEPT SELECT block FROM temp.due_data WHERE id = 1", sqltext.QuoteName(search.Name+"_data"))
	}
	for _, sql := range []string{
		"CREATE VIRTUAL TABLE temp.due USING fts5(" + alter.Arguments(search.SQL),
		fmt.Sprintf("INSERT INTO temp.due(rowid, %s) SELECT rowid, %[1]s FROM main.%s", columns, name),
		"CREATE VIRTUAL TABLE temp.wanted USING fts5vocab(temp, due, instance)",
		"CREATE VIRTUAL TABLE temp.words USING fts5vocab(main, " + name + ", instance)",
		"SELECT 1 WHERE NOT EXISTS (" + counts + `) AND NOT EXISTS (SELECT * FROM temp.wanted EXCEPT SELECT * FROM temp.words)
			AND NOT EXISTS (SELECT * FROM temp.words WHERE term GLOB ` + notDigits + " EXCEPT SELECT * FROM temp.wanted)",
	} {
		if err == nil {
			found, err = c.query("%s", sql)
		}
	}
	return err == nil && len(found) > 0, err
}

// removeLeftovers takes out those of deleted rows, by indexing them for their rows once more and deleting them.
func (r *repair) removeLeftovers(d sqlitefile.Dialect, search sqlite.Definition, begin func() error) error {
	const perCommit = 1000
	var leftovers sqlite.Table
	name := sqltext.QuoteName(search.Name)
	find := func(c *check) (err error) {
		if _, err = c.query("CREATE VIRTUAL TABLE temp.words USING fts5vocab(main, %s, instance)", name); err == nil {
			leftovers, err = c.query(`SELECT doc, group_concat(term, ' ') FROM temp.words WHERE doc NOT IN (SELECT id FROM main.%s)
				GROUP BY doc HAVING NOT max(term GLOB %s)`, sqltext.QuoteName(search.Name+"_docsize"), notDigits)
		}
		return err
	}
	err := r.examine(d, find)
	if err == nil && len(leftovers) > 0 {
		if err = begin(); err != nil {
			return err
		}
		err = r.examine(d, find) // since a new row may have taken one of those rowids
	}
	for rows := range slices.Chunk(leftovers, perCommit) {
		if err != nil {
			break
		}
		err = r.change(func(run query, _ func() *sqlite.Conn) error {
			columns, count, err := columnsOf(run, name)
			if err != nil {
				return err
			}
			// A secure deletion takes out only the newest entry.
			secure, err := run("SELECT 1 FROM main.%s WHERE k = 'secure-delete' AND v", sqltext.QuoteName(search.Name+"_config"))
			setSecure := func(on int) {
				if err == nil && len(secure) > 0 {
					_, err = run("INSERT INTO main.%s(%[1]s, rank) VALUES ('secure-delete', %d)", name, on)
				}
			}
			setSecure(0)
			for _, command := range []string{"NULL", "'delete'"} {
				for i := 0; i < len(rows) && err == nil; i++ {
					_, err = run("INSERT INTO main.%s(%[1]s, rowid, %s) VALUES (%s, %d%s)", name, columns, command, rows[i][0], strings.Repeat(", "+sqltext.QuoteText(fmt.Sprint(rows[i][1])), count))
				}
			}
			setSecure(1)
			return err
		})
	}
	if !isContentsFault(err) {
		return err
	} else if len(leftovers) > 0 {
		r.Left = append(r.Left, search.Name)
	}
	return nil
}
