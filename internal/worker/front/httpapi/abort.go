package httpapi

import (
	"context"
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

const (
	// rollBackWait keeps within the promise a request that has been held for as long as any is.
	rollBackWait = (timing.Promise - timing.Hold) * 2 / 5
	// maxRollBacks bounds those under way, since they pass no gate and need no token.
	maxRollBacks = 1024
)

// abort is the way out for every refused SQL request. Inside a transaction it turns the refusal into
// an answer, for the reason that [hrana.Abort] gives. rest, if not nil, follows req.body.
func (s *Server) abort(ctx context.Context, req *sqlRequest, op call.Op, rest io.Reader, err error) (call.Answer, error) {
	s.auditSQL(req, err)
	r := call.AsRefusal(err)
	// A refusal speaks only for this send. An earlier one with the client's key may have committed,
	// unless no worker could run this body: it is over the size that any takes, or is whole and isn't Hrana.
	sentBefore := req.resendable && !errors.Is(err, errTooLarge) &&
		(r.Code != api.BadRequest || rest != nil || !hrana.Invalid(req.body, op == call.Cursor))
	why := hrana.Refusal{Code: string(r.Code), Message: r.Message, MaybeApplied: sentBefore || !r.NeverRan()}
	// After KEY_EXPIRED a client may send the same body again, with a new key. One that has left may have done so elsewhere.
	if r.Code != api.KeyExpired {
		why.RollBack = func(baton []byte) bool { return !call.Gone(ctx, req.Client) && s.rollBack(ctx, req.Tenant, baton) }
	}
	body, ok := hrana.Abort(req.body, rest, op == call.Cursor, why)
	if !ok {
		return call.Answer{}, err
	}
	return call.Answer{Body: body, Clock: r.Clock}, nil
}

// rollBack says whether the tenant's writer has rolled back the transaction of a baton. Only a signed one gets so far.
func (s *Server) rollBack(ctx context.Context, tenant string, baton []byte) bool {
	defer s.rollBacks.Add(-1)
	if s.rollBacks.Add(1) > maxRollBacks || !lease.ValidName(tenant) || !s.Signed(tenant, baton) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rollBackWait)
	defer cancel()
	_, err := s.Router.Serve(ctx, &call.Request{Tenant: tenant, Op: call.RollBack, Body: baton})
	return err == nil
}

// abortUnread is abort for a request whose body hasn't been read, or not to its end.
func (s *Server) abortUnread(ctx context.Context, req *sqlRequest, op call.Op, from *httpconn.Body, err error) (call.Answer, error) {
	if len(req.body) == 0 {
		req.body, _ = io.ReadAll(io.LimitReader(from, hrana.HeadBytes)) // what did arrive may hold the baton
	}
	return s.abort(ctx, req, op, req.rest(from), err)
}
