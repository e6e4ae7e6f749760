// Package httpapi is a worker's HTTP interface: Hrana for tenants, administration, health, metrics
// and the dashboard. It checks tokens and speaks HTTP, and leaves the work to others.
//
// The server is fasthttp, for the CPU that it saves on each SQL request. All other calls are ordinary
// net/http handlers, behind an [exchange].
package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/mux"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/tenant/migrate"
)

const (
	idleTimeout    = 5 * time.Minute // also before the first request, since pools dial ahead
	maxHeader      = 8 << 10
	maxConnections = 100_000
)

// Config is what a Server needs.
type Config struct {
	Router call.Starter
	Tokens *token.Authority
	URLOf  func(node string) string
	Ready  func() error // says why a load balancer should send nothing here

	Tenants    *admin.Tenants
	Fleet      *admin.Fleet
	Migrations *migrate.Fleet

	BodyBytes int64       // the memory for large SQL requests' bodies, all together
	TLS       *tls.Config // nil for plain HTTP
	Metrics   *prometheus.Registry
	Logger    *slog.Logger
}

// A Server serves one worker's clients.
type Server struct {
	Config
	http     *fasthttp.Server
	mux      *http.ServeMux
	idle     time.Duration
	bodyRoom atomic.Int64 // what is left of BodyBytes
	shared   atomic.Int64 // calls under way on shared connections
	metrics  *metrics

	running context.Context // until Shutdown
	stop    context.CancelFunc
}

// New returns a server that isn't listening yet.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, mux: http.NewServeMux(), idle: idleTimeout, metrics: newMetrics(cfg.Metrics)}
	s.bodyRoom.Store(max(cfg.BodyBytes, api.MaxRequestBytes))
	s.running, s.stop = context.WithCancel(context.Background())
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_http_shared_calls", Help: "SQL requests under way on the Go client's shared connections.",
	}, func() float64 { return float64(s.shared.Load()) })
	s.routes()
	s.http = &fasthttp.Server{
		Handler:                      s.dispatch,
		ErrorHandler:                 s.malformed,
		Concurrency:                  maxConnections,
		ReadBufferSize:               maxHeader,
		LazyRequestTime:              true,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
		SecureErrorLogMessage:        true, // keeps tokens out of errors
		Logger:                       slog.NewLogLogger(cfg.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve answers requests until [Server.Shutdown].
func (s *Server) Serve(l net.Listener) error {
	clients := &listener{Listener: l, tls: s.TLS, idle: s.idle}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go clients.watch(ctx)
	return s.http.Serve(clients)
}

// Shutdown stops listening, and waits for the requests under way until ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.stop()
	if err := s.http.ShutdownWithContext(ctx); err != nil {
		s.Logger.Warn("some requests are still under way", "error", err)
	}
}

func (s *Server) dispatch(x *fasthttp.RequestCtx) {
	body := newRequestBody(x)
	var err error
	switch target, sql := parseSQLPath(x.Path()); {
	case misleading(x.URI(), sql):
		err = api.Errorf(api.BadRequest, "the path %.200q has a name that is empty, or has characters that no name can have", x.URI().PathOriginal())
	case sql:
		err = s.serveSQL(x, target, &body)
	case string(x.Path()) == mux.Path:
		err = s.serveMux(x)
	default:
		err = s.serveOther(x, body)
	}
	if err != nil {
		s.refuse(x, err)
	}
}

// misleading says whether tidying the path may have led to another tenant or call than was meant, as
// with the names "x/../acme" and "". A doubled slash in a URL for SQL can't.
func misleading(uri *fasthttp.URI, sql bool) bool {
	sent := uri.PathOriginal()
	return len(sent) > 0 && !bytes.Equal(sent, uri.Path()) && (!sql || bytes.ContainsAny(sent, "%."))
}

func (s *Server) malformed(x *fasthttp.RequestCtx, err error) {
	if _, quiet := errors.AsType[*net.OpError](err); quiet {
		_ = x.Conn().Close() // or the client could take the refusal for the answer to its next request
		return
	}
	s.refuse(x, api.Errorf(api.BadRequest, "the request isn't HTTP/1.1 with at most %d bytes of headers: %v", maxHeader, err))
}

func (s *Server) authenticate(x *fasthttp.RequestCtx) (token.Claims, error) {
	scheme, text, _ := bytes.Cut(x.Request.Header.Peek("Authorization"), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return token.Claims{}, api.Errorf(api.Unauthorized, "send a token, as the header \"Authorization: Bearer TOKEN\"")
	}
	return s.Tokens.Check(connOf(x).ctx, bytes.TrimSpace(text))
}

// refusal counts one.
func (s *Server) refusal(err error) *call.Refusal {
	r := call.AsRefusal(err)
	s.metrics.refusals.WithLabelValues(string(r.Code)).Inc()
	return r
}

func (s *Server) refuse(x *fasthttp.RequestCtx, err error) {
	r := s.refusal(err)
	switch h := &x.Response.Header; r.Code {
	case api.Unavailable, api.Overloaded:
		h.Set("Retry-After", "1")
	case api.Unauthorized:
		h.Set("WWW-Authenticate", "Bearer")
	case api.KeyExpired:
		h.Set(api.HeaderStamp, strconv.FormatInt(r.Clock, 10))
	}
	writeJSON(x, r.Code.Status(), r.Unwrap())
}

func writeJSON(x *fasthttp.RequestCtx, status int, value any) {
	x.SetStatusCode(status)
	x.SetContentType(api.ContentJSON)
	_ = json.NewEncoder(x).Encode(value) // package api's types always encode, and x is memory
}

// writeAnswer sends a writer's answer. If its rest fails, the connection is cut, since a stock
// client takes a body that ends cleanly for a success.
func (s *Server) writeAnswer(x *fasthttp.RequestCtx, contentType string, a call.Answer) {
	x.SetContentType(contentType)
	if h := &x.Response.Header; a.Route.Writer != "" { // an expired transaction's answer comes from no writer
		var digits [20]byte
		h.SetCanonical([]byte(api.HeaderTXID), strconv.AppendUint(digits[:0], uint64(a.TXID), 10))
		h.SetCanonical([]byte(api.HeaderLease), strconv.AppendUint(digits[:0], uint64(a.Route.Lease), 10))
		h.SetCanonical([]byte(api.HeaderWriter), []byte(a.Route.Writer))
		h.SetCanonical([]byte(api.HeaderWriterURL), []byte(s.URLOf(a.Route.Writer)))
	}
	switch {
	case a.Rest != nil:
		x.SetBodyStream(&answerBody{Answer: a}, -1)
	case len(a.Body) <= answerRoom: // so it may be in the request's memory
		x.SetBody(a.Body)
	default:
		x.Response.SetBodyRaw(a.Body)
	}
}
