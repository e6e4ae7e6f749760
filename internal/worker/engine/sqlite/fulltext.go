package sqlite

import (
	"bytes"
	"slices"
)

// A virtual table keeps things in memory, and connecting it again costs more than a whole posting. FTS5
// expects other connections to change its data, and notices when the page cache is dropped. It can't tell
// that its settings are another database's, so those are compared here. Any other kind of virtual table
// is disconnected whenever the pages change.

// configSuffix ends the name of the table in which FTS5 keeps its settings.
const configSuffix = "_config"

// virtualState is what a connection with a catalog knows of its connected virtual tables.
type virtualState struct {
	settings   []byte // of the databases that they have served; nil if unknown
	configured bool   // a statement may have changed theirs, even if it was rolled back
	vouched    bool   // they are fit for the attached pages
}

// configRoots takes the root page of each table, and returns those of FTS5's settings, in order of
// name. It returns nil if there is another kind of virtual table.
func configRoots(tables map[string]uint32) *[]uint32 {
	var virtual []string
	for name, root := range tables {
		if root == 0 {
			virtual = append(virtual, name)
		}
	}
	slices.Sort(virtual)
	roots := make([]uint32, len(virtual))
	for i, name := range virtual {
		roots[i] = tables[name+configSuffix]
		if rtree := tables[name+"_node"] != 0; rtree || roots[i] == 0 {
			return nil
		}
	}
	return &roots
}

// vouchForVirtualTables disconnects them, unless they can serve the attached pages as they are.
func (c *Conn) vouchForVirtualTables() error {
	before := c.virtual
	err := c.noteFullTextSettings()
	if before.configured || before.settings == nil || !bytes.Equal(before.settings, c.virtual.settings) {
		c.stmts.drop(func(s *stmt) bool { return s.Virtual })
		c.db.DisconnectVirtualTables()
		c.virtual.configured = false
	}
	return err
}

// noteFullTextSettings reads the attached database's.
func (c *Conn) noteFullTextSettings() error {
	c.virtual.settings, c.virtual.vouched = nil, true
	if c.schema.configs == nil {
		return nil
	}
	file, settings := c.btrees(), make([]byte, 0, 32)
	for _, root := range *c.schema.configs {
		more, ok := file.smallIndex(append(settings, 0), root)
		if !ok {
			return c.abort(file.err)
		}
		settings = more
	}
	c.virtual.settings = settings
	return nil
}
