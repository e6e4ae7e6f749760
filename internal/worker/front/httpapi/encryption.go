package httpapi

import (
	"cmp"
	"net/http"

	"paddock/api"
)

func (s *Server) encryptionRoutes() {
	t := s.Tenants
	s.admin("GET /v1/groups/{name}/encryption", named(t.GroupEncryption))
	s.adminReading("PUT /v1/groups/{name}/encryption", withBody(http.StatusOK, t.EncryptGroup))
	s.admin("GET /v1/tenants/{name}/key", named(t.TenantKey))
	s.admin("GET /v1/tenants/{name}/key/check", named(t.CheckKey))
	s.adminReading("PUT /v1/tenants/{name}/key", withBody(http.StatusOK, t.SetTenantKey))
	s.adminReading("POST /v1/tenants/{name}/shred", s.shredTenant)

	s.admin("GET /v1/backup/keys", func(w *exchange, r *http.Request) error {
		list, err := t.ListKeys(r.Context(), r.FormValue("tenant"), r.FormValue("after"))
		return w.reply(http.StatusOK, list, err)
	}, "tenant", "after")
	s.admin("GET /v1/backup/key-changes", whole(http.StatusOK, t.KeyChanges))
	s.admin("GET /v1/backup/keys/{stored}", named(t.StoredKey))
	s.adminReading("PUT /v1/backup/keys", withBody(http.StatusOK, unnamed(s.Fleet.NoteKeyBackup)))
	s.adminReading("POST /v1/backup/keys/forget", withBody(http.StatusOK, unnamed(s.Fleet.ForgetKeyBackup)))
}

func (s *Server) shredTenant(w *exchange, r *http.Request) error {
	var how api.Shred
	if err := cmp.Or(w.decode(r, &how), needDeadline(r)); err != nil {
		return err
	}
	if id := r.Header.Get(api.HeaderTenantID); id != "" {
		if err := s.Tenants.CheckID(r.Context(), subject(r), id); err != nil {
			return err
		}
	}
	done, err := s.Tenants.Shred(r.Context(), subject(r), how)
	return w.reply(http.StatusOK, done, err)
}
