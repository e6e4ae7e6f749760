package entry

import (
	"context"
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

const (
	// rollBackWait keeps within the promise a request that has been held for as long as any is.
	rollBackWait = (timing.Promise - timing.Hold) * 2 / 5
	// maxRollBacks bounds those under way, since they pass no gate and need no token.
	maxRollBacks = 1024
)

// refuse is abort for a caller that must not block. A refusal inside a transaction waits for the writer.
func (r *request) refuse(err error) {
	if r.SQL.InTransaction() {
		go r.abort(nil, err)
	} else {
		r.abort(nil, err)
	}
}

// abort is the way out for every refused SQL request. Inside a transaction it turns the refusal into
// an answer, for the reason that [hrana.Abort] gives. rest, if not nil, follows r.body.
func (r *request) abort(rest io.Reader, err error) {
	r.refused = true
	r.endAudit(err)
	refusal := call.AsRefusal(err)
	// A refusal speaks only for this send. An earlier one with the client's key may have committed,
	// unless no worker could run this body: it is over the size that any takes, or is whole and isn't Hrana.
	sentBefore := r.resendable && !errors.Is(err, errTooLarge) &&
		(refusal.Code != api.BadRequest || rest != nil || !hrana.Invalid(r.body, r.Op == call.Cursor))
	why := hrana.Refusal{Code: string(refusal.Code), Message: refusal.Message, MaybeApplied: sentBefore || !refusal.NeverRan()}
	// After KEY_EXPIRED a client may send the same body again, with a new key. One that has left may have done so elsewhere.
	if refusal.Code != api.KeyExpired {
		why.RollBack = func(baton []byte) bool {
			return !call.Gone(r.ctx, r.Client) && r.entry.rollBack(r.ctx, r.Tenant, baton)
		}
	}
	if body, ok := hrana.Abort(r.body, rest, r.Op == call.Cursor, why); ok {
		r.end(call.Answer{Body: body, Clock: refusal.Clock}, nil)
	} else {
		r.end(call.Answer{}, err)
	}
}

// rollBack says whether the tenant's writer has rolled back the transaction of a baton. Only a signed one gets so far.
func (e *Entry) rollBack(ctx context.Context, tenant string, baton []byte) bool {
	defer e.rollBacks.Add(-1)
	if e.rollBacks.Add(1) > maxRollBacks || !lease.ValidName(tenant) || !e.Signed(tenant, baton) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rollBackWait)
	defer cancel()
	_, err := call.Wait(ctx, e.Router, &call.Request{Tenant: tenant, Op: call.RollBack, Body: baton})
	return err == nil
}

// disown tells the writer if an answer has its write turn, and will reach nobody. If that fails, the transaction times out as any silent one does.
func (r *request) disown(answer []byte) {
	if body := hrana.Disown(r.SQL, answer, r.from); body != nil {
		notice := &call.Request{Tenant: r.Tenant, Op: r.Op, Grant: r.Grant, Meant: r.Meant, Body: body}
		go r.entry.Router.Start(context.WithoutCancel(r.ctx), notice, func(call.Answer, error) {})
	}
}

// abortUnread is abort for a request whose body hasn't been read, or not to its end.
func (r *request) abortUnread(from Upload, err error) {
	if len(r.body) == 0 {
		r.body, _ = io.ReadAll(io.LimitReader(from, hrana.HeadBytes)) // what did arrive may hold the baton
	}
	r.abort(r.rest(from), err)
}
