package httpapi

import (
	"context"
	"net/http"
	"strconv"

	"paddock/api"
)

// tellTime keeps its answer out of a gateway's cache, since deadlines are made from it.
func (s *Server) tellTime(w *exchange, r *http.Request) error {
	w.Header().Set("Cache-Control", "no-store")
	now, err := s.Tenants.Time(r.Context())
	return w.reply(http.StatusOK, now, err)
}

// needDeadline is for a call that nothing can undo. Without a deadline, one that a gateway has held looks just like a new one.
func needDeadline(r *http.Request) error {
	if r.Header.Get(api.HeaderDeadline) == "" {
		return api.Errorf(api.BadRequest, api.NeedsDeadline)
	}
	return nil
}

// irreversible makes h need a deadline.
func irreversible(h handler) handler {
	return func(w *exchange, r *http.Request) error {
		if err := needDeadline(r); err != nil {
			return err
		}
		return h(w, r)
	}
}

// irreversibleIf is [withBody] for a call that needs a deadline with some bodies.
func irreversibleIf[In, Out any](loses func(In) bool, status int, f func(context.Context, string, In) (Out, error)) bodyHandler {
	return func(w *exchange, r *http.Request) error {
		return withBody(status, func(ctx context.Context, name string, in In) (out Out, _ error) {
			if err := needDeadline(r); err != nil && loses(in) {
				return out, err
			}
			return f(ctx, name, in)
		})(w, r)
	}
}

func removalLoses(r api.RemoveNode) bool  { return r.AcceptLoss }
func acceptanceLoses(api.AcceptLoss) bool { return true }
func settingsLose(s api.Settings) bool    { return s.RetentionS != 0 } // it may be lower than the one in force when it arrives

// checkDeadline refuses a call whose caller may have given it up. Behind a gateway, no hang-up need show that.
func (s *Server) checkDeadline(r *http.Request) error {
	header := r.Header.Get(api.HeaderDeadline)
	if header == "" {
		return nil
	}
	deadline, err := strconv.ParseInt(header, 10, 64)
	if err != nil {
		return api.Errorf(api.BadRequest, "%s must be a Unix time in milliseconds", api.HeaderDeadline)
	}
	now, err := s.Tenants.Time(r.Context())
	if err == nil && now.Time.UnixMilli() >= deadline {
		return api.Errorf(api.Unavailable, api.Late)
	}
	return err
}
