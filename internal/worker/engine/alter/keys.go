package alter

import (
	"errors"
	"fmt"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A key is a foreign key. Its orphans are the child's rows that refer to no row.
//
// They are found here key by key, since PRAGMA foreign_key_check gives up on a whole table if one
// parent lacks its unique index, and drizzle-kit drops those around its changes.
type key struct {
	child, parent string
	from, to      []string // quoted; to is empty if the key means the parent's primary key
	acts          bool     // deleting the parent's row deletes or changes the child's
}

// id names the key in a way that outlasts a rebuild of either table.
func (k key) id() string {
	return sqltext.Fold(name(k.child) + strings.Join(k.from, "") + name(k.parent))
}

func (s *steps) keys() (keys []key) {
	for _, row := range s.run(`SELECT t.name, k."table", k.seq, k."from", k."to" IS NULL, k."to",
		k.on_delete NOT IN ('NO ACTION', 'RESTRICT')
		FROM main.sqlite_schema AS t, pragma_foreign_key_list(t.name, 'main') AS k
		WHERE t.type = 'table' AND t.rootpage > 0 ORDER BY t.name, k.id, k.seq`) {
		if row[2] == "0" {
			keys = append(keys, key{child: row[0], parent: row[1], acts: row[6] == "1"})
		}
		k := &keys[len(keys)-1]
		k.from = append(k.from, name(row[3]))
		if row[4] == "0" {
			k.to = append(k.to, name(row[5]))
		}
	}
	return keys
}

// parentColumns returns the columns that the key refers to, or nil if any of them doesn't exist.
func (s *steps) parentColumns(k key) []string {
	exists := map[string]bool{}
	var primary []string
	for _, c := range s.run("SELECT name, pk FROM pragma_table_xinfo(%s, 'main') ORDER BY pk", text(k.parent)) {
		exists[sqltext.Fold(name(c[0]))] = true
		if c[1] != "0" {
			primary = append(primary, name(c[0]))
		}
	}
	for _, column := range k.to {
		if !exists[sqltext.Fold(column)] {
			return nil
		}
	}
	if k.to == nil && len(primary) == len(k.from) {
		return primary
	}
	return k.to
}

// join returns the condition on which a child's row c refers to a parent's row p, whose columns are given.
func (k key) join(to []string) string {
	matches := make([]string, len(k.from))
	for i, from := range k.from {
		// So written, the parent's affinity and collation decide, as they do for a foreign key.
		matches[i] = "p." + to[i] + " = +c." + from
	}
	return strings.Join(matches, " AND ")
}

// used says whether any row refers to another by the key. SQLite checks a key with the parent's affinity,
// but finds the rows for its actions with the child's, so either counts.
func (s *steps) used(k key) bool {
	to := s.parentColumns(k)
	return to != nil && (s.value("SELECT 1 FROM main.%s AS c CROSS JOIN main.%s AS p ON %s LIMIT 1", name(k.child), name(k.parent), k.join(to)) != "" ||
		s.value("SELECT 1 FROM main.%s AS p WHERE (+p.%s) IN (SELECT c.%s FROM main.%s AS c) LIMIT 1",
			name(k.parent), strings.Join(to, ", +p."), strings.Join(k.from, ", c."), name(k.child)) != "")
}

// orphans returns a query for what each of the key's orphans refers to, as the column "missing".
func (s *steps) orphans(k key) string {
	to := s.parentColumns(k)
	var values, conditions []string
	for _, from := range k.from {
		values = append(values, "quote(CAST(c."+from+" AS TEXT))")
		conditions = append(conditions, "c."+from+" NOT NULL")
	}
	tables := "main." + name(k.child) + " AS c"
	if to != nil {
		tables += " LEFT JOIN main." + name(k.parent) + " AS p ON " + k.join(to)
		conditions = append(conditions, "p."+to[0]+" IS NULL")
	}
	return fmt.Sprintf("SELECT %s AS missing FROM %s WHERE %s", strings.Join(values, " || ', ' || "), tables, strings.Join(conditions, " AND "))
}

// An orphanTable is a temporary table of the orphans from before a change, which that isn't blamed for.
type orphanTable string

func (s *steps) open(c orphanTable) {
	s.run("CREATE TABLE IF NOT EXISTS temp.%s(id, missing, PRIMARY KEY (id, missing)) WITHOUT ROWID", c)
}

func (s *steps) noteOrphans(c orphanTable, keys []key) {
	s.open(c)
	for _, k := range keys {
		s.run("INSERT OR IGNORE INTO temp.%s SELECT %s, missing FROM (%s)", c, text(k.id()), s.orphans(k))
	}
}

// checkOrphans fails if any of the keys has an orphan that wasn't noted, and then forgets those.
func (s *steps) checkOrphans(c orphanTable, keys []key, advice string) {
	s.open(c)
	for _, k := range keys {
		missing := s.value(`SELECT substr(missing, 1, 60) FROM (%s) AS o
			WHERE NOT EXISTS (SELECT 1 FROM temp.%s WHERE id = %s AND missing = o.missing) LIMIT 1`, s.orphans(k), c, text(k.id()))
		if missing != "" {
			s.violate("FOREIGNKEY", "FOREIGN KEY constraint failed: rows of %s would refer to %s, which isn't in %s%s", k.child, missing, k.parent, advice)
		}
	}
	s.run("DROP TABLE temp.%s", c)
}

// enforceable says whether SQLite finds the unique index that it needs for the key.
func (s *steps) enforceable(k key) bool {
	const probe = "libsql_key_probe"
	columns, to := strings.Join(k.from, ", "), ""
	if k.to != nil {
		to = "(" + strings.Join(k.to, ", ") + ")"
	}
	s.run("CREATE TABLE main.%s(%s, FOREIGN KEY (%[2]s) REFERENCES %s%s)", probe, columns, name(k.parent), to)
	s.run("SELECT 1 FROM pragma_foreign_key_check(%s, 'main')", text(probe))
	failure, failed := errors.AsType[*sqlcall.Error](s.err)
	mismatch := failed && strings.HasPrefix(failure.Message, "foreign key mismatch")
	if mismatch {
		s.err = nil
	}
	s.run("DROP TABLE main.%s", probe)
	return !mismatch
}
