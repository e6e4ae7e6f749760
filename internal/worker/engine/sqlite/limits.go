package sqlite

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/sqlite/core"
)

// Limits bound what one tenant's SQL may use.
type Limits struct {
	DatabaseBytes    int64         // the file
	ResultBytes      int64         // an answer that isn't streamed, and any one value
	TransactionBytes int64         // the pages that a transaction changes; also temporary files
	MemoryBytes      int64         // SQLite's own
	SQLTime          time.Duration // all the statements of one request
	QuotedStrings    bool          // a client's queries may have strings in double quotes

	// Excess is the size of a file that was over DatabaseBytes when that was set. It may be 0.
	Excess int64
}

// deleteBytes is how far deletions may take the file. They can need new pages before they free old ones, as FTS5's do.
func (l *Limits) deleteBytes() int64 { return 2 * min(max(l.DatabaseBytes, l.Excess), math.MaxInt64/2) }

// WithDefaults fills in the limits that are zero.
func (l Limits) WithDefaults() Limits {
	return Limits{
		DatabaseBytes:    cmp.Or(l.DatabaseBytes, 10e9),
		ResultBytes:      cmp.Or(l.ResultBytes, 32<<20),
		TransactionBytes: cmp.Or(l.TransactionBytes, 2<<30),
		MemoryBytes:      min(cmp.Or(l.MemoryBytes, 256<<20), core.MaxMemory),
		SQLTime:          cmp.Or(l.SQLTime, 30*time.Second),
		QuotedStrings:    l.QuotedStrings,
	}
}

func exceeded(code, what, limit string, value int64, advice string) *sqlcall.Error {
	return Imposed(code, fmt.Sprintf("%s exceeds the limit %s = %d; %s", what, limit, value, advice))
}

func (l *Limits) databaseError() *sqlcall.Error {
	return exceeded("SQLITE_FULL", "the database", "database_bytes", l.DatabaseBytes, "delete data or raise the limit")
}

func (l *Limits) deleteError() *sqlcall.Error {
	return exceeded("SQLITE_FULL", "the database", "database_bytes", l.DatabaseBytes,
		fmt.Sprintf("deletions may take it to %d bytes and no further, so delete less at a time, drop a full-text index, or raise the limit", l.deleteBytes()))
}

func (l *Limits) transactionError(what string) *sqlcall.Error {
	return exceeded("TRANSACTION_TOO_LARGE", what, "transaction_bytes", l.TransactionBytes, "do the work in smaller parts")
}

func (l *Limits) valueError() *sqlcall.Error {
	return exceeded("SQLITE_TOOBIG", "a string, blob or row", "result_bytes", l.ResultBytes, "store it in smaller parts")
}

// ResultError reports an answer over the limit.
func (l *Limits) ResultError() *sqlcall.Error {
	return exceeded("RESPONSE_TOO_LARGE", "the result", "result_bytes", l.ResultBytes, "fetch fewer rows, or use a cursor")
}

// MemoryError reports memory use over the limit.
func (l *Limits) MemoryError() *sqlcall.Error {
	return exceeded("SQLITE_NOMEM", "the memory needed", "memory_bytes", l.MemoryBytes, "work on less data at once")
}

// TimeError reports a request that ran for too long.
func (l *Limits) TimeError() *sqlcall.Error {
	return exceeded("SQL_TIMEOUT", "the request's running time", "sql_time_ms", l.SQLTime.Milliseconds(), "add an index, or do the work in smaller parts")
}

// Below these floors SQLite couldn't read its own schema.
func (l *Limits) heapBytes() int64  { return max(l.MemoryBytes, 8<<20) }
func (l *Limits) valueBytes() int32 { return int32(min(max(l.ResultBytes, 1<<20), core.MaxMemory)) }

// An inheritance is what earlier streams have left in a connection, mostly statements. It counts against no limit.
type inheritance struct{ memory, heap int64 }

// inherit comes before a stream's first Attach.
func (c *Conn) inherit() {
	c.inherited, c.limits = inheritance{memory: c.Memory(), heap: c.db.HeapUsed()}, Limits{}
}

func (c *Conn) applyLimits() {
	if c.limits != *c.on.Limits {
		c.limits = *c.on.Limits
		c.db.LimitHeap(c.limits.heapBytes() + c.inherited.heap)
		c.db.LimitLength(c.limits.valueBytes())
	}
}
