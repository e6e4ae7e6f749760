package delivery

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/timing"
)

// A gateway may hold an administrative call, and deliver it after its caller has gone on to things that it would undo.
// So each attempt has a deadline by the cluster's clock, and one that is in doubt isn't given up before that has passed.

// maxDated is the largest body that gets a deadline unasked. A larger one may take any time to travel.
const maxDated = 64 << 10

// needsDeadline says whether r could do harm by arriving late. A key makes only its copies harmless.
func (r *Request) needsDeadline() bool {
	return r.Kind == Call && r.Method != http.MethodGet && (!r.Repeatable || r.Key != "") && r.Upload == nil
}

// attemptInTime is [Sender.attempt] with a deadline, if the worker can tell the time, or demands one.
func (s *Sender) attemptInTime(ctx context.Context, to *way, r *Request) (Reply, *failure) {
	asked := time.Now()
	reply, failed := s.attempt(ctx, to, &Request{Method: http.MethodGet, Path: "/v1/time", Token: r.Token})
	if failed != nil && failed.transient {
		failed.inDoubt = false // r hasn't been sent
		return reply, failed
	}
	var now api.Time
	told, window := time.Now(), timing.DeadLink<<r.overruns
	if failed != nil || json.Unmarshal(reply.Body, &now) != nil || now.Time.IsZero() {
		now = api.Time{Time: told, InDoubt: true} // a gateway hides the worker's
	}
	if r.deadline = 0; now.InDoubt || len(r.Body) > maxDated {
		if reply, failed = s.attempt(ctx, to, r); failed == nil || !says(failed.err, api.NeedsDeadline) {
			return reply, failed
		}
	}
	if end, ends := ctx.Deadline(); ends {
		window = min(window, end.Sub(told))
	}
	r.deadline = now.Time.Add(window).UnixMilli() // the worker read its clock before told, so it gets there first
	reply, failed = s.attempt(ctx, to, r)
	if failed != nil && failed.inDoubt {
		r.spent = told.Add(window)
	} else if time.Since(told) > window/2 && r.overruns < 2 { // the way may be too slow for it
		if r.overruns++; failed != nil && says(failed.err, api.Late) {
			r.began = r.began.Add(time.Since(asked)) // or no time might be left to try the longer deadline
		}
	}
	return reply, failed
}

func says(err error, message string) bool {
	var refusal *api.Error
	return errors.As(err, &refusal) && refusal.Message == message
}

// outwait returns once no attempt that is in doubt can still begin, or ctx ends.
func (r *Request) outwait(ctx context.Context) {
	if !r.spent.IsZero() {
		ctxtime.Sleep(ctx, time.Until(r.spent))
	}
}
