package sqlite

import (
	"paddock/api"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// A standing is how a database's content stands to this build. See journal/dialects.md.
type standing struct {
	dialect sqlitefile.Dialect // in which its SQL runs
	stamp   uint32             // that its commits get
	stale   bool
}

// standingOf judges content by its header, and if need be by its schema. settles says whether the cluster's level lets it settle.
func standingOf(h *sqlitefile.Header, settles bool, fragile func() bool) standing {
	switch stamp := h.Stamp(); {
	case stamp == core.CheckedStamp, stamp == core.UnsettledStamp && !settles:
		return standing{h.Dialect(), stamp, false}
	case fragile():
		return standing{h.Dialect(), stamp, true}
	case settles || h.Settled(): // it reads the same in either dialect, so its next commit may settle it
		return standing{h.Marking(), core.CheckedStamp, false}
	}
	return standing{h.Dialect(), core.UnsettledStamp, false}
}

// Stale says whether the database may have indexes or defaults that another build computed, and this one would compute otherwise.
// It must be mended before it is used. Until then, commits leave its stamp as it is.
func (s *Schema) Stale() bool { return s.stale }

// Unsettled says whether the content is as release 0.4.0 leaves it. If it is stale, that is only since the level has risen.
func (s *Schema) Unsettled() bool { return s.stamp == core.UnsettledStamp }

func isFragile(rows []record, h *sqlitefile.Header) bool {
	definitions := make([]Definition, len(rows))
	for i, row := range rows {
		definitions[i] = Definition{Kind: row[kindColumn], Name: row[nameColumn], Table: row[tableColumn], SQL: row[sqlColumn]}
	}
	f := FragilityOf(definitions)
	return len(f.Indexes) > 0 || f.Habits&(sqlitefile.PrintsDefaults|h.Writers()&sqlitefile.KeepsNegativeZero) != 0 ||
		len(f.Searches) > 0 && h.Marking().FloatDigits == api.ShortFloats
}

// useStanding has c compute and stamp as a schema's database needs.
func (c *Conn) useStanding(schema *Schema) {
	if c.dialect != schema.dialect {
		c.stmts.clear()
		c.dialect = schema.dialect
		c.db.SetDialect(c.dialect)
	}
	c.db.SetStamp(schema.stamp)
}
