package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/sqltext"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/query"
)

const (
	queryRoute, fixRoute = "POST /v1/query", "POST /v1/fix"
	// maxQueryBody holds the longest list of tenants.
	maxQueryBody = 16 << 20
	// auditedNames is how many of that list an audit event has.
	auditedNames = 3
)

func (s *Server) queryRoutes() {
	s.adminReading(queryRoute, func(w *exchange, r *http.Request) error {
		var fix api.Fix
		return s.serveQuery(w, r, &fix, &fix.Query, func(ctx context.Context) (*query.Run, error) { return s.Queries.Query(ctx, fix.Query) })
	})
	s.adminReading(fixRoute, func(w *exchange, r *http.Request) error {
		fix := api.Fix{Run: r.Header.Get(api.HeaderRun)}
		return s.serveQuery(w, r, &fix, &fix, func(ctx context.Context) (*query.Run, error) { return s.Queries.Fix(ctx, fix) })
	})
}

// serveQuery decodes the request into body, which is all or a part of fix.
func (s *Server) serveQuery(w *exchange, r *http.Request, fix *api.Fix, body any, begin func(context.Context) (*query.Run, error)) error {
	document, err := s.SQL.ReadDocument(r.Context(), r.Body, maxQueryBody)
	defer document.Memory.Release() // by when the query counts among those that run
	if err == nil {
		err = w.unmarshal(document.Text, body)
	}
	if w.body = withoutValues(*fix); err != nil {
		return err
	}
	if fix.AtTag != "" {
		if claims, err := s.authenticate(w.x); err != nil || !claims.Allows(api.ScopeData) { // the past shows deleted rows
			return cmp.Or(err, token.ErrNeeds(api.ScopeData))
		}
	}
	if err := httpconn.CanStream(w.x); err != nil {
		return err
	}
	run, err := begin(r.Context())
	if err != nil {
		return err
	}
	connected, source := httpconn.Context(w.x), call.SourceOf(r.Context())
	w.Header().Set("Content-Type", api.ContentLines)
	w.Header().Set("X-Accel-Buffering", "no")       // or nginx spools tenants' rows to its disk, and lets a fix run far ahead of its reader
	httpconn.Stream(w.x, func(to io.Writer) error { // which outlasts the handler
		ctx, stop := s.Tokens.While(connected, source)
		defer stop()
		return run.Stream(ctx, call.GuardedWriter{Writer: to, Check: func() error { return s.Tokens.Recheck(source) }})
	}, run.Abandon)
	return nil
}

// withoutValues describes a query or a fix for the audit log, which holds no tenant's data.
func withoutValues(fix api.Fix) []byte {
	fix.Tenants = auditedList(fix.Tenants, auditedNames)
	for _, text := range []*string{&fix.Group, &fix.Prefix, &fix.Key, &fix.After, &fix.AtTag} {
		*text = auditedText(*text)
	}
	text, _ := json.Marshal(struct { // of plain fields
		api.Selector
		Key    string `json:"key,omitempty"`
		DryRun bool   `json:"dry_run,omitempty"`
		After  string `json:"after,omitempty"`
		AtTag  string `json:"at_tag,omitempty"`
		SQL    string `json:"sql"`
	}{fix.Selector, fix.Key, fix.DryRun, fix.After, fix.AtTag, string(sqltext.AppendMasked(nil, []byte(fix.SQL), audit.MaxDetail))})
	return text
}
