// Package httpapi is a worker's HTTP interface: Hrana for tenants, administration, health, metrics
// and the dashboard. It checks tokens and speaks HTTP, and leaves the work to others.
//
// Calls other than SQL are ordinary net/http handlers, behind an [exchange].
package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/base/stock"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/feed"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/entry"
	"paddock/internal/worker/query"
	"paddock/internal/worker/tenant/migrate"
)

// Config is what a Server needs.
type Config struct {
	entry.Config
	Site   httpconn.Site
	URLOf  func(node string) string
	Ready  func() error          // says why a load balancer should send nothing here
	Crawls func(url string) bool // says whether clients should leave another worker
	Vouch  mux.Judge
	// Clients, if set, may refuse a replica's sync.
	Clients stock.Policy

	Tenants    *admin.Tenants
	Fleet      *admin.Fleet
	Migrations *migrate.Fleet
	Queries    *query.Fleet
	Feeds      *feed.Feeds
	Followers  *admin.Followers

	Connections int           // that it takes at once; 0 for the default
	TLS         *tls.Config   // nil for plain HTTP
	Idle        time.Duration // after which a quiet connection is closed; 0 for the default
}

// A Server serves one worker's clients.
type Server struct {
	Config
	SQL  *entry.Entry
	http *httpconn.Server
	mux  *http.ServeMux

	running context.Context // until Shutdown, which ends the feeds
	stop    context.CancelFunc
}

// New returns a server that isn't listening yet.
func New(cfg Config) *Server {
	if cfg.CheckGrant == nil {
		cfg.CheckGrant = cfg.Tenants.CheckGrant
	}
	s := &Server{Config: cfg, mux: http.NewServeMux(), SQL: entry.New(cfg.Config)}
	s.running, s.stop = context.WithCancel(context.Background())
	s.routes()
	s.http = httpconn.NewServer(httpconn.Config{
		Handle: s.dispatch, Refuse: s.refuse, Start: s.start, TLS: cfg.TLS, Idle: cfg.Idle, Connections: cfg.Connections, Logger: cfg.Logger,
		Authenticate: func(x *fasthttp.RequestCtx) (string, error) {
			claims, err := s.authenticate(x)
			return claims.Tenant, err
		},
	})
	return s
}

// Serve answers requests until [Server.Shutdown].
func (s *Server) Serve(l net.Listener) error { return s.http.Serve(l) }

// Shutdown stops listening, and waits for the requests under way until ctx ends. It then interrupts the rest,
// which may have taken effect, so that they reach the audit log.
func (s *Server) Shutdown(ctx context.Context) {
	s.stop()
	s.http.EndTransactions(ctx)
	if err := s.http.Shutdown(ctx); err != nil {
		s.Logger.Warn("some requests are still under way", "error", err)
	}
	const interruptWait = 5 * time.Second
	for began := time.Now(); (s.http.Interrupt() || s.SQL.UnderWay() > 0) && time.Since(began) < interruptWait; {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *Server) dispatch(x *fasthttp.RequestCtx, body *httpconn.Body) error {
	tag := httpconn.Tag(x)
	switch target, err := httpconn.ParseTarget(x.URI()); {
	case err != nil:
		return err
	case target.Endpoint != httpconn.NotHrana:
		return s.serveSQL(x, target, tag, body)
	case string(x.Path()) == mux.Path:
		return s.serveMux(x)
	default:
		return s.serveOther(x, body)
	}
}

func (s *Server) authenticate(x *fasthttp.RequestCtx) (token.Claims, error) {
	text, ok := httpconn.BearerToken(x)
	if !ok {
		return token.Claims{}, entry.ErrNoToken
	}
	return s.Tokens.Check(httpconn.Context(x), text)
}

func (s *Server) refuse(x *fasthttp.RequestCtx, err error) { writeRefusal(x, s.SQL.Refusal(err)) }

func writeRefusal(x *fasthttp.RequestCtx, r *call.Refusal) {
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
	case len(a.Body) <= entry.AnswerRoom: // so it may be in the request's memory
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
