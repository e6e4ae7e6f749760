package tenant

import (
	"context"
	"sync/atomic"

	"paddock/internal/base/call"
)

// A WebSocket's client may renew its token while a cursor streams. The socket then sends [sqlcall.RenewCursor] with the new
// token, under the cursor's request id. So a cursor always goes by a token that a worker has checked.

// A cursorName is a request's id, and its rights. Only a token with the same rights can renew it.
type cursorName struct {
	id     uint64
	tenant string
	rights call.Grant
}

func (a *attempt) cursorName() cursorName {
	name := cursorName{uint64(a.Tag.ID), a.Tenant, a.Grant}
	name.rights.Source, name.rights.Issued = call.Source{}, 0
	return name
}

func (a *attempt) renewableCursor(ctx context.Context) (outcome, error) {
	if a.Grant.Source.Expires == 0 {
		return a.cursor(ctx)
	}
	name, latest, cursors := a.cursorName(), new(atomic.Pointer[call.Source]), &a.host.cursors
	latest.Store(new(a.source()))
	a.renewed = latest
	cursors.Store(name, latest)
	first, err := a.cursor(ctx)
	if first.rest == nil {
		cursors.CompareAndDelete(name, latest)
		return first, err
	}
	stop := first.rest.stop
	first.rest.stop = func() {
		stop()
		cursors.CompareAndDelete(name, latest)
	}
	return first, err
}

func (a *attempt) renewCursor() {
	if latest, ok := a.host.cursors.Load(a.cursorName()); ok {
		latest.(*atomic.Pointer[call.Source]).Store(new(a.Grant.Source))
	}
}

// source returns that of the request's token, or of the one that has renewed it.
func (a *attempt) source() call.Source {
	if a.renewed != nil {
		return *a.renewed.Load()
	}
	return a.Grant.Source
}
