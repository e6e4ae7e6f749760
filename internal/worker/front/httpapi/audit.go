package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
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
	"paddock/internal/base/timing"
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

func (c caller) callEvent(w *exchange, r *http.Request, status int) api.AuditEvent {
	tenant, body := "", string(w.body[:min(len(w.body), maxAuditedBody)])
	if strings.Contains(r.Pattern, " /v1/tenants/") {
		tenant = r.PathValue("name")
	}
	var named struct{ Tenant string } // as by a skip or a release of migrations
	if tenant == "" && json.Unmarshal(w.body, &named) == nil {
		tenant = named.Tenant
	}
	return c.event(r.Method+" "+r.URL.RequestURI(), tenant, body, status)
}

// beginCall comes before a call other than SQL runs, and reads as much of its body as the log keeps.
func (s *Server) beginCall(c caller, w *exchange, r *http.Request) (err error) {
	if !audited(r) {
		return nil
	}
	start, err := io.ReadAll(io.LimitReader(r.Body, maxAuditedBody))
	if err != nil {
		return api.Errorf(api.BadRequest, "reading the request: %v", err)
	}
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	if text := trimJSON(start); bytes.HasPrefix(text, []byte("{")) {
		w.body = text
	}
	w.begun = s.Audit.Begin(c.callEvent(w, r, 0))
	return nil
}

// auditCall records a call other than SQL, before its answer leaves.
func (s *Server) auditCall(c caller, w *exchange, r *http.Request, took time.Duration) {
	status := w.x.Response.StatusCode()
	if !audited(r) && !denied(status) {
		return
	}
	e := c.callEvent(w, r, status)
	s.Audit.End(w.begun, e)
	if w.begun != (audit.Call{}) && took < timing.Hold { // after which its answer has no time to spare
		s.Audit.Sync()
	}
	if !denied(status) {
		s.Logger.Info("admin action", "method", r.Method, "path", r.URL.Path, "body", e.Detail, "status", status, "by", c.Who(), "from", c.from.String(), "took", took)
	}
}

// beginSQL comes before SQL with a token for all tenants runs. It waits for the disk.
func (s *Server) beginSQL(req *sqlRequest) {
	req.statements = statementsOf(req.body, req.Op == call.Cursor)
	req.begun = s.Audit.Begin(req.caller.event("SQL", req.Tenant, req.statements, 0))
}

// auditSQL records SQL that came with a token for all tenants, or whose token was refused.
func (s *Server) auditSQL(req *sqlRequest, err error) {
	status := http.StatusOK
	if err != nil {
		status = call.AsRefusal(err).Code.Status()
	}
	switch {
	case denied(status):
		s.Audit.End(req.begun, req.caller.event("SQL", req.Tenant, "", status))
	case req.begun != audit.Call{}:
		s.Audit.End(req.begun, req.caller.event("SQL", req.Tenant, req.statements, status))
	case req.caller.Admin:
		s.Audit.Add(req.caller.event("SQL", req.Tenant, statementsOf(req.body, req.Op == call.Cursor), status))
	}
	req.begun = audit.Call{}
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
