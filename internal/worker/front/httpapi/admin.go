package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/httpconn"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/front/entry"
)

const maxAdminBody = 2 << 20 // a migration is the largest

// A handler serves one call other than SQL. If it returns an error, it has written nothing.
type handler func(*exchange, *http.Request) error

// A bodyHandler is a handler that reads the request's body itself.
type bodyHandler handler

// An exchange is an [http.ResponseWriter] on fasthttp. Unlike fasthttp's own adaptor, it streams the
// request's body, which may be a whole database.
type exchange struct {
	x      *fasthttp.RequestCtx
	entry  *entry.Entry
	header http.Header
	body   []byte // the request's JSON, for the audit log. None of them holds a secret.
	begun  audit.Call
	parts  [][]byte // if set, each gets an audit event in place of the body
}

func (w *exchange) Header() http.Header         { return w.header }
func (w *exchange) WriteHeader(status int)      { w.x.SetStatusCode(status) }
func (w *exchange) Write(b []byte) (int, error) { return w.x.Write(b) }

func (s *Server) serveOther(x *fasthttp.RequestCtx, body *httpconn.Body) error {
	r, err := http.NewRequestWithContext(httpconn.Context(x), string(x.Method()), string(x.URI().RequestURI()), body)
	if err == nil { // or a parameter that can't be read would count as left out
		_, err = url.ParseQuery(r.URL.RawQuery)
	}
	if err != nil {
		return api.Errorf(api.BadRequest, "%v", err)
	}
	if path, ok := httpconn.TenantFeed(x.Path()); ok {
		r.URL.Path = string(path)
	}
	for name, value := range x.Request.Header.All() {
		r.Header.Add(string(name), string(value))
	}
	w := &exchange{x: x, entry: s.SQL, header: http.Header{}}
	s.mux.ServeHTTP(w, r)
	for name := range w.header {
		x.Response.Header.Set(name, w.header.Get(name))
	}
	return nil
}

// decode reads an optional JSON body. An unknown field is an error: a misspelt "read_only" must not
// give a token that can write.
func (w *exchange) decode(r *http.Request, into any) error {
	return w.decodeUpTo(r, into, maxAdminBody)
}

func (w *exchange) decodeUpTo(r *http.Request, into any, limit int64) error {
	document, err := w.entry.ReadDocument(r.Context(), r.Body, limit)
	if err != nil {
		return err
	}
	defer document.Memory.Release()
	return w.unmarshal(document.Text, into)
}

func (w *exchange) unmarshal(body []byte, into any) error {
	w.body = trimJSON(body)
	if len(w.body) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(w.body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return api.Errorf(api.BadRequest, "the body isn't the JSON that this call takes: %.500v", err)
	}
	if decoder.InputOffset() != int64(len(w.body)) {
		return api.Errorf(api.BadRequest, "the body goes on after its JSON value")
	}
	return nil
}

func trimJSON(body []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff"))) }

// reply sends value, unless there is an error to return.
func (w *exchange) reply(status int, value any, err error) error {
	switch {
	case err != nil:
	case status == http.StatusNoContent:
		w.WriteHeader(status)
	default:
		httpconn.WriteJSON(w.x, status, value)
	}
	return err
}

// public serves a call that needs no token.
func (s *Server) public(pattern string, h handler) {
	s.mux.HandleFunc(pattern, func(response http.ResponseWriter, r *http.Request) {
		s.handle(h, response.(*exchange), r)
	})
}

// admin serves a call that needs the admin token, and takes only the given query parameters, and no body.
func (s *Server) admin(pattern string, h handler, parameters ...string) {
	s.adminReading(pattern, withNoBody(h), parameters...)
}

// withNoBody refuses every field: a purge that names a deleted tenant's id must not erase the live one.
func withNoBody(h handler) bodyHandler {
	return func(w *exchange, r *http.Request) error {
		if err := w.decode(r, new(struct{})); err != nil {
			return err
		}
		return h(w, r)
	}
}

// adminReading is [Server.admin] for a call that has a body.
func (s *Server) adminReading(pattern string, h bodyHandler, parameters ...string) {
	s.adminTool(pattern, func(w *exchange, r *http.Request) error {
		if err := checkQuery(r, "this call", parameters...); err != nil {
			return err
		}
		return h(w, r)
	})
}

// adminTool is [Server.admin] for a library's handler, whose parameters are its own affair.
func (s *Server) adminTool(pattern string, h handler) {
	s.public(pattern, s.guard(scopeOf(pattern), h))
}

// onlyEmpty goes before a parameter that a call doesn't use, and that clients send all the same, with no value.
const onlyEmpty = "an empty "

// checkQuery refuses a parameter that would be ignored: a filter that doesn't exist must not list every tenant.
func checkQuery(r *http.Request, taker string, known ...string) error {
	for name, values := range r.URL.Query() {
		if !slices.Contains(known, name) && (values[0] != "" || !slices.Contains(known, onlyEmpty+name)) {
			return api.Errorf(api.BadRequest, "%s has no parameter %.80q: it takes %s", taker, name, cmp.Or(strings.Join(known, ", "), "none"))
		}
		if name == "group" && values[0] == "" { // as from a script's unset variable
			return api.Errorf(api.BadRequest, "the parameter \"group\" is empty: name a group, or leave it out")
		}
		if len(values) > 1 {
			return api.Errorf(api.BadRequest, "the parameter %q is given more than once", name)
		}
	}
	return nil
}

func (s *Server) handle(h handler, w *exchange, r *http.Request) {
	if err := h(w, r); err != nil {
		s.refuse(w.x, err)
	}
}

// mendsStorage says whether a call shows why there is no storage, or brings it back, and so can't wait for it.
func mendsStorage(scope api.Scope, r *http.Request) bool {
	return scope == api.ScopeMonitor || r.Pattern == acceptLossRoute
}

func (s *Server) guard(scope api.Scope, h handler) handler {
	return func(w *exchange, r *http.Request) error {
		start := time.Now()
		claims, err := s.authenticate(w.x)
		if api.CodeOf(err) == api.Unavailable && s.Tokens.Unsure() && mendsStorage(scope, r) {
			text, _ := httpconn.BearerToken(w.x)
			if old, refusal := s.Tokens.CheckUnsure(text); refusal == nil {
				claims, err = old, nil
			}
		}
		if err == nil {
			err = permit(claims, scope, r)
		}
		if err == nil && r.URL.Query().Has("limits") && !claims.Allows(api.ScopeTenants) { // an import's
			err = token.ErrNeeds(api.ScopeTenants)
		}
		if err == nil {
			err = checkSubject(r)
		}
		w.Header().Set("Cache-Control", "no-store")
		by := callerOf(w.x, claims)
		if err == nil {
			err = s.beginCall(by, w, r)
		}
		if err == nil {
			err = s.whileInForce(claims.Source, h, w, r)
			err = s.Fleet.Explain(r.Context(), err, time.Since(start))
		}
		if err != nil {
			s.refuse(w.x, err)
		}
		s.auditCall(by, w, r, time.Since(start))
		return nil
	}
}
