package sqlite

import (
	"sync/atomic"
	"unique"
	"weak"

	"paddock/internal/base/hint"
	"paddock/internal/worker/engine/sqlite/core"
)

// An edition is one that some open database has.
//
// All editions start on the same few connections, which so stay in the CPU's cache. But those hold only so many
// statements. An edition that keeps missing its own there, or destroying others', is set apart: it gets connections
// that it shares with few.
type edition struct {
	*core.Edition
	debt  atomic.Int32 // which each of its requests lowers by one
	share atomic.Int64 // of its bytes, for each database that has it
}

const (
	missDebt  = 32  // for a statement that was prepared on a full connection
	lossDebt  = 256 // for making a connection drop all that it has
	maxCredit = 4096
	apartFrom = 4 * missDebt
	apartFor  = 100_000 // requests, after which it gets another chance
)

var editions = hint.New[fingerprint, weak.Pointer[edition]](1 << 14)

// editionOf returns the edition with these rows, which other databases may have already.
func editionOf(sum fingerprint, rows []record) *edition {
	known, _ := editions.Get(sum)
	if e := known.Value(); e != nil {
		return e
	}
	objects := make([]unique.Handle[core.Object], len(rows))
	var bytes int64
	for i, row := range rows {
		objects[i] = core.NewObject(row[kindColumn], row[nameColumn], row[tableColumn], row[sqlColumn])
		bytes += objects[i].Value().Bytes()
	}
	e := &edition{Edition: core.NewEdition(objects)}
	e.share.Store(bytes)
	editions.Put(sum, weak.Make(e))
	return e
}

// charge adds to the debt of an edition, which may be nil.
func (e *edition) charge(debt int32) {
	if e != nil && e.debt.Load() < apartFrom && e.debt.Add(debt) >= apartFrom {
		e.debt.Store(apartFrom + apartFor)
	}
}

// apart counts a request, and says whether the edition is set apart.
func (e *edition) apart() bool {
	return e.debt.Load() > -maxCredit && e.debt.Add(-1) >= apartFrom
}

// chargeLoss comes before c drops all its statements.
func (c *Conn) chargeLoss() {
	if c.stmts.count > lossDebt/4 {
		c.schema.edition.charge(lossDebt)
	}
}
