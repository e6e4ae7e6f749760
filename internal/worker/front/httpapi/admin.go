package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/httpconn"
)

const (
	maxAdminBody   = 2 << 20 // a migration is the largest
	maxAuditedBody = 1 << 10
)

// A handler serves one call other than SQL. If it returns an error, it has written nothing.
type handler func(*exchange, *http.Request) error

// An exchange is an [http.ResponseWriter] on fasthttp. Unlike fasthttp's own adaptor, it streams the
// request's body, which may be a whole database.
type exchange struct {
	x      *fasthttp.RequestCtx
	header http.Header
	body   []byte // the request's JSON, for the audit log. None of them holds a secret.
}

func (w *exchange) Header() http.Header         { return w.header }
func (w *exchange) WriteHeader(status int)      { w.x.SetStatusCode(status) }
func (w *exchange) Write(b []byte) (int, error) { return w.x.Write(b) }

func (s *Server) serveOther(x *fasthttp.RequestCtx, body *httpconn.Body) error {
	r, err := http.NewRequestWithContext(httpconn.Context(x), string(x.Method()), string(x.URI().RequestURI()), body)
	if err != nil {
		return api.Errorf(api.BadRequest, "%v", err)
	}
	for name, value := range x.Request.Header.All() {
		r.Header.Add(string(name), string(value))
	}
	w := &exchange{x: x, header: http.Header{}}
	s.mux.ServeHTTP(w, r)
	for name := range w.header {
		x.Response.Header.Set(name, w.header.Get(name))
	}
	return nil
}

// decode reads an optional JSON body. An unknown field is an error: a misspelt "read_only" must not
// give a token that can write.
func (w *exchange) decode(r *http.Request, into any) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxAdminBody+1))
	if err != nil {
		return api.Errorf(api.BadRequest, "reading the request: %v", err)
	}
	if len(body) > maxAdminBody {
		return api.Errorf(api.TooLarge, "the body is over the limit of %d bytes", maxAdminBody)
	}
	if w.body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff"))); len(w.body) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(w.body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return api.Errorf(api.BadRequest, "the body isn't the JSON that this call takes: %v", err)
	}
	if decoder.InputOffset() != int64(len(w.body)) {
		return api.Errorf(api.BadRequest, "the body goes on after its JSON value")
	}
	return nil
}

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

// admin serves a call that needs the admin token.
func (s *Server) admin(pattern string, h handler) { s.public(pattern, s.guard(false, h)) }

// monitor serves a call for which a monitoring token will do.
func (s *Server) monitor(pattern string, h handler) { s.public(pattern, s.guard(true, h)) }

func (s *Server) handle(h handler, w *exchange, r *http.Request) {
	if err := h(w, r); err != nil {
		s.refuse(w.x, err)
	}
}

func (s *Server) guard(monitors bool, h handler) handler {
	return func(w *exchange, r *http.Request) error {
		claims, err := s.authenticate(w.x)
		if err != nil {
			return err
		}
		if allowed := claims.Admin || claims.Monitor && monitors; !allowed {
			return api.Errorf(api.Forbidden, "this call needs the admin token")
		}
		if err := checkSubject(r); err != nil {
			return err
		}
		w.Header().Set("Cache-Control", "no-store")
		start := time.Now()
		s.handle(h, w, r)
		if audited(r) {
			s.Logger.Info("admin action", "method", r.Method, "path", r.URL.Path, "body", string(w.body[:min(len(w.body), maxAuditedBody)]),
				"status", w.x.Response.StatusCode(), "from", w.x.RemoteAddr().String(), "took", time.Since(start))
		}
		return nil
	}
}

// audited says whether a call changes something, or gives out tenants' data.
// A backup or a restore counts once, by its calls about the cluster, and not for each name.
func audited(r *http.Request) bool {
	if strings.Contains(r.Pattern, " /v1/backup/") {
		return r.PathValue("stored") == "" && r.URL.Query().Get("after") == ""
	}
	return r.Method != http.MethodGet || strings.HasSuffix(r.Pattern, "/export") || strings.Contains(r.Pattern, "/debug/")
}
