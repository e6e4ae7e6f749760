// Package proxy gives any stock client the Go client's short path and safe retries. It holds no
// state that matters, and its own token opens no tenant: the workers check each request's token, and routes are only hints.
package proxy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/base/room"
	"paddock/internal/base/timing"
	"paddock/internal/clients/delivery"
)

const (
	retryFor   = timing.Hold - timing.Silence/2 // a later attempt could do little
	maxConns   = 1024                           // to each worker
	bodyMemory = 256 << 20                      // for the large requests that are kept to be sent again
	readyWait  = time.Second
	stopWait   = 45 * time.Second // more than a request's default limit on SQL time
	// @libsql/client changes sockets by itself, with no error, at its first call after a socket's first minute.
	// After that only the sockets with an open stream stay.
	socketWait = 75 * time.Second
)

// Config is what a Proxy needs.
type Config struct {
	Workers   []string    // URLs of some workers, or of a load balancer
	WorkerTLS *tls.Config // for https URLs; nil trusts the system's authorities
	TLS       *tls.Config // for its own clients; nil for plain HTTP
	Token     string      // with the scope "proxy", to confirm leases beside requests; may be empty
	PublicURL string      // of a gateway before it; may be empty
	// Port says what will become of the port, once the proxy is told to stop. Nil stands for [Closed].
	Port    func() Port
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// A Port is what becomes of a stopping proxy's port.
type Port int

// The fates of a port.
const (
	Closed    Port = iota // it refuses connections
	Kept                  // connections wait there for the next proxy, which starts when this one has ended
	TakenOver             // the next proxy is serving it already
)

// A Proxy serves the clients of one cluster.
type Proxy struct {
	server   *httpconn.Server
	site     httpconn.Site
	sender   *delivery.Sender
	workers  []string
	bodyRoom atomic.Int64 // what is left of bodyMemory
	answers  *answers
	metrics  *metrics
	port     func() Port
	running  context.Context // until it is told to stop, which ends the change feeds
}

// New returns a proxy that isn't listening yet.
func New(config Config) (*Proxy, error) {
	crypt.EncryptScratch() // it can't tell whose large answers it keeps on its disk
	site, err := httpconn.NewSite("", config.PublicURL)
	if err != nil {
		return nil, err
	}
	sender, err := delivery.New(delivery.Config{
		URLs: config.Workers, TLS: config.WorkerTLS, RetryFor: retryFor, MaxConns: maxConns, ShareFrom: 1, PassOverload: true, KeepPromise: true, OnLoop: true,
		ProxyToken: config.Token, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	p := &Proxy{site: site, port: config.Port, sender: sender, workers: config.Workers, metrics: newMetrics(config.Metrics)}
	p.bodyRoom.Store(bodyMemory)
	p.answers = newAnswers(answerMemory, os.TempDir(), min(room.FreeIn(os.TempDir())/4, maxSpool))
	p.server = httpconn.NewServer(httpconn.Config{Handle: p.dispatch, Refuse: p.refuse, Start: p.start, TLS: config.TLS, Logger: config.Logger})
	return p, nil
}

// Serve answers requests until ctx ends, and then finishes those under way, apart from change feeds.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	defer p.sender.Close()
	p.running = ctx
	failed := make(chan error, 1)
	go func() { failed <- p.server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	p.leavePort(context.WithoutCancel(ctx))
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopWait)
	defer cancel()
	return p.server.Shutdown(stopping)
}

// leavePort stops listening, in the way that costs clients least.
func (p *Proxy) leavePort(ctx context.Context) {
	port, wait := Closed, stopWait
	if p.port != nil {
		port = p.port()
	}
	if port == TakenOver {
		wait = socketWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if port == TakenOver {
		p.server.Linger(ctx)
	} else {
		p.server.WindDown(ctx, port == Kept)
	}
}

func (p *Proxy) dispatch(x *fasthttp.RequestCtx, body *httpconn.Body) error {
	tag := httpconn.Tag(x)
	target, err := httpconn.ParseTarget(x.URI())
	switch {
	case err != nil:
		return err
	case target.RunsSQL() && x.IsPost():
		return p.serveSQL(x, target, tag, body)
	}
	switch string(x.Path()) {
	case "/healthz":
		return healthy(x)
	case "/readyz":
		return p.ready(x)
	case "/metrics":
		return api.Errorf(api.NotFound, "this is a proxy: its own metrics are at --metrics-listen, and each worker's at that worker")
	case mux.Path:
		return api.Errorf(api.NotFound, "this is a proxy, which has no shared connections for its own clients")
	}
	return p.relay(x, body)
}

func healthy(x *fasthttp.RequestCtx) error {
	httpconn.WriteJSON(x, http.StatusOK, map[string]bool{"ok": true})
	return nil
}

func (p *Proxy) ready(x *fasthttp.RequestCtx) error {
	if p.running.Err() != nil {
		return api.Errorf(api.Unavailable, "this proxy is stopping")
	}
	ctx, cancel := context.WithTimeout(httpconn.Context(x), readyWait)
	defer cancel()
	if !p.sender.Reachable(ctx) {
		return api.Errorf(api.Unavailable, "no worker answers this proxy: check --url")
	}
	return healthy(x)
}
