package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/audit"
)

const (
	maxAuditedBody = 1 << 10
	maxAuditedPath = 200
	auditWait      = 9 * time.Second
)

// A caller is whoever sent a request.
type caller struct {
	token.Claims
	from net.Addr
}

func (c caller) event(action, tenant, detail string, status int) api.AuditEvent {
	host, _, _ := net.SplitHostPort(c.from.String())
	return api.AuditEvent{
		Token: c.Who(), From: host, Status: status, Detail: detail,
		Action: action[:min(len(action), maxAuditedPath)], Tenant: tenant[:min(len(tenant), maxAuditedPath)],
	}
}

func denied(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// audited says whether a call changes something, or gives out tenants' data. A backup or a restore counts
// once, by its calls about the cluster, and not for each name.
func audited(r *http.Request) bool {
	if strings.Contains(r.Pattern, " /v1/backup/") {
		return r.PathValue("stored") == "" && r.URL.Query().Get("after") == ""
	}
	return r.Method != http.MethodGet || strings.HasSuffix(r.Pattern, "/export") || strings.Contains(r.Pattern, "/debug/")
}

// auditCall records a call other than SQL, once it is answered.
func (s *Server) auditCall(c caller, w *exchange, r *http.Request, took time.Duration) {
	status := w.x.Response.StatusCode()
	if !audited(r) && !denied(status) {
		return
	}
	tenant, body := "", string(w.body[:min(len(w.body), maxAuditedBody)])
	if strings.Contains(r.Pattern, " /v1/tenants/") {
		tenant = r.PathValue("name")
	}
	var named struct{ Tenant string } // as by a skip or a release of migrations
	if tenant == "" && json.Unmarshal(w.body, &named) == nil {
		tenant = named.Tenant
	}
	s.Audit.Add(c.event(r.Method+" "+r.URL.RequestURI(), tenant, body, status))
	if !denied(status) {
		s.Logger.Info("admin action", "method", r.Method, "path", r.URL.Path, "body", body, "status", status, "by", c.Who(), "from", c.from.String(), "took", took)
	}
}

// auditSQL records SQL that came with a token for all tenants, or whose token was refused.
func (s *Server) auditSQL(req *sqlRequest, err error) {
	status := http.StatusOK
	if err != nil {
		status = call.AsRefusal(err).Code.Status()
	}
	switch {
	case denied(status):
		s.Audit.Add(req.caller.event("SQL", req.Tenant, "", status))
	case req.caller.Admin:
		s.Audit.Add(req.caller.event("SQL", req.Tenant, statementsOf(req.body, req.Op == call.Cursor), status))
	}
}

var decodedBodies = sync.Pool{New: func() any { return new(hrana.Body) }}

// statementsOf returns the start of a request's statements, each once, without their values.
func statementsOf(body []byte, cursor bool) string {
	if len(body) > admit.SmallBody {
		return "(a large request)"
	}
	decoded := decodedBodies.Get().(*hrana.Body)
	defer decodedBodies.Put(decoded)
	if decoded.Decode(body, cursor, nil) != nil {
		return "(not Hrana)"
	}
	var text []byte
	var listed [][]byte
	add := func(sql hrana.SQL) {
		before := len(text)
		text = sqltext.AppendMasked(text, sql.Text, maxAuditedBody)
		if len(text) > before {
			text = append(text, "; "...)
		}
		if stmt := text[before:]; slices.ContainsFunc(listed, func(earlier []byte) bool { return bytes.Equal(earlier, stmt) }) {
			text = text[:before]
		} else {
			listed = append(listed, stmt)
		}
	}
	for _, request := range decoded.Requests {
		add(request.SQL)
		for _, step := range request.Steps {
			add(step.SQL)
		}
	}
	return strings.TrimSuffix(string(text), "; ")
}

func (s *Server) readAudit(w *exchange, r *http.Request) error {
	q := audit.Query{Since: time.Now().Add(-24 * time.Hour), Tenant: r.FormValue("tenant"), Token: r.FormValue("token")}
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
