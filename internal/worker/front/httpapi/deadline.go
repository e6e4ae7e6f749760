package httpapi

import (
	"net/http"
	"strconv"

	"paddock/api"
)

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
		return api.Errorf(api.Unavailable, "the call arrived after its deadline, so it was not run")
	}
	return err
}
