package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"paddock/api"
)

const (
	storedHeadsRoute = "POST /v1/backup/heads"
	cursorRoute      = "PUT /v1/backup/cursor"
)

func (s *Server) backupRoutes() {
	s.admin("GET /v1/backup/cluster", whole(http.StatusOK, s.Tenants.Stored))
	s.admin("GET /v1/backup/names", s.listStored, "of", "after", "tags")
	s.admin("GET /v1/backup/changes", s.storedChanges, "place", "snapshot")
	s.adminReading(storedHeadsRoute, withBody(http.StatusOK, unnamed(s.Tenants.StoredHeads)))
	s.adminReading(cursorRoute, withBody(http.StatusOK, unnamed(s.Tenants.SaveCursor)))
	s.admin("GET /v1/backup/names/{stored}", named(s.Tenants.Capture))
	s.admin("GET /v1/backup/names/{stored}/ready", named(s.Tenants.AwaitWriter))
	s.admin("GET /v1/backup/names/{stored}/fate", named(s.Tenants.Fate))
	s.admin("GET /v1/backup/names/{stored}/files/{file}", s.readStored, "size")
	s.admin("GET /v1/backup/names/{stored}/deleted/{tenant}", func(w *exchange, r *http.Request) error {
		stored, err := s.Tenants.CaptureDeleted(r.Context(), subject(r), r.PathValue("tenant"), r.FormValue("kept") == "true")
		return w.reply(http.StatusOK, stored, err)
	}, "kept")
	s.adminReading("PUT /v1/backup/latest", withBody(http.StatusOK, unnamed(s.Fleet.NoteBackup)))
	s.followRoutes()
	s.restoreRoutes()
}

func (s *Server) listStored(w *exchange, r *http.Request) error { return s.listStoredWithin(w, r, 0) }

func (s *Server) listStoredWithin(w *exchange, r *http.Request, within time.Duration) error {
	of := r.FormValue("of")
	if of == "kept" {
		list, err := s.Tenants.ListKept(r.Context(), r.FormValue("after"))
		return w.reply(http.StatusOK, list, err)
	}
	if of != "" && of != "tenants" && of != "templates" {
		return api.Errorf(api.BadRequest, "of must be tenants, templates or kept")
	}
	list, err := s.Tenants.ListStored(r.Context(), of == "templates", r.FormValue("after"), within, r.FormValue("tags") == "true")
	return w.reply(http.StatusOK, list, err)
}

func (s *Server) storedChanges(w *exchange, r *http.Request) error {
	place, err := strconv.ParseUint(r.FormValue("place"), 10, 64)
	if err != nil {
		return api.Errorf(api.BadRequest, "place must be the number of a backup's place")
	}
	changes, err := s.Tenants.StoredChanges(r.Context(), place, r.FormValue("snapshot"))
	return w.reply(http.StatusOK, changes, err)
}

func (s *Server) readStored(w *exchange, r *http.Request) error {
	return readFile(w, r, s.Tenants.ReadStored)
}

func readFile(w *exchange, r *http.Request, read func(ctx context.Context, name, file string, size int) ([]byte, error)) error {
	size, err := strconv.Atoi(r.FormValue("size"))
	if err != nil {
		return api.Errorf(api.BadRequest, "size must be the file's, in bytes")
	}
	return w.replyBytes(read(r.Context(), subject(r), r.PathValue("file"), size))
}

func (w *exchange) replyBytes(data []byte, err error) error {
	if err == nil {
		w.x.SetContentType("application/octet-stream")
		w.x.Response.SetBodyRaw(data)
	}
	return err
}
