package sqlite

import "paddock/internal/worker/pages/sqlitefile"

// A connection parses a schema in one of two ways. Usually it takes from a catalog only the tables that
// its statements name, and that serves every tenant in which those are the same. A statement that isn't
// on the list in sharing.go, or a schema that has no catalog, needs SQLite to parse the whole of it.

// A class is the schemas that a connection can serve.
type class struct {
	layout   layout
	dialect  sqlitefile.Dialect
	extended bool
	group    group       // only the pool heeds it
	only     fingerprint // zero if it can serve any that has a catalog
}

func (s *Schema) anyClass() class {
	return class{layout: s.layout, dialect: s.dialect, extended: s.virtual}
}
func (s *Schema) ownClass() class { return class{only: s.sum} }

func (c *Conn) class() class {
	if c.whole || c.db.Collations() != c.collations {
		return c.schema.ownClass()
	}
	return class{layout: c.layout, dialect: c.dialect, extended: c.extended}
}

// useSchema makes what c has parsed agree with schema.
func (c *Conn) useSchema(schema *Schema) error {
	c.useCompatibility(schema)
	switch {
	case c.whole && c.schema.sum == schema.sum && c.schema.cookie == schema.cookie:
		return nil
	case c.whole && c.db.HasWritten():
		// A reset would forget what the transaction did to temporary objects. SQLite checks the cookie itself,
		// but only once a statement runs on the main database. So c doesn't count as having read this schema.
		c.schema = *schema
		c.schema.sum = Schema{}.sum
		return c.extendFor(schema)
	case c.whole || schema.catalog == nil:
		c.whole = true
		return c.reset(schema)
	case c.schema.catalog == schema.catalog:
		return nil
	case c.schema.sum == schema.sum || c.class() == schema.anyClass():
		c.stmts.clearOwn()
		c.db.Use(schema.catalog)
		c.schema = *schema
		return nil
	}
	return c.reset(schema)
}

// reset forgets all that c has parsed and prepared.
func (c *Conn) reset(schema *Schema) error {
	c.guard.marked = c.guard.marked || c.db.Collations() != c.collations // their names would outlast it
	c.stmts.clear()
	c.schema = *schema
	if c.whole {
		c.db.Reset(nil)
	} else {
		c.db.Reset(schema.catalog)
	}
	return c.extendFor(schema)
}

// parseWhole has SQLite read the schema itself, from now on. That may be in the middle of a transaction.
func (c *Conn) parseWhole() error {
	defer c.trust()()
	c.stmts.clear()
	c.whole = true
	err := c.killable(c.db.ParseWhole)
	c.broken = c.broken || err != nil
	return err
}
