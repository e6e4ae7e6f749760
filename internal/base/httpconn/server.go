// Package httpconn is the HTTP server that workers and the proxy share: its connections, bodies that
// may take any time, the paths of SQL, and the form of a refusal.
//
// Plain requests for SQL and upgraded connections are served on the loop, with no goroutine. All else is fasthttp's.
package httpconn

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/mux"
	"paddock/internal/base/websocket"
)

const (
	// MaxConnections is how many clients a server takes at once.
	MaxConnections = 100_000

	idleTimeout = 5 * time.Minute // also before the first request, since pools dial ahead
	maxHeader   = 8 << 10

	// WebSockets share so much memory for each connection that the server may have, within these bounds.
	// That is less than they save by having no goroutines and buffers.
	socketMemory, leastSocketMemory, mostSocketMemory = 16 << 10, 2*api.MaxRequestBytes + 8<<20, 256 << 20
)

// Config is what a Server needs.
type Config struct {
	// Handle answers a request. If it returns an error, it has written nothing, and Refuse gets the error.
	Handle func(*fasthttp.RequestCtx, *Body) error
	Refuse func(*fasthttp.RequestCtx, error)
	// Authenticate, if set, checks the token of a call that must be converted for Handle, before its body is read.
	// It returns the token's tenant, if that has one.
	Authenticate func(*fasthttp.RequestCtx) (tenant string, _ error)
	// Start begins a plain request for SQL, or a WebSocket's, as a [mux.Handler] does. Without it, Handle gets all requests.
	Start  func(context.Context, Peer, mux.Request[[]byte], mux.Answerer)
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

	clients      atomic.Pointer[listener]
	socketMemory *websocket.Memory
}

// NewServer returns a server that isn't listening yet.
func NewServer(config Config) *Server {
	config.Connections = min(cmp.Or(config.Connections, MaxConnections), MaxConnections)
	s := &Server{config: config, socketMemory: websocket.NewMemory(min(max(config.Connections*socketMemory, leastSocketMemory), mostSocketMemory))}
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
		ConnState:                    noteState,
		SecureErrorLogMessage:        true, // keeps tokens out of errors
		Logger:                       slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

func noteState(c net.Conn, state fasthttp.ConnState) {
	c.(lent).between.Store(state == fasthttp.StateIdle)
}

// Serve answers requests until [Server.Shutdown].
func (s *Server) Serve(l net.Listener) error {
	accepting, stopAccepting := context.WithCancel(context.Background())
	clients := &listener{
		Listener: l, server: s, tls: s.config.TLS, idle: cmp.Or(s.config.Idle, idleTimeout), stall: cmp.Or(s.config.Stall, stallTimeout),
		accepting: accepting, close: stopAccepting, places: make(chan struct{}, s.config.Connections),
	}
	defer stopAccepting()
	clients.serving.Store(true)
	defer clients.serving.Store(false)
	s.clients.Store(clients)
	go clients.watch()
	for {
		switch c, err := clients.accept(); {
		case err == nil:
			c.begin()
		case errors.Is(err, net.ErrClosed):
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			clients.paused.Lock()
			clients.paused.Unlock() //nolint:staticcheck // it only waits
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			s.config.Logger.Warn("new clients must wait, since the process has as many open files as it may", "error", err)
			time.Sleep(hangUpPoll)
		default:
			return err
		}
	}
}

// Interrupt makes it look to every handler as if its client had hung up, and says whether any is still running.
func (s *Server) Interrupt() (running bool) {
	clients := s.clients.Load()
	if clients == nil {
		return false
	}
	for c := range suspects(&clients.lodgers) {
		c.evict()
	}
	for c := range suspects(&clients.open) {
		c.cancel()
		c.evict()
		running = running || c.handling.Load()
	}
	return running
}

func (s *Server) handle(x *fasthttp.RequestCtx) {
	c := connOf(x)
	c.handling.Store(true)
	defer c.handling.Store(false)
	c.setEager(false)
	_ = x.SetWriteDeadline(time.Time{}) // has fasthttp flush this answer, or the next one's early part could land inside it
	var err error
	switch body := newBody(x); {
	case asksForWebSocket(x) && s.config.Start != nil:
		err = s.serveWebSocket(x)
	case allowOrigin(x):
	case lostKey(x.Request.Header.ContentType(), x.Request.Header.Peek(api.HeaderKey)):
		err = errLostKey
	default:
		err = s.handleAdapted(x, body)
	}
	if err != nil {
		s.config.Refuse(x, err)
	}
	// fasthttp may give up on the unread chunks of a body only after its answer has kept the connection open.
	if c.leaving.Load() || c.from.stopping.Load() || !c.body.Ended() && x.Request.Header.ContentLength() < 0 {
		x.SetConnectionClose()
	}
}

func (s *Server) malformed(x *fasthttp.RequestCtx, err error) {
	if _, quiet := errors.AsType[*net.OpError](err); quiet {
		_ = connOf(x).Close() // or the client could take the refusal for the answer to its next request
		return
	}
	invalid := api.Errorf(api.BadRequest, "the request isn't HTTP/1.1 with at most %d bytes of headers: %v", maxHeader, err)
	s.config.Refuse(x, cmp.Or[error](connOf(x).cutShort(), invalid))
}
