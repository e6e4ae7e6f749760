package httpapi

import (
	"net/http"

	"paddock/api"
)

// restoreProgressRoute is polled, and gives out no tenant's data.
const restoreProgressRoute = "GET /v1/backup/restores"

func (s *Server) restoreRoutes() {
	s.admin("PUT /v1/backup/restores/{id}", withBody(http.StatusOK, s.Fleet.BeginRebuild))
	s.admin(restoreProgressRoute, whole(http.StatusOK, s.Fleet.RebuildProgress))
	s.admin("POST /v1/backup/restores/finish", done(s.Fleet.FinishRebuild))
}

func (s *Server) restoreTenant(w *exchange, r *http.Request) error {
	var at api.Point
	if err := w.decode(r, &at); err != nil {
		return err
	}
	restored, err := s.Tenants.Restore(r.Context(), subject(r), at, r.Header.Get(api.HeaderKey))
	return w.reply(http.StatusOK, restored, err)
}
