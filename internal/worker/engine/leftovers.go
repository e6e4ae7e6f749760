package engine

import (
	"fmt"
	"slices"
	"strings"

	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/sqlitefile"
)

// In a tenant with 15 digits, release 0.4.0 took a float out of an FTS5 index by its 17 digits, and so left some of its words.
// If the content is external or absent, only the application knows what the index is meant to hold. But it can't
// mean it to hold digits for a row that FTS5 itself counts as deleted.

// removeLeftovers takes those out, by indexing them for their rows once more and deleting them.
func (m *mend) removeLeftovers(d sqlitefile.Dialect, search sqlite.Definition, begin func() error) error {
	const perCommit = 1000
	var leftovers table
	name := quoteName(search.Name)
	find := func(c *check) (err error) {
		if _, err = c.query("CREATE VIRTUAL TABLE temp.words USING fts5vocab(main, %s, instance)", name); err == nil {
			leftovers, err = c.query(`SELECT doc, group_concat(term, ' ') FROM temp.words WHERE doc NOT IN (SELECT id FROM main.%s)
				GROUP BY doc HAVING NOT max(term GLOB '*[^0-9.e+-]*')`, quoteName(search.Name+"_docsize"))
		}
		return err
	}
	err := m.examine(d, find)
	if err == nil && len(leftovers) > 0 {
		if err = begin(); err != nil {
			return err
		}
		err = m.examine(d, find) // since a new row may have taken one of those rowids
	}
	for rows := range slices.Chunk(leftovers, perCommit) {
		if err != nil {
			break
		}
		err = m.change(func(run query, _ func() *sqlite.Conn) error {
			columns, count, err := columnsOf(run, name)
			if err != nil {
				return err
			}
			// A secure deletion takes out only the newest entry.
			secure, err := run("SELECT 1 FROM main.%s WHERE k = 'secure-delete' AND v", quoteName(search.Name+"_config"))
			setSecure := func(on int) {
				if err == nil && len(secure) > 0 {
					_, err = run("INSERT INTO main.%s(%[1]s, rank) VALUES ('secure-delete', %d)", name, on)
				}
			}
			setSecure(0)
			for _, command := range []string{"NULL", "'delete'"} {
				for i := 0; i < len(rows) && err == nil; i++ {
					_, err = run("INSERT INTO main.%s(%[1]s, rowid, %s) VALUES (%s, %d%s)", name, columns, command, rows[i][0], strings.Repeat(", "+quoteText(fmt.Sprint(rows[i][1])), count))
				}
			}
			setSecure(1)
			return err
		})
	}
	if !isContentsFault(err) {
		return err
	} else if len(leftovers) > 0 {
		m.Left = append(m.Left, search.Name)
	}
	return nil
}
