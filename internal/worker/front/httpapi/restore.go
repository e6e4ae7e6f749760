package httpapi

import (
	"encoding/json"
	"net/http"

	"paddock/api"
	"paddock/internal/worker/front/audit"
)

const (
	// maxRebuild has room for the largest cluster record, whose migrations are in base64.
	maxRebuild = 24 << 20

	rebuildRoute = "PUT /v1/backup/restores/{id}"
	// restoreProgressRoute is polled, and gives out no tenant's data.
	restoreProgressRoute = "GET /v1/backup/restores"
)

func (s *Server) restoreRoutes() {
	s.adminReading(rebuildRoute, s.beginRebuild)
	s.admin(restoreProgressRoute, whole(http.StatusOK, s.Fleet.RebuildProgress))
	s.admin("POST /v1/backup/restores/finish", done(s.Fleet.FinishRebuild))
}

func (s *Server) beginRebuild(w *exchange, r *http.Request) error {
	var order api.Rebuild
	err := w.decodeUpTo(r, &order, maxRebuild)
	// This is what the logs keep, so it must never have the bucket's keys.
	place, without := auditedText(order.Place), auditedList(order.Without, audit.MaxDetail/len(`"a",`))
	w.body, _ = json.Marshal(map[string]any{"place": place, "without": without, "keep_tokens": order.KeepTokens, "dry_run": order.DryRun}) // such values can't fail
	if err != nil {
		return err
	}
	token, err := s.Fleet.BeginRebuild(r.Context(), subject(r), order)
	return w.reply(http.StatusOK, token, err)
}

func (s *Server) restoreTenant(w *exchange, r *http.Request) error {
	var at api.Restore
	if err := w.decode(r, &at); err != nil {
		return err
	}
	restored, err := s.Tenants.Restore(r.Context(), subject(r), at, r.Header.Get(api.HeaderKey))
	return w.reply(http.StatusOK, restored, err)
}
