package httpapi

import (
	"context"
	"net/http"
)

func (s *Server) migrationRoutes() {
	m := s.Migrations
	s.admin("GET /v1/migrations", func(w *exchange, r *http.Request) error {
		status, err := m.Status(r.Context(), r.FormValue("after"))
		return w.reply(http.StatusOK, status, err)
	}, "after")
	s.admin("POST /v1/migrations", withBody(http.StatusCreated, unnamed(m.Add)))
	s.admin("POST /v1/migrations/dry-run", withBody(http.StatusOK, unnamed(m.DryRun)))
	s.admin("POST /v1/migrations/sweep", withBody(http.StatusOK, unnamed(m.Sweep)))
	s.admin("POST /v1/migrations/release", withBody(http.StatusOK, unnamed(m.Release)))
	s.admin("PUT /v1/migrations/{id}", withBody(http.StatusOK, m.Amend))
	s.admin("PUT /v1/migrations/{id}/audience", withBody(http.StatusOK, m.SetAudience))
	s.admin("GET /v1/migrations/{id}/tenants", func(w *exchange, r *http.Request) error {
		takers, err := m.Takers(r.Context(), subject(r), r.FormValue("after"))
		return w.reply(http.StatusOK, takers, err)
	}, "after")
	s.admin("POST /v1/migrations/{id}/pause", named(m.Pause))
	s.admin("POST /v1/migrations/{id}/stay", named(m.Stay))
	s.admin("POST /v1/migrations/{id}/resume", named(m.Resume))
	s.admin("POST /v1/migrations/{id}/retry", named(m.Retry))
	s.admin("POST /v1/migrations/{id}/skip", withBody(http.StatusOK, m.Skip))
}

// unnamed suits f to a path that has no subject.
func unnamed[In, Out any](f func(context.Context, In) (Out, error)) func(context.Context, string, In) (Out, error) {
	return func(ctx context.Context, _ string, in In) (Out, error) { return f(ctx, in) }
}
