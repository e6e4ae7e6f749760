package entry

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/audit"
)

// beginAudit comes before SQL with a token for all tenants runs. It waits for the disk.
func (r *request) beginAudit() error {
	statements, hasSQL := statementsOf(r.body, r.Op == call.Cursor)
	if !hasSQL {
		return nil
	}
	if err := r.entry.Audit.Admit(); err != nil {
		return err
	}
	r.statements, r.begun = statements, r.entry.Audit.Begin(r.event(statements, 0))
	return nil
}

// endAudit records SQL that came with a token for all tenants, or whose token was refused.
func (r *request) endAudit(err error) {
	status := http.StatusOK
	if err != nil {
		status = call.AsRefusal(err).Code.Status()
	}
	switch {
	case audit.Denied(status):
		r.entry.Audit.End(r.begun, r.event("", status))
	case r.begun != audit.Call{}:
		r.entry.Audit.End(r.begun, r.event(r.statements, status))
	case r.caller.Admin && err != nil:
		statements, _ := statementsOf(r.body, r.Op == call.Cursor)
		r.entry.Audit.Add(r.event(statements, status))
	}
	r.begun = audit.Call{}
}

// event is its tenant's, even if the request has a read-only name.
func (r *request) event(statements string, status int) api.AuditEvent {
	action := "SQL"
	tenant, moment, past := strings.Cut(r.Tenant, api.MomentSeparator)
	if past {
		action += " " + api.MomentSeparator + moment
	}
	return r.caller.Event(action, tenant, statements, status)
}

var decodedBodies = sync.Pool{New: func() any { return new(hrana.Body) }}

// statementsOf returns the start of a request's statements, each once, without their values.
// A request has no SQL if it only opens a stream, asks whether that is in a transaction, or closes it.
func statementsOf(body []byte, cursor bool) (_ string, hasSQL bool) {
	if len(body) > admit.SmallBody {
		return "(a large request)", true
	}
	decoded := decodedBodies.Get().(*hrana.Body)
	defer decodedBodies.Put(decoded)
	if decoded.Decode(body, cursor, nil) != nil {
		return "(not Hrana)", true
	}
	var text []byte
	var listed [][]byte
	add := func(sql sqlcall.SQL) {
		before := len(text)
		text = sqltext.AppendMasked(text, sql.Text, audit.MaxDetail)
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
		hasSQL = hasSQL || request.Type != sqlcall.GetAutocommit && request.Type != sqlcall.Close
		add(request.SQL)
		for _, step := range request.Steps {
			add(step.SQL)
		}
	}
	return strings.TrimSuffix(string(text), "; "), hasSQL
}
