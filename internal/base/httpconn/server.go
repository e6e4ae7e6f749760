// Package httpconn is the HTTP server that workers and the proxy share: its connections, bodies that
// may take any time, the paths of SQL, and the form of a refusal.
//
// The server is fasthttp, for the CPU that it saves on each SQL request.
package httpconn

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
)

const (
	// MaxConnections is how many clients a server takes at once.
	MaxConnections = 100_000

	idleTimeout = 5 * time.Minute // also before the first request, since pools dial ahead
	maxHeader   = 8 << 10
)

// Config is what a Server needs.
type Config struct {
	// Handle answers a request. If it returns an error, it has written nothing, and Refuse gets the error.
	Handle func(*fasthttp.RequestCtx, *Body) error
	Refuse func(*fasthttp.RequestCtx, error)
	TLS    *tls.Config   // nil for plain HTTP
	Idle   time.Duration // after which a quiet connection is closed; 0 for the default
	Stall  time.Duration // after which a body or an answer that stands still is cut; 0 for the default
	Logger *slog.Logger
	// Connections is how many clients it takes at once, up to MaxConnections, which 0 stands for. Further ones wait.
	Connections int
}

// A Server serves HTTP/1.1.
type Server struct {
	config Config
	http   *fasthttp.Server

	clients atomic.Pointer[listener]
}

// NewServer returns a server that isn't listening yet.
func NewServer(config Config) *Server {
	s := &Server{config: config}
	s.http = &fasthttp.Server{
		Handler:                      s.handle,
		ErrorHandler:                 s.malformed,
		Concurrency:                  MaxConnections,
		ReadBufferSize:               maxHeader,
		LazyRequestTime:              true,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
		SecureErrorLogMessage:        true, // keeps tokens out of errors
		Logger:                       slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve answers requests until [Server.Shutdown].
func (s *Server) Serve(l net.Listener) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	accepting, stopAccepting := context.WithCancel(ctx)
	clients := &listener{
		Listener: l, tls: s.config.TLS, idle: cmp.Or(s.config.Idle, idleTimeout), stall: cmp.Or(s.config.Stall, stallTimeout),
		closed: accepting.Done(), close: stopAccepting,
		places: make(chan struct{}, min(cmp.Or(s.config.Connections, MaxConnections), MaxConnections)),
	}
	s.clients.Store(clients)
	go clients.watch(ctx)
	return s.http.Serve(clients)
}

// Shutdown stops listening, and waits for the requests under way until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.ShutdownWithContext(ctx) }

// Interrupt makes it look to every handler as if its client had hung up, and says whether any is still running.
func (s *Server) Interrupt() (running bool) {
	if clients := s.clients.Load(); clients != nil {
		for key := range clients.open.Range {
			c := key.(*conn)
			c.cancel()
			c.evict()
			running = running || c.handling.Load()
		}
	}
	return running
}

func (s *Server) handle(x *fasthttp.RequestCtx) {
	c := connOf(x)
	c.handling.Store(true)
	defer c.handling.Store(false)
	var err error
	switch body := newBody(x); {
	case asksForWebSocket(x):
		err = errWebSocket
	case !allowOrigin(x):
		err = s.config.Handle(x, body)
	}
	if err != nil {
		s.config.Refuse(x, err)
	}
	// fasthttp may give up on the unread chunks of a body only after its answer has kept the connection open.
	if c.leaving.Load() || !c.body.Ended() && x.Request.Header.ContentLength() < 0 {
		x.SetConnectionClose()
	}
}

func (s *Server) malformed(x *fasthttp.RequestCtx, err error) {
	if _, quiet := errors.AsType[*net.OpError](err); quiet {
		_ = x.Conn().Close() // or the client could take the refusal for the answer to its next request
		return
	}
	s.config.Refuse(x, api.Errorf(api.BadRequest, "the request isn't HTTP/1.1 with at most %d bytes of headers: %v", maxHeader, err))
}
