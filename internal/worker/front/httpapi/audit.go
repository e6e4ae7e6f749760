package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/timing"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/front/audit"
)

const auditWait = 9 * time.Second

// audited says whether a call changes something, or gives out tenants' data. A backup or a restore counts
// once, by its calls about the cluster, and not for each name.
func audited(r *http.Request) bool {
	if strings.Contains(r.Pattern, " /v1/backup/") {
		return r.PathValue("stored") == "" && r.URL.Query().Get("after") == "" && r.Pattern != restoreProgressRoute && r.Pattern != storedHeadsRoute && r.Pattern != cursorRoute && !strings.Contains(r.Pattern, followPath)
	}
	if readsRows(r) { // likewise, by its start
		_, resumes := commits.ParsePosition(cursorOf(r, "after"))
		return !resumes
	}
	if syncsReplica(r) { // its handler has it recorded if it copies the whole tenant
		return false
	}
	return r.Method != http.MethodGet || strings.HasSuffix(r.Pattern, "/export") || strings.Contains(r.Pattern, "/debug/")
}

func callerOf(x *fasthttp.RequestCtx, claims token.Claims) audit.Caller {
	return audit.Caller{Claims: claims, From: x.RemoteAddr(), Request: httpconn.Tag(x).ID}
}

func callEvent(c audit.Caller, w *exchange, r *http.Request, status int) api.AuditEvent {
	tenant, body := "", detailOf(w.body)
	if strings.Contains(r.Pattern, " /v1/tenants/") || strings.Contains(r.Pattern, " /db/") {
		tenant, _, _ = strings.Cut(r.PathValue("name"), api.MomentSeparator)
	}
	var named struct{ Tenant string } // as by a skip or a release of migrations
	if tenant == "" && json.Unmarshal(w.body, &named) == nil {
		tenant = named.Tenant
	}
	return c.Event(r.Method+" "+r.URL.RequestURI(), tenant, body, status)
}

// beginCall comes before a call other than SQL runs, and reads as much of its body as the log keeps.
func (s *Server) beginCall(c audit.Caller, w *exchange, r *http.Request) (err error) {
	if !audited(r) {
		return nil
	}
	start, err := io.ReadAll(io.LimitReader(r.Body, audit.MaxDetail))
	if err != nil {
		return call.Unreadable(err)
	}
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	if text := trimJSON(start); bytes.HasPrefix(text, []byte("{")) && r.Pattern != queryRoute && r.Pattern != fixRoute && r.Pattern != rebuildRoute { // those hold values, or keys
		w.body = text
	}
	w.begun = s.Audit.Begin(callEvent(c, w, r, 0))
	return nil
}

// auditCall records a call other than SQL, before its answer leaves.
func (s *Server) auditCall(c audit.Caller, w *exchange, r *http.Request, took time.Duration) {
	status := w.x.Response.StatusCode()
	if !audited(r) && w.begun == (audit.Call{}) && !audit.Denied(status) {
		return
	}
	if len(w.parts) == 0 {
		w.parts = [][]byte{w.body}
	}
	begun := w.begun
	for _, part := range w.parts {
		w.body = part
		e := callEvent(c, w, r, status)
		s.Audit.End(begun, e)
		begun = audit.Call{}
		if !audit.Denied(status) {
			s.Logger.Info("admin action", "method", r.Method, "path", r.URL.Path, "body", e.Detail, "status", status, "by", c.Who(), "from", c.From.String(), "took", took,
				"request_id", e.RequestIDs)
		}
	}
	if w.begun != (audit.Call{}) && took < timing.Hold { // after which its answer has no time to spare
		s.Audit.Sync()
	}
}

func (s *Server) readAudit(w *exchange, r *http.Request) error {
	q := audit.Query{Since: s.Audit.Now().Add(-24 * time.Hour), Tenant: r.FormValue("tenant"), Token: r.FormValue("token")}
	for name, at := range map[string]*time.Time{"since": &q.Since, "until": &q.Until} {
		if text := r.FormValue(name); text != "" && at.UnmarshalText([]byte(text)) != nil {
			return api.Errorf(api.BadRequest, "%s must be a time like 2027-01-05T09:30:00Z", name)
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), auditWait)
	defer cancel()
	page, err := s.Audit.Read(ctx, q)
	if err != nil {
		return api.Errorf(api.Unavailable, "the audit log can't be read: %v", err)
	}
	return w.reply(http.StatusOK, page, nil)
}
