package httpapi

import (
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
