package convert

import (
	"context"
	"errors"
	"fmt"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
)

// maxOvertakings is how often a repair begins again before it keeps all SQL out.
const maxOvertakings = 3

// Repair makes a tenant's stale content sound, whatever its limits. SQL may go on meanwhile: see [engine.RepairStage].
func (v Converter) Repair(ctx context.Context, d *engine.Database, commit func(*pages.Writer) (lease.TXID, error)) (Unrepaired, error) {
	d.SetRepairStage(engine.RepairBegun)
	defer d.SetRepairStage(engine.NoRepair)
	for overtakings := 0; ; overtakings++ {
		if overtakings == maxOvertakings {
			d.SetRepairStage(engine.RepairInsists)
		}
		t := &staleTenant{db: d, ctx: ctx, commit: commit}
		unrepaired, err := v.repairOnce(t)
		if failure, own := errors.AsType[*sqlcall.Error](err); own {
			err = call.Refuse(api.Conflict, "%v, and that failed: %s. Each request tries again. If it goes on failing, export the tenant, repair the file with sqlite3 "+
				"until REINDEX passes, and import it", engine.ErrStaleIndexes, failure.Message)
		}
		if !errors.Is(err, errOvertaken) {
			return unrepaired, err
		}
	}
}

// errOvertaken means that a restore, or a change of the schema, has come between the steps of a repair.
var errOvertaken = errors.New("the content has changed")

// A staleTenant is an open tenant, as the [target] of a repair.
type staleTenant struct {
	db     *engine.Database
	ctx    context.Context
	commit func(*pages.Writer) (lease.TXID, error)
	header sqlitefile.Header // as the last step left it
}

func (v Converter) repairOnce(t *staleTenant) (Unrepaired, error) {
	var schema *sqlite.Schema
	err := t.db.Exclusive(t.ctx, func(w *pages.Writer) (err error) {
		if schema, err = sqlite.ReadSchema(t.ctx, w); err == nil && schema.Stale() {
			_, err = w.ReadAt(t.ctx, t.header[:], 0)
		}
		return err
	})
	if err != nil || !schema.Stale() {
		return Unrepaired{}, err
	}
	r, err := v.newRepair(t.ctx, t)
	if err != nil {
		return Unrepaired{}, err
	}
	err = r.run()
	return r.Unrepaired, err
}

func (t *staleTenant) unchanged(content sqlite.Pages) error {
	var header sqlitefile.Header
	if _, err := content.ReadAt(t.ctx, header[:], 0); err != nil {
		return err
	} else if !header.SameSchema(&t.header) {
		return errOvertaken
	}
	t.header = header
	return nil
}

func (t *staleTenant) read(fn func(*io.SectionReader) error) error {
	snapshot := t.db.Pages().Snapshot()
	defer snapshot.Release()
	if err := t.unchanged(snapshot); err != nil {
		return err
	}
	return fn(snapshot.Reader(t.ctx))
}

func (t *staleTenant) change(fn func(query, func() *sqlite.Conn) error) error {
	_, err := t.db.UpdateStale(t.ctx, func(s *engine.Script) error {
		w := t.db.Pages().Writer()
		if err := t.unchanged(w); err != nil {
			return err
		}
		err := fn(func(format string, args ...any) (sqlite.Table, error) { return s.Query(fmt.Sprintf(format, args...)) }, s.Conn)
		if errors.Is(err, pages.ErrTooLarge) { // in such a call
			return sqlite.Imposed(tooLarge, err.Error())
		} else if err == nil {
			_, err = w.ReadAt(t.ctx, t.header[:], 0)
		}
		return err
	}, t.commit)
	return err
}

func (t *staleTenant) settle(d sqlitefile.Dialect, stamp uint32) error {
	return t.db.Exclusive(t.ctx, func(w *pages.Writer) error {
		if err := t.unchanged(w); err != nil {
			return err
		}
		t.header.Settle(d, stamp)
		t.header.Supersede(&t.header)
		if err := w.WriteAt(t.ctx, t.header[:], 0); err != nil {
			return err
		}
		w.Commit()
		_, err := t.commit(w)
		return err
	})
}
