package call

import (
	"sync"
	"sync/atomic"
)

// A WebSocket's client may renew its token while a cursor streams. The socket then sends [sqlcall.RenewCursor] with the new
// token, under the cursor's request id. So a cursor always goes by a token that a worker has checked.

// Holder returns what a token has in common with any that may renew it: whom it is for, and all that it allows.
func (g Grant) Holder() Grant {
	if g.Source.Kind == IssuedToken {
		g.Issued = 0
	}
	g.Source = Source{Token: g.Source.Token}
	return g
}

// Renewals has the cursors that a server runs under tokens that expire. It is safe for concurrent use.
type Renewals struct{ cursors sync.Map }

type cursorName struct {
	id     uint64
	tenant string
	holder Grant
}

func (q *Request) cursorName() cursorName {
	return cursorName{uint64(q.Tag.ID), q.Tenant, q.Grant.Holder()}
}

// Open returns the source of a cursor's latest token, which follows its renewals until forget is called.
func (r *Renewals) Open(cursor *Request) (latest *atomic.Pointer[Source], forget func()) {
	name, latest := cursor.cursorName(), new(atomic.Pointer[Source])
	latest.Store(new(cursor.Grant.Source))
	r.cursors.Store(name, latest)
	return latest, func() { r.cursors.CompareAndDelete(name, latest) }
}

// Renew gives its token to the cursor that a request names, if that has the same holder.
func (r *Renewals) Renew(q *Request) {
	if latest, ok := r.cursors.Load(q.cursorName()); ok {
		latest.(*atomic.Pointer[Source]).Store(new(q.Grant.Source))
	}
}
