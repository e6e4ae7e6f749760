package sqlite

import (
	"strings"
	"sync/atomic"

	"paddock/internal/worker/engine/sqlite/core"
)

// statistics is what is known of one database's sqlite_stat1 and sqlite_stat4. Nothing is read until
// the planner asks about a table.
type statistics struct {
	roots [2]uint32 // 0 if absent
	spans [2]atomic.Pointer[map[string]span]
}

// A span is where one table's rows lie among all the others. ANALYZE writes them one after another.
type span struct {
	rowids
	count int
}

// statisticsRoom is what a connection reads statistics into.
type statisticsRoom struct {
	rows  []record
	found core.Statistics
}

func editsStatistics(action core.Action, table string) bool {
	return (action == core.Insert || action == core.Update || action == core.Delete) && strings.HasPrefix(core.Fold(table), "sqlite_stat")
}

// EditedStatistics says whether the last statement may have written to their tables. Connections go on planning by the
// old ones until they get another [Schema].
func (c *Conn) EditedStatistics() bool { return c.guard.editedStatistics }

// Statistics reads a table's from the attached database. If that fails, so does the statement.
func (h *host) Statistics(table string) core.Statistics {
	defer h.killSwitch.tighten(h.killSwitch.slacken())
	room, known := &h.statisticsRoom, h.schema.statistics
	file := (*Conn)(h).btrees()
	found := core.Statistics{Summaries: room.found.Summaries[:0], Samples: room.found.Samples[:0]}
	room.rows = known.rows(room.rows, &file, 0, table)
	for _, row := range room.rows {
		found.Summaries = append(found.Summaries, core.Summary{Index: row[1], Counts: row[2]})
	}
	room.rows = known.rows(room.rows, &file, 1, table)
	for _, row := range room.rows {
		found.Samples = append(found.Samples, core.Sample{Index: row[1], Equal: row[2], Less: row[3], DistinctLess: row[4], Key: row[5]})
	}
	room.found = found
	if maxSchemaPages-file.budget > roomPages {
		*room = statisticsRoom{} // or it would keep the other pages alive
	}
	if file.err != nil {
		panic((*Conn)(h).abort(file.err)) // the planner has no way to fail
	}
	return found
}

// rows returns a table's from sqlite_stat1 (0) or sqlite_stat4 (1), in room if they fit.
func (s *statistics) rows(room []record, file *btrees, which int, table string) []record {
	if s.roots[which] == 0 {
		return room[:0]
	}
	if spans := s.spans[which].Load(); spans != nil {
		span := (*spans)[table]
		if rows := span.read(room[:0], file, s.roots[which], table); len(rows) == span.count {
			return rows
		}
	}
	// This is the first question, or the rows have changed.
	spans := findSpans(file, s.roots[which])
	if !file.unreadable {
		s.spans[which].Store(&spans)
	}
	return spans[table].read(room[:0], file, s.roots[which], table)
}

func findSpans(file *btrees, root uint32) map[string]span {
	spans := map[string]span{}
	file.scan(root, allRowids, func(rowid int64, row []byte) {
		table := core.Fold(decode(row)[0])
		span, seen := spans[table]
		if !seen {
			span.first = rowid
		}
		span.last, span.count = rowid, span.count+1
		spans[table] = span
	})
	return spans
}

func (s span) read(rows []record, file *btrees, root uint32, table string) []record {
	if s.count == 0 {
		return rows
	}
	file.scan(root, s.rowids, func(_ int64, row []byte) {
		if columns := decode(row); columns[0] == table || core.Fold(columns[0]) == table {
			rows = append(rows, columns)
		}
	})
	return rows
}
