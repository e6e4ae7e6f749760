package httpapi

import (
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/httpconn"
)

// abort is the way out for every refused SQL request. Inside a transaction it turns the refusal into
// an answer, for the reason that [hrana.Abort] gives. rest, if not nil, follows req.body.
func (s *Server) abort(req *sqlRequest, op call.Op, rest io.Reader, err error) (call.Answer, error) {
	s.auditSQL(req, err)
	r := call.AsRefusal(err)
	// A refusal speaks only for this send. An earlier one with the client's key may have committed,
	// unless no worker could run this body: it is over the size that any takes, or is whole and isn't Hrana.
	sentBefore := req.resendable && !errors.Is(err, errTooLarge) &&
		(r.Code != api.BadRequest || rest != nil || !hrana.Invalid(req.body, op == call.Cursor))
	why := hrana.Refusal{Code: string(r.Code), Message: r.Message, MaybeApplied: sentBefore || !r.NeverRan()}
	body, ok := hrana.Abort(req.body, rest, op == call.Cursor, why)
	if !ok {
		return call.Answer{}, err
	}
	return call.Answer{Body: body, Clock: r.Clock}, nil
}

// abortUnread is abort for a request whose body hasn't been read, or not to its end.
func (s *Server) abortUnread(req *sqlRequest, op call.Op, from *httpconn.Body, err error) (call.Answer, error) {
	if len(req.body) == 0 {
		req.body, _ = io.ReadAll(io.LimitReader(from, hrana.HeadBytes)) // what did arrive may hold the baton
	}
	return s.abort(req, op, req.rest(from), err)
}
