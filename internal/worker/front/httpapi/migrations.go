package httpapi

import (
	"context"
	"encoding/json"
	"net/http"

	"paddock/api"
	"paddock/internal/worker/tenant/migrate"
)

// maxFolder has room for all of a group's migrations, however their JSON is escaped.
const maxFolder = 8 * migrate.MaxSQL

func (s *Server) migrationRoutes() {
	s.inGroup("GET /v1/migrations", func(m *migrate.Fleet) bodyHandler {
		return withNoBody(func(w *exchange, r *http.Request) error {
			status, err := m.Status(r.Context(), r.FormValue("after"))
			return w.reply(http.StatusOK, status, err)
		})
	}, "after")
	s.inGroup("POST /v1/migrations", func(m *migrate.Fleet) bodyHandler {
		return func(w *exchange, r *http.Request) error {
			var order api.AddMigrations
			if err := w.decodeUpTo(r, &order, maxFolder); err != nil {
				return err
			}
			rollout, err := m.AddNoting(r.Context(), order, func(steps []migrate.Step) { w.parts = partsOf(order, steps) })
			return w.reply(http.StatusCreated, rollout, err)
		}
	})
	s.inGroup("POST /v1/migrations/dry-run", func(m *migrate.Fleet) bodyHandler { return withBody(http.StatusOK, unnamed(m.DryRun)) })
	s.inGroup("POST /v1/migrations/sweep", func(m *migrate.Fleet) bodyHandler { return withBody(http.StatusOK, unnamed(m.Sweep)) })
	s.inGroup("POST /v1/migrations/release", func(m *migrate.Fleet) bodyHandler { return withBody(http.StatusOK, unnamed(m.Release)) })
	s.adminReading("POST /v1/migrations/confirm", withNoBody(func(w *exchange, r *http.Request) error {
		told, err := s.Migrations.Confirm(r.Context())
		return w.reply(http.StatusOK, told, err)
	}))
	s.inGroup("PUT /v1/migrations/{id}", func(m *migrate.Fleet) bodyHandler { return withBody(http.StatusOK, m.Amend) })
	s.inGroup("PUT /v1/migrations/{id}/audience", func(m *migrate.Fleet) bodyHandler { return withBody(http.StatusOK, m.SetAudience) })
	s.inGroup("GET /v1/migrations/{id}/tenants", func(m *migrate.Fleet) bodyHandler {
		return withNoBody(func(w *exchange, r *http.Request) error {
			takers, err := m.Takers(r.Context(), subject(r), r.FormValue("after"))
			return w.reply(http.StatusOK, takers, err)
		})
	}, "after")
	s.inGroup("POST /v1/migrations/{id}/pause", func(m *migrate.Fleet) bodyHandler {
		return withNoBody(func(w *exchange, r *http.Request) error {
			switch r.FormValue("for") {
			case "":
				return named(s.confirmed(m.Pause))(w, r)
			case "roll-back":
				return named(s.confirmed(m.RollBack))(w, r)
			}
			return api.Errorf(api.BadRequest, `"for" must be roll-back, or left out`)
		})
	}, "for")
	s.inGroup("POST /v1/migrations/{id}/stay", func(m *migrate.Fleet) bodyHandler { return withNoBody(named(s.confirmed(m.Stay))) })
	s.inGroup("POST /v1/migrations/{id}/resume", func(m *migrate.Fleet) bodyHandler { return withNoBody(named(m.Resume)) })
	s.inGroup("POST /v1/migrations/{id}/retry", func(m *migrate.Fleet) bodyHandler { return withNoBody(named(m.Retry)) })
	s.inGroup("POST /v1/migrations/{id}/skip", func(m *migrate.Fleet) bodyHandler { return withBody(http.StatusOK, m.Skip) })
}

// confirmed makes a call that pauses a migration fail unless no worker can begin that any more.
func (s *Server) confirmed(pause func(context.Context, string) (api.Rollout, error)) func(context.Context, string) (api.Rollout, error) {
	return func(ctx context.Context, name string) (api.Rollout, error) {
		rollout, err := pause(ctx, name)
		if err == nil && len(rollout.Silent) > 0 {
			rollout.Silent, err = nil, s.Fleet.Confirm(ctx)
		}
		return rollout, err
	}
}

// partsOf returns what the audit log says of a call that adds the steps. Its body begins with the oldest file of a folder.
func partsOf(order api.AddMigrations, steps []migrate.Step) (parts [][]byte) {
	note := func(m *api.Migration) {
		part, _ := json.Marshal(struct { // of plain structs
			api.Baseline
			*api.Migration
		}{order.Baseline, m})
		parts = append(parts, part)
	}
	for _, step := range steps {
		note(&step.Migration)
	}
	if len(steps) == 0 {
		note(nil)
	}
	return parts
}

// inGroup serves a call about the migrations of the group that ?group= names.
func (s *Server) inGroup(pattern string, handlerOf func(*migrate.Fleet) bodyHandler, parameters ...string) {
	s.adminReading(pattern, func(w *exchange, r *http.Request) error {
		m, err := s.Migrations.Of(r.Context(), r.URL.Query().Get("group"))
		if err != nil {
			return err
		}
		return handlerOf(m)(w, r)
	}, append(parameters, "group")...)
}

// unnamed suits f to a path that has no subject.
func unnamed[In, Out any](f func(context.Context, In) (Out, error)) func(context.Context, string, In) (Out, error) {
	return func(ctx context.Context, _ string, in In) (Out, error) { return f(ctx, in) }
}
