package sqlite

import (
	"paddock/api"
	"paddock/internal/base/level"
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
// Until it is mended, commits leave its stamp as it is.
func (s *Schema) Stale() bool { return s.stale }

// Misreads says whether a stale database's values may read otherwise than they did for its last writer, until a mend has marked its dialect.
func (s *Schema) Misreads() bool { return s.misreads }

// Sound says whether the database is known not to be stale, at the cluster's present level.
func (s *Schema) Sound() bool { return !s.stale && (s.settles || !level.Has(level.Third)) }

// judge says whether the schema is fragile, and notes how.
func (s *Schema) judge(rows []record, h *sqlitefile.Header) bool {
	foreign := h.Stamp() != core.UnsettledStamp && h.Stamp() != core.MendingStamp
	if s.catalog == nil {
		s.doubts, s.misreads = new(doubts), foreign
		return true
	}
	definitions := make([]Definition, len(rows))
	for i, row := range rows {
		definitions[i] = Definition{Kind: row[kindColumn], Name: row[nameColumn], Table: row[tableColumn], SQL: row[sqlColumn]}
	}
	f := FragilityOf(definitions)
	fragile := f.Indexes
	if h.Marking().FloatDigits == api.ShortFloats {
		fragile = append(fragile, f.Searches...)
	}
	if len(fragile) > 0 {
		s.doubts = doubtsOf(definitions, s.catalog.Roots, fragile)
	}
	s.misreads = foreign && f.Differ(h.Dialect().Habits, h.Writers())
	return len(fragile) > 0 || f.Habits&(sqlitefile.PrintsDefaults|h.Writers()&sqlitefile.KeepsNegativeZero) != 0
}

// useStanding has c compute and stamp as a schema's database needs.
func (c *Conn) useStanding(schema *Schema) {
	if c.dialect != schema.dialect {
		c.stmts.clear()
		c.dialect = schema.dialect
		c.db.SetDialect(c.dialect)
	}
	c.db.SetStamp(schema.stamp)
	c.useDoubts(schema.doubts)
}
