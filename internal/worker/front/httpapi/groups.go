package httpapi

import (
	"encoding/json"
	"net/http"

	"paddock/api"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/tenant"
)

func (s *Server) groupRoutes() {
	s.admin("GET /v1/groups", whole(http.StatusOK, s.Migrations.Groups))
	s.admin("GET /v1/groups/{name}", named(s.Migrations.Group))
	s.adminReading("PUT /v1/groups/{name}", withBody(http.StatusOK, s.Migrations.CreateGroup))
	s.admin("DELETE /v1/groups/{name}", done(s.Migrations.DeleteGroup))
	s.adminReading("PUT /v1/groups/{name}/limits", s.limitGroup)
	s.adminReading("PATCH /v1/groups/{name}/limits", s.limitGroup)
}

func (s *Server) limitGroup(w *exchange, r *http.Request) error {
	given := map[string]json.RawMessage{}
	if err := w.decode(r, &given); err != nil {
		return err
	}
	body, _ := json.Marshal(admin.SpellOutLimits(given)) // it has just been JSON
	if _, err := tenant.ParseLimits(body); err != nil {
		return err
	}
	group, err := s.Migrations.ChangeLimits(r.Context(), subject(r), func(limits *api.Limits) error {
		if r.Method == http.MethodPut {
			*limits = api.Limits{}
		}
		return json.Unmarshal(body, limits)
	})
	return w.reply(http.StatusOK, group, err)
}
