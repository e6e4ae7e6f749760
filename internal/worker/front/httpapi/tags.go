package httpapi

import (
	"context"
	"net/http"

	"paddock/api"
)

func (s *Server) tagRoutes() {
	t := s.Tenants
	s.admin("GET /v1/tag-key", whole(http.StatusOK, t.TagKey))

	s.admin("GET /v1/tenants/{name}/tags", named(t.Tags))
	s.admin("GET /v1/tenants/{name}/tags/{tag}", func(w *exchange, r *http.Request) error {
		tag, err := t.Tag(r.Context(), subject(r), r.PathValue("tag"))
		return w.reply(http.StatusOK, tag, err)
	})
	s.adminReading("PUT /v1/tenants/{name}/tags/{tag}", withTag(http.StatusCreated, t.CreateTag))
	s.adminReading("PATCH /v1/tenants/{name}/tags/{tag}", s.keepsTag(t.KeepTag))
	s.admin("DELETE /v1/tenants/{name}/tags/{tag}", removesTag(t.DeleteTag, false))
	s.admin("POST /v1/tenants/{name}/tags/{tag}/purge", removesTag(t.DeleteTag, true))

	s.admin("GET /v1/groups/{name}/tags", named(t.GroupTags))
	s.adminReading("PUT /v1/groups/{name}/tags/{tag}", withTag(http.StatusCreated, t.CreateGroupTag))
	s.adminReading("PATCH /v1/groups/{name}/tags/{tag}", s.keepsTag(t.KeepGroupTag))
	s.admin("DELETE /v1/groups/{name}/tags/{tag}", removesTag(t.DeleteGroupTag, false))
	s.admin("POST /v1/groups/{name}/tags/{tag}/purge", removesTag(t.DeleteGroupTag, true))

	s.admin("GET /v1/legal-holds", whole(http.StatusOK, t.LegalHolds))
	s.adminReading("PUT /v1/tenants/{name}/legal-hold", withBody(http.StatusOK, t.PlaceHold))
	s.admin("DELETE /v1/tenants/{name}/legal-hold", irreversible(done(t.LiftHold)))

	s.admin("GET /v1/groups/{name}/retention", named(t.GroupRetention))
	s.adminReading("PUT /v1/groups/{name}/retention", irreversibleIf(func(api.GroupRetention) bool { return true }, http.StatusOK, t.SetGroupRetention))
	s.admin("GET /v1/tenants/{name}/storage", named(t.StorageUsage))
}

func withTag[In any](status int, f func(ctx context.Context, of, tag string, in In) (api.Tag, error)) bodyHandler {
	return func(w *exchange, r *http.Request) error {
		return withBody(status, func(ctx context.Context, of string, in In) (api.Tag, error) {
			return f(ctx, of, r.PathValue("tag"), in)
		})(w, r)
	}
}

func (s *Server) keepsTag(f func(ctx context.Context, of, tag string, how api.KeepTag, mayDelete bool) (api.Tag, error)) bodyHandler {
	return func(w *exchange, r *http.Request) error {
		claims, err := s.authenticate(w.x)
		if err != nil {
			return err
		}
		return withTag(http.StatusOK, func(ctx context.Context, of, tag string, how api.KeepTag) (api.Tag, error) {
			return f(ctx, of, tag, how, claims.Allows(api.ScopeDelete))
		})(w, r)
	}
}

func removesTag(f func(ctx context.Context, of, tag string, purge bool) error, purge bool) handler {
	return irreversible(func(w *exchange, r *http.Request) error {
		return w.reply(http.StatusNoContent, nil, f(r.Context(), subject(r), r.PathValue("tag"), purge))
	})
}
