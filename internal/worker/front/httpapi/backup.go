package httpapi

import (
	"net/http"
	"strconv"

	"paddock/api"
	"paddock/internal/base/lease"
)

func (s *Server) backupRoutes() {
	s.admin("GET /v1/backup/cluster", whole(http.StatusOK, s.Tenants.Stored))
	s.admin("GET /v1/backup/names", s.listStored, "of", "after")
	s.admin("GET /v1/backup/names/{stored}", named(s.Tenants.Capture))
	s.admin("GET /v1/backup/names/{stored}/files/{file}", s.readStored, "size")
	s.admin("PUT /v1/backup/latest", withBody(http.StatusOK, unnamed(s.Fleet.NoteBackup)))

	s.admin("PUT /v1/backup/restores/{id}", withBody(http.StatusOK, s.Fleet.BeginRebuild))
	s.admin("POST /v1/backup/names/{stored}", withBody(http.StatusOK, s.Tenants.ReserveStored))
	s.admin("PUT /v1/backup/names/{stored}/files/{file}", s.writeStored, "lease")
	s.admin("PUT /v1/backup/names/{stored}", s.publishStored, "lease")
	s.admin("POST /v1/backup/restores/finish", done(s.Fleet.FinishRebuild))
}

func (s *Server) listStored(w *exchange, r *http.Request) error {
	list, err := s.Tenants.ListStored(r.Context(), r.FormValue("of") == "templates", r.FormValue("after"))
	return w.reply(http.StatusOK, list, err)
}

func (s *Server) readStored(w *exchange, r *http.Request) error {
	size, err := strconv.Atoi(r.FormValue("size"))
	if err != nil {
		return api.Errorf(api.BadRequest, "size must be the file's, in bytes")
	}
	data, err := s.Tenants.ReadStored(r.Context(), subject(r), r.PathValue("file"), size)
	if err == nil {
		w.x.SetContentType("application/octet-stream")
		w.x.Response.SetBodyRaw(data)
	}
	return err
}

func (s *Server) writeStored(w *exchange, r *http.Request) error {
	return w.reply(http.StatusNoContent, nil, s.Tenants.WriteStored(r.Context(), subject(r), r.PathValue("file"), reservation(r), r.Body))
}

func (s *Server) publishStored(w *exchange, r *http.Request) error {
	var stored api.Stored
	if err := w.decode(r, &stored); err != nil {
		return err
	}
	return w.reply(http.StatusNoContent, nil, s.Tenants.PublishStored(r.Context(), subject(r), reservation(r), stored))
}

// reservation returns the lease that a restore's request names, or 0.
func reservation(r *http.Request) lease.Number {
	n, _ := strconv.ParseUint(r.URL.Query().Get("lease"), 10, 64)
	return lease.Number(n)
}
