package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/stock"
	"paddock/internal/worker/feed"
	"paddock/internal/worker/feed/replica"
	"paddock/internal/worker/front/audit"
)

// The calls of embedded replicas, which also lie below /db/TENANT.
const (
	infoRoute   = "GET " + httpconn.InfoPath
	exportRoute = "GET /export/{generation}"
	framesRoute = "GET /sync/{generation}/{from}/{to}"
	pushRoute   = "POST /sync/{frames...}"
	pullRoute   = "POST " + httpconn.PullPath
)

func belowTenant(route string) string { return strings.Replace(route, " ", " /db/{name}", 1) }

func replicaPatterns() (patterns []string) {
	for _, route := range []string{infoRoute, exportRoute, framesRoute, pushRoute, pullRoute} {
		patterns = append(patterns, route, belowTenant(route))
	}
	return patterns
}

func syncsReplica(r *http.Request) bool { return slices.Contains(replicaPatterns(), r.Pattern) }

func showsOnlyThePresent(r *http.Request) bool {
	return syncsReplica(r) && r.PathValue("generation") == ""
}

func (s *Server) replicaRoutes() {
	for route, h := range map[string]bodyHandler{
		exportRoute: s.serveDownload(stock.LibSQL, s.beginExport), framesRoute: s.serveDownload(stock.LibSQL, s.beginFrames),
		pullRoute: s.serveDownload(stock.TursoSync, s.beginPull), pushRoute: refusePush,
	} {
		s.adminReading(route, h)
		s.adminReading(belowTenant(route), h)
	}
	s.public(infoRoute, s.info)
	s.public(belowTenant(infoRoute), s.info)
}

func (s *Server) replicaOf(w *exchange, r *http.Request) (feed.Caller, audit.Caller, error) {
	claims, err := s.authenticate(w.x)
	caller := feed.Caller{InForce: s.inForce(w)}
	if err == nil {
		caller.Tenant, caller.Grant, err = tenantOf(r, claims)
	}
	return caller, callerOf(w.x, claims), err
}

// info fails only for a bad token: see [httpconn.InfoPath].
func (s *Server) info(w *exchange, r *http.Request) error {
	generation := replica.NoGeneration
	err := s.guard(api.ScopeChanges, func(w *exchange, r *http.Request) error {
		caller, _, err := s.replicaOf(w, r)
		if err == nil {
			generation, err = s.Feeds.Generation(r.Context(), caller)
		}
		return err
	})(w, r)
	if w.x.Response.StatusCode() != http.StatusUnauthorized {
		httpconn.WriteInfo(w.x, uint32(generation))
	}
	return err
}

// refusePush reads the frames first, since libSQL reports success if the connection breaks while it sends them.
func refusePush(_ *exchange, r *http.Request) error {
	_, _ = io.CopyN(io.Discard, r.Body, maxAdminBody) // it is refused in any case
	return replica.ErrPush
}

// A syncCall is one of a replica's calls for pages.
type syncCall struct {
	*http.Request
	caller   feed.Caller
	readsOld bool // its token may read history
}

func (s *Server) beginExport(ctx context.Context, c syncCall) (*feed.Download, error) {
	start, err := replica.ParseFrame(c.PathValue("generation"), "1")
	if err != nil {
		return nil, err
	}
	return s.Feeds.Export(ctx, c.caller, start.Generation)
}

func (s *Server) beginFrames(ctx context.Context, c syncCall) (*feed.Download, error) {
	after, err := replica.ParseFrame(c.PathValue("generation"), c.PathValue("from"))
	if err != nil {
		return nil, err
	}
	return s.Feeds.Frames(ctx, c.caller, after)
}

func (s *Server) beginPull(ctx context.Context, c syncCall) (*feed.Download, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, c.Body, httpconn.MaxPull))
	if err != nil {
		return nil, call.Unreadable(err)
	}
	pull, err := replica.ParsePull(body)
	switch {
	case err != nil:
		return nil, err
	case pull.ReadsHistory() && !c.readsOld:
		return nil, errNeedsChanges(c.caller.Tenant)
	}
	pull.Wait = min(pull.Wait, maxWait)
	return s.Feeds.Pull(ctx, c.caller, pull)
}

func (s *Server) serveDownload(rule *stock.Rule, begin func(context.Context, syncCall) (*feed.Download, error)) bodyHandler {
	return func(w *exchange, r *http.Request) error {
		caller, by, err := s.replicaOf(w, r)
		if err == nil && s.Clients != nil && s.Clients.Refuses(rule, caller.Tenant) {
			err = rule.Err()
		}
		if err == nil {
			err = httpconn.CanStream(w.x) // neither protocol marks its end, so a failure must show as a broken answer
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(httpconn.Context(w.x)) // it outlasts the handler
		stop := context.AfterFunc(s.running, cancel)
		end := func() { stop(); cancel() }
		download, err := begin(ctx, syncCall{r, caller, by.Changes || caller.Grant.Admin})
		if err != nil {
			end()
			if over, ok := errors.AsType[*replica.End](err); ok {
				return w.reply(http.StatusBadRequest, over, nil)
			}
			return err
		}
		if download.Whole {
			w.begun = s.Audit.Begin(callEvent(by, w, r, 0))
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		httpconn.Stream(w.x, func(to io.Writer) error { defer end(); return download.Send(to) }, func() { download.Abandon(); end() })
		return nil
	}
}
