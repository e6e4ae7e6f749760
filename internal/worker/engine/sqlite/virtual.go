package sqlite

import (
	"strings"
)

// extend registers the virtual table modules, which cost too much to give to every connection.
func (c *Conn) extend() error {
	if c.extended {
		return nil
	}
	c.extended = true
	defer c.trust()()
	before := c.db.Modules()
	err := c.db.AddVirtualTables()
	c.modules += c.db.Modules() - before
	return err
}

// callsModule says whether sql may call one of the functions that come with the modules, and work without a virtual table.
func callsModule(sql string) bool {
	sql = strings.ToLower(sql)
	return strings.Contains(sql, "geopoly_") || strings.Contains(sql, "rtreenode") || strings.Contains(sql, "rtreedepth") || strings.Contains(sql, "fts5_")
}

// extendFor calls extend if schema needs that.
func (c *Conn) extendFor(schema *Schema) error {
	if !schema.virtual {
		return nil
	}
	return c.extend()
}

// checksIntegrity says whether name is that of a PRAGMA that does, behind the prefix.
func checksIntegrity(name, prefix string) bool {
	return strings.EqualFold(name, prefix+"integrity_check") || strings.EqualFold(name, prefix+"quick_check")
}

// refreshVirtualTables comes before an integrity check. FTS5 checks an index as this connection last
// saw it, and so takes others' commits for damage. It looks again whenever a cursor is opened.
//
// The queries run as part of the tenant's statement, since a table's content may be any view.
func (c *Conn) refreshVirtualTables() error {
	queries, err := c.query(`SELECT format('SELECT 1 FROM main."%w"', name) FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0`)
	if err != nil {
		return err
	}
	c.guard.refreshing = true
	defer func() { c.guard.refreshing = false }()
	for _, sql := range queries {
		// What is wrong with a table is for the check to say.
		if query, _, err := c.prepareKillable(sql.Bytes); err == nil {
			_, _ = c.step(query)
			query.Close()
		}
	}
	return c.cause
}
