package httpapi

import (
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
)

// followPath begins the calls that a continuous backup makes every few seconds.
const followPath = " /v1/backup/follow/"

func (s *Server) followRoutes() {
	s.admin("GET /v1/backup/follow/workers", whole(http.StatusOK, s.Followers.Roster))
	s.admin("GET /v1/backup/follow/workers/{node}", s.readNews, "question")
	s.admin("GET /v1/backup/follow/names", s.listChanged, "of", "after", "within", "since")
	s.admin("GET /v1/backup/follow/names/{stored}", s.captureTail, "after")
	s.admin("GET /v1/backup/follow/cluster", whole(http.StatusOK, s.Tenants.Stored))
	s.admin("GET /v1/backup/follow/audit", whole(http.StatusOK, s.Audit.Hours))
	s.admin("GET /v1/backup/follow/audit/{id}", named(s.Audit.Files))
	s.admin("GET /v1/backup/follow/audit/{id}/{file}", s.readAuditFile, "size")
	s.adminReading("PUT /v1/backup/follow/mark", withBody(http.StatusOK, unnamed(s.Fleet.NoteMark)))
}

func (s *Server) readNews(w *exchange, r *http.Request) error {
	question, err := hex.DecodeString(r.FormValue("question"))
	if err != nil {
		return api.Errorf(api.BadRequest, "question must be in hexadecimal")
	}
	return w.replyBytes(s.Followers.News(r.Context(), subject(r), question), nil)
}

func (s *Server) listChanged(w *exchange, r *http.Request) error {
	within, err := time.ParseDuration(r.FormValue("within"))
	since, sinceErr := time.Parse(time.RFC3339, r.FormValue("since"))
	if err != nil || sinceErr != nil || within <= 0 {
		return api.Errorf(api.BadRequest, "within must be a duration, such as 10s, and since a time")
	}
	within = min(max(within, s.Tenants.Pages.Clock().Now().Sub(since)), math.MaxInt64/2) // storage adds to it
	return s.listStoredWithin(w, r, within)
}

func (s *Server) captureTail(w *exchange, r *http.Request) error {
	var known *lease.Pos
	if after := r.FormValue("after"); after != "" {
		known = new(lease.Pos)
		if _, err := fmt.Sscanf(after, "%d-%x", &known.TXID, &known.Sum); err != nil {
			return api.Errorf(api.BadRequest, "after must be a txid, a hyphen, and the log's hash in hexadecimal")
		}
	}
	tail, err := s.Followers.CaptureTail(r.Context(), subject(r), known)
	return w.reply(http.StatusOK, tail, err)
}

func (s *Server) readAuditFile(w *exchange, r *http.Request) error {
	return readFile(w, r, s.Audit.ReadFile)
}
