package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/rights"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/feed"
)

const (
	rowsRoute, ownRowsRoute = "GET /db/{name}/changes", "GET /changes"
	noticesRoute            = "GET /v1/changes"
	maxWait                 = 5 * time.Minute
)

func (s *Server) feedRoutes() {
	s.replicaRoutes()
	s.admin(rowsRoute, s.serveFeed(s.beginRows), "after", "wait")
	s.admin(ownRowsRoute, s.serveFeed(s.beginRows), "after", "wait")
	s.admin(noticesRoute, s.serveFeed(func(r *http.Request, _ token.Claims) (feed.Stream, error) {
		return s.Feeds.Tenants(r.Context(), cursorOf(r, "cursor"), r.FormValue("part"))
	}), "cursor", "part", "wait")
}

func readsRows(r *http.Request) bool { return r.Pattern == rowsRoute || r.Pattern == ownRowsRoute }

// tenantOf returns the tenant that a call below a database's URL is for, and the caller's grant.
func tenantOf(r *http.Request, claims token.Claims) (string, call.Grant, error) {
	switch {
	case claims.Tenant != "":
		return claims.Tenant, claims.Grant, nil
	case subject(r) == "":
		return "", call.Grant{}, api.Errorf(api.BadRequest, "the token names no tenant: use /db/TENANT%.80s", r.URL.Path)
	}
	return subject(r), call.Grant{Admin: true}, nil
}

// inForce returns a check that the request's token is still valid, which outlasts the handler.
func (s *Server) inForce(w *exchange) func(context.Context) error {
	text, _ := httpconn.BearerToken(w.x)
	text = bytes.Clone(text)
	return func(ctx context.Context) error {
		_, err := s.Tokens.Check(ctx, text)
		return err
	}
}

func (s *Server) beginRows(r *http.Request, claims token.Claims) (feed.Stream, error) {
	tenant, grant, err := tenantOf(r, claims)
	if err != nil {
		return nil, err
	}
	return s.Feeds.Rows(r.Context(), tenant, grant, cmp.Or(cursorOf(r, "after"), api.AfterSnapshot))
}

// permit says why a token may not make a call other than SQL. A tenant's can only be allowed that tenant's feeds.
func permit(claims token.Claims, scope api.Scope, r *http.Request) error {
	switch {
	case claims.Allows(scope):
		return nil
	case !readsRows(r) && !syncsReplica(r) || claims.Tenant == "":
		return token.ErrNeeds(scope)
	case claims.Tenant != cmp.Or(subject(r), claims.Tenant):
		return api.Errorf(api.Forbidden, "the token is for another tenant")
	case !claims.Rights.ReadsAll():
		return api.Errorf(api.Forbidden, "a feed or a replica has every table, so it needs a token with the right %s:read", rights.AnyTable)
	case !claims.Changes && !showsOnlyThePresent(r):
		return errNeedsChanges(claims.Tenant)
	}
	return nil
}

func errNeedsChanges(tenant string) error {
	return api.Errorf(api.Forbidden, "this reads the tenant's history, which shows deleted rows, so it needs a token that was made with `paddock tenant token %s --changes`", tenant)
}

// cursorOf prefers the header, with which a client of server-sent events asks for the same URL again.
func cursorOf(r *http.Request, parameter string) string {
	return cmp.Or(r.Header.Get("Last-Event-ID"), strings.TrimSpace(r.FormValue(parameter)))
}

func (s *Server) serveFeed(begin func(*http.Request, token.Claims) (feed.Stream, error)) handler {
	return func(w *exchange, r *http.Request) error {
		wait, err := time.ParseDuration(cmp.Or(r.FormValue("wait"), "0"))
		if err != nil || wait < 0 || wait > maxWait {
			return api.Errorf(api.BadRequest, "wait must be a time like 30s, and at most 5m")
		}
		claims, err := s.authenticate(w.x)
		if err = cmp.Or(err, httpconn.CanStream(w.x)); err != nil {
			return err
		}
		stream, err := begin(r, claims)
		if err != nil {
			return err
		}
		terms := feed.Terms{Events: strings.Contains(r.Header.Get("Accept"), api.ContentEvents), Wait: wait, InForce: s.inForce(w)}
		if w.Header().Set("Content-Type", api.ContentLines); terms.Events {
			w.Header().Set("Content-Type", api.ContentEvents)
		}
		w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the events back
		connected := httpconn.Context(w.x)
		httpconn.Stream(w.x, func(to io.Writer) error { // which outlasts the handler
			ctx, cancel := context.WithCancel(connected)
			defer cancel()
			defer context.AfterFunc(s.running, cancel)()
			return stream.Run(ctx, to, terms)
		}, stream.Abandon)
		return nil
	}
}
