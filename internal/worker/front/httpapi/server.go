// Package httpapi is a worker's HTTP interface: Hrana for tenants, administration, health, metrics
// and the dashboard. It checks tokens and speaks HTTP, and leaves the work to others.
//
// Calls other than SQL are ordinary net/http handlers, behind an [exchange].
package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/tenant/migrate"
)

// Config is what a Server needs.
type Config struct {
	Router call.Starter
	Tokens *token.Authority
	Signed func(tenant string, baton []byte) bool // says whether a transaction's baton is this cluster's
	Site   httpconn.Site
	URLOf  func(node string) string
	Ready  func() error // says why a load balancer should send nothing here

	Tenants    *admin.Tenants
	Fleet      *admin.Fleet
	Migrations *migrate.Fleet
	Audit      *audit.Log

	Bodies       *admit.Pool // the memory for large SQL requests, while they are served
	SmallBodies  *admit.Pool // the same for those of a few KB. It is apart, so that large ones can't get them refused
	Answers      *admit.Pool // the memory for large answers from other workers, until they are on the disk
	SmallAnswers *admit.Pool // the memory for smaller ones, until their clients have them
	Spool        *admit.Pool // the disk for them and for large answers, while they travel
	SpoolDir     string

	Connections int           // that it takes at once; 0 for the default
	TLS         *tls.Config   // nil for plain HTTP
	Idle        time.Duration // after which a quiet connection is closed; 0 for the default
	Metrics     *prometheus.Registry
	Logger      *slog.Logger
}

// A Server serves one worker's clients.
type Server struct {
	Config
	http    *httpconn.Server
	mux     *http.ServeMux
	shared  atomic.Int64 // calls under way on shared connections
	metrics *metrics

	rollBacks atomic.Int64 // under way

	running context.Context // until Shutdown
	stop    context.CancelFunc
}

// New returns a server that isn't listening yet.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, mux: http.NewServeMux(), metrics: newMetrics(cfg.Metrics)}
	s.running, s.stop = context.WithCancel(context.Background())
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_http_shared_calls", Help: "SQL requests under way on the Go client's shared connections.",
	}, func() float64 { return float64(s.shared.Load()) })
	s.routes()
	s.http = httpconn.NewServer(httpconn.Config{
		Handle: s.dispatch, Refuse: s.refuse, TLS: cfg.TLS, Idle: cfg.Idle, Connections: cfg.Connections, Logger: cfg.Logger,
	})
	return s
}

// Serve answers requests until [Server.Shutdown].
func (s *Server) Serve(l net.Listener) error { return s.http.Serve(l) }

// Shutdown stops listening, and waits for the requests under way until ctx ends. It then interrupts the rest,
// which may have taken effect, so that they reach the audit log.
func (s *Server) Shutdown(ctx context.Context) {
	s.stop()
	if err := s.http.Shutdown(ctx); err != nil {
		s.Logger.Warn("some requests are still under way", "error", err)
	}
	const interruptWait = 5 * time.Second
	for began := time.Now(); (s.http.Interrupt() || s.shared.Load() > 0) && time.Since(began) < interruptWait; {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *Server) dispatch(x *fasthttp.RequestCtx, body *httpconn.Body) error {
	switch target, err := httpconn.ParseTarget(x.URI()); {
	case err != nil:
		return err
	case target.Endpoint != httpconn.NotHrana:
		return s.serveSQL(x, target, body)
	case string(x.Path()) == mux.Path:
		return s.serveMux(x)
	default:
		return s.serveOther(x, body)
	}
}

func (s *Server) authenticate(x *fasthttp.RequestCtx) (token.Claims, error) {
	text, ok := httpconn.BearerToken(x)
	if !ok {
		return token.Claims{}, api.Errorf(api.Unauthorized, "send a token, as the header \"Authorization: Bearer TOKEN\"")
	}
	return s.Tokens.Check(httpconn.Context(x), text)
}

// refusal counts one.
func (s *Server) refusal(err error) *call.Refusal {
	r := call.AsRefusal(err)
	s.metrics.refusals.WithLabelValues(string(r.Code)).Inc()
	return r
}

func (s *Server) refuse(x *fasthttp.RequestCtx, err error) {
	r := s.refusal(err)
	httpconn.WriteRefusal(x, &api.Error{Code: r.Code, Message: r.Message, Shed: r.Shed}, r.Clock)
}

// writeAnswer sends a writer's answer.
func (s *Server) writeAnswer(x *fasthttp.RequestCtx, contentType string, a call.Answer) {
	x.SetContentType(contentType)
	httpconn.WriteClock(x, a.Clock)
	if h := &x.Response.Header; a.Route.Writer != "" { // an expired transaction's answer comes from no writer
		httpconn.WriteRoute(x, a.Route.Writer, uint64(a.Route.Lease), uint64(a.TXID))
		h.SetCanonical([]byte(api.HeaderWriterURL), []byte(s.URLOf(a.Route.Writer)))
	}
	switch {
	case a.Rest != nil:
		streamAnswer(x, a)
	case len(a.Body) <= answerRoom: // so it may be in the request's memory
		x.SetBody(a.Body)
	default:
		x.Response.SetBodyRaw(a.Body)
	}
}

func streamAnswer(x *fasthttp.RequestCtx, a call.Answer) {
	httpconn.Stream(x, func(w io.Writer) error {
		_, _ = w.Write(a.Body) // if it fails, so will the rest, which must run anyway
		return a.Rest(w)
	}, a.Abandon)
}
