package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/dashboard"
)

const (
	acceptLossRoute   = "POST /v1/accept-loss"
	tenantExportRoute = "GET /v1/tenants/{name}/export"
)

func (s *Server) routes() {
	s.public("/", s.notFound)
	s.public("GET /healthz", s.tellHealth)
	s.public("GET /readyz", probe(s.Ready))
	s.public("GET /v1/time", s.tellTime)
	s.public("GET /{$}", mount(http.RedirectHandler("dashboard/", http.StatusFound)))
	s.public("GET /dashboard/", mount(http.StripPrefix("/dashboard", dashboard.Handler()))) // only code: its data needs a token

	s.adminTool("GET /metrics", mount(promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{})))
	s.admin("GET /v1/status", whole(http.StatusOK, s.Fleet.Status))
	s.admin("GET /v1/nodes", whole(http.StatusOK, s.Fleet.Nodes))
	s.admin("POST /v1/nodes/{node}/drain", done(s.Fleet.Drain))
	s.admin("DELETE /v1/nodes/{node}/drain", done(s.Fleet.Undrain))
	s.adminReading("POST /v1/nodes/{node}/remove", irreversibleIf(removalLoses, http.StatusNoContent, s.Fleet.Remove))
	s.adminReading(acceptLossRoute, irreversibleIf(acceptanceLoses, http.StatusOK, s.Tenants.AcceptLoss))
	s.adminReading("POST /v1/store-groups", withBody(http.StatusAccepted, s.Fleet.AddStores))
	s.admin("GET /v1/store-groups", whole(http.StatusOK, s.Fleet.StoreGroups))
	s.adminReading("PUT /v1/store-groups/{node}/weight", withBody(http.StatusOK, s.Fleet.WeighStores))
	s.admin("POST /v1/store-groups/{node}/drain", done(s.Fleet.DrainStores))
	s.admin("DELETE /v1/store-groups/{node}/drain", done(s.Fleet.UndrainStores))
	s.admin("POST /v1/store-groups/{node}/remove", done(s.Fleet.RemoveStores))
	s.admin("GET /v1/settings", whole(http.StatusOK, s.Fleet.Settings))
	s.adminReading("PUT /v1/settings", irreversibleIf(settingsLose, http.StatusOK, s.Fleet.SetSettings))
	s.admin("GET /v1/clients", whole(http.StatusOK, s.Fleet.Clients))
	s.adminReading("PUT /v1/clients/{name}", withBody(http.StatusOK, s.Fleet.DecideClient))

	s.admin("GET /v1/templates", whole(http.StatusOK, s.Tenants.Templates))
	s.adminReading("PUT /v1/templates/{name}", s.putTemplate, "allow_missing", "float_digits", onlyEmpty+"has")
	s.admin("GET /v1/tenants", s.listTenants, "after", "limit", "group", "prefix")
	s.adminReading("PUT /v1/tenants/{name}", s.createTenant, "group", "branch", "has", "hold", "allow_missing", "max_bytes", "float_digits", "limits", "kms", "with_keys")
	s.admin("GET /v1/tenants/{name}", named(s.Tenants.ShowHeld))
	s.admin("DELETE /v1/tenants/{name}", done(s.Tenants.Delete))
	s.adminReading("POST /v1/tenants/{name}/purge", s.purgeTenant)
	s.adminReading("POST /v1/tenants/{name}/undelete", withBody(http.StatusCreated, s.Tenants.Undelete))
	s.admin("GET /v1/deleted", s.listDeleted, "after")
	s.adminReading("POST /v1/tenants/{name}/tokens", withBody(http.StatusOK, s.Tenants.CreateToken))
	s.admin("DELETE /v1/tenants/{name}/tokens", s.revokeTokens, "subject")
	s.adminReading("PUT /v1/tenants/{name}/limits", withBody(http.StatusOK, s.Tenants.SetLimits))
	s.adminReading("PATCH /v1/tenants/{name}/limits", withBody(http.StatusOK, s.Tenants.ChangeLimits))
	s.adminReading("POST /v1/tenants/{name}/move", withBody(http.StatusOK, s.Tenants.Move))
	s.admin("POST /v1/tenants/{name}/sleep", named(s.Tenants.Sleep))
	s.adminReading("POST /v1/tenants/{name}/fork", withBody(http.StatusCreated, s.Tenants.Fork))
	s.adminReading("POST /v1/tenants/{name}/restore", s.restoreTenant)
	s.admin(tenantExportRoute, s.exportTenant, "at_txid", "at_time", "at_tag")
	s.admin("GET /v1/tenants/{name}/handovers", named(s.Tenants.Handovers))
	s.admin("GET /v1/tenants/{name}/activity", named(s.Tenants.Activity))
	s.adminReading("POST /v1/tenants/{name}/cancel", withBody(http.StatusOK, s.Tenants.Cancel))
	s.admin("GET /v1/top", whole(http.StatusOK, s.Fleet.Top))

	s.admin("GET /v1/keys", whole(http.StatusOK, s.Fleet.Keys))
	s.admin("POST /v1/keys", whole(http.StatusOK, s.Fleet.RotateKey))
	s.admin("DELETE /v1/keys/{id}", named(s.Fleet.RetireKey))
	s.admin("POST /v1/tokens/admin", whole(http.StatusOK, s.Fleet.RotateAdmin))
	s.admin("POST /v1/tokens/monitoring", whole(http.StatusOK, s.Fleet.MonitoringToken))
	s.admin("GET /v1/tokens/named", whole(http.StatusOK, s.Fleet.NamedTokens))
	s.adminReading("PUT /v1/tokens/named/{name}", withBody(http.StatusCreated, s.Fleet.CreateNamedToken))
	s.admin("DELETE /v1/tokens/named/{name}", done(s.Fleet.RevokeNamedToken))
	s.admin("GET /v1/issuers", whole(http.StatusOK, s.Fleet.Issuers))
	s.adminReading("POST /v1/issuers", withBody(http.StatusCreated, unnamed(s.Fleet.AddIssuer)))
	s.admin("DELETE /v1/issuers", func(w *exchange, r *http.Request) error {
		return w.reply(http.StatusNoContent, nil, s.Fleet.RemoveIssuer(r.Context(), r.FormValue("url"), r.FormValue("audience")))
	}, "url", "audience")
	s.admin("GET /v1/audit", s.readAudit, "since", "until", "tenant", "token")

	s.groupRoutes()
	s.tagRoutes()
	s.encryptionRoutes()
	s.migrationRoutes()
	s.queryRoutes()
	s.feedRoutes()
	s.backupRoutes()
	s.upgradeRoutes()

	s.adminTool("GET /debug/pprof/", mount(http.HandlerFunc(pprof.Index)))
	s.adminTool("GET /debug/pprof/profile", mount(http.HandlerFunc(pprof.Profile)))
	s.adminTool("GET /debug/pprof/trace", mount(http.HandlerFunc(pprof.Trace)))
}

func probe(check func() error) handler {
	return func(w *exchange, _ *http.Request) error {
		if err := check(); err != nil {
			return w.reply(http.StatusServiceUnavailable, api.Errorf(api.Unavailable, "%v", err), nil)
		}
		return w.reply(http.StatusOK, map[string]bool{"ok": true}, nil)
	}
}

// tellHealth speaks of this worker, or of the one whose URL is given as "of".
func (s *Server) tellHealth(w *exchange, r *http.Request) error {
	if of := r.URL.Query().Get("of"); of != "" && s.Crawls != nil && s.Crawls(of) {
		return w.reply(http.StatusGone, api.Errorf(api.Unavailable, "that worker is too slow to serve"), nil)
	}
	return w.reply(http.StatusOK, map[string]bool{"ok": true}, nil)
}

// notFound stands in for the mux's own 404 and 405, which aren't JSON.
func (s *Server) notFound(w *exchange, r *http.Request) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPatch, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		return api.Errorf(api.NotFound, "there is nothing at %.200q", r.URL.Path)
	}
	list := strings.Join(allowed, ", ")
	w.Header().Set("Allow", list)
	return api.Errorf(api.MethodNotAllowed, "this path takes %s", list)
}

func (s *Server) listTenants(w *exchange, r *http.Request) error {
	limit, err := strconv.Atoi(cmp.Or(r.FormValue("limit"), "100"))
	if err != nil || limit < 1 {
		return api.Errorf(api.BadRequest, "limit must be a whole number above 0")
	}
	only := api.TenantFilter{Group: r.FormValue("group"), Prefix: r.FormValue("prefix"), After: r.FormValue("after")}
	list, err := s.Tenants.List(r.Context(), only, limit)
	return w.reply(http.StatusOK, list, err)
}

// revokeTokens refuses an empty subject, as from a script's unset variable.
func (s *Server) revokeTokens(w *exchange, r *http.Request) error {
	if query := r.URL.Query(); query.Has("subject") {
		return w.reply(http.StatusNoContent, nil, s.Tenants.RevokeSubject(r.Context(), subject(r), query.Get("subject")))
	}
	return done(s.Tenants.Revoke)(w, r)
}

func (s *Server) listDeleted(w *exchange, r *http.Request) error {
	list, err := s.Tenants.Deleted(r.Context(), r.FormValue("after"))
	return w.reply(http.StatusOK, list, err)
}

func (s *Server) putTemplate(w *exchange, r *http.Request) error {
	how, err := parseImport(r.URL.Query())
	if err != nil {
		return err
	}
	template, err := s.Tenants.PutTemplate(r.Context(), subject(r), how, upload{r.Body})
	return w.reply(http.StatusCreated, template, err)
}

func (s *Server) createTenant(w *exchange, r *http.Request) error {
	body := bufio.NewReader(upload{r.Body})
	if isUpload(r, body) {
		return s.importTenant(w, r, body)
	}
	if err := checkQuery(r, "a creation with no file to import"); err != nil {
		return err
	}
	r.Body = io.NopCloser(body)
	return withBody(http.StatusCreated, s.Tenants.Create)(w, r)
}

func (s *Server) exportTenant(w *exchange, r *http.Request) error {
	at, err := api.ParsePoint(r.URL.Query())
	if err != nil {
		return err
	}
	source := call.SourceOf(r.Context())
	answer, err := s.Tenants.Export(call.WithSource(httpconn.Context(w.x), source), subject(r), at) // its rest outlasts the handler
	if rest := answer.Rest; rest != nil {
		answer.Rest = func(to io.Writer) error {
			return rest(call.GuardedWriter{Writer: to, Check: func() error { return s.Tokens.Recheck(source) }})
		}
	}
	if answer, err = deliverable(w.x, answer, err); err == nil {
		s.writeAnswer(w.x, api.ContentSQLite, answer)
	}
	return err
}

// subject returns the tenant, template, node or key that a path names.
func subject(r *http.Request) string {
	return cmp.Or(r.PathValue("name"), r.PathValue("node"), r.PathValue("id"), r.PathValue("stored"))
}

func checkSubject(r *http.Request) error {
	if name := r.PathValue("name"); name != "" {
		if r.Pattern == tenantExportRoute { // which alone takes a read-only name
			name, _, _ = strings.Cut(name, api.MomentSeparator)
		}
		return admin.CheckName(name)
	}
	return nil
}

// The functions below make handlers of the shapes that package admin's methods have.

func whole[Out any](status int, f func(context.Context) (Out, error)) handler {
	return func(w *exchange, r *http.Request) error {
		out, err := f(r.Context())
		return w.reply(status, out, err)
	}
}

func named[Out any](f func(context.Context, string) (Out, error)) handler {
	return func(w *exchange, r *http.Request) error {
		out, err := f(r.Context(), subject(r))
		return w.reply(http.StatusOK, out, err)
	}
}

func done(f func(context.Context, string) error) handler {
	return func(w *exchange, r *http.Request) error {
		return w.reply(http.StatusNoContent, nil, f(r.Context(), subject(r)))
	}
}

func withBody[In, Out any](status int, f func(context.Context, string, In) (Out, error)) bodyHandler {
	return func(w *exchange, r *http.Request) error {
		var in In
		if err := w.decode(r, &in); err != nil {
			return err
		}
		out, err := f(r.Context(), subject(r), in)
		return w.reply(status, out, err)
	}
}

func (s *Server) purgeTenant(w *exchange, r *http.Request) error {
	var how api.Purge
	if err := cmp.Or(w.decode(r, &how), needDeadline(r)); err != nil {
		return err
	}
	if id := r.Header.Get(api.HeaderTenantID); id != "" {
		if err := s.Tenants.CheckID(r.Context(), subject(r), id); err != nil {
			return err
		}
	}
	return w.reply(http.StatusNoContent, nil, s.Tenants.Purge(r.Context(), subject(r), how.Tags...))
}

func mount(h http.Handler) handler {
	return func(w *exchange, r *http.Request) error {
		h.ServeHTTP(w, r)
		return nil
	}
}
