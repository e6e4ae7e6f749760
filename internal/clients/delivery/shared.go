package delivery

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/loop"
	"paddock/internal/base/mux"
	"paddock/internal/base/rawconn"
	"paddock/internal/clients/picker"
)

// upgradeEvery spaces the tries for a shared connection. A load balancer may refuse them all.
const upgradeEvery = 5 * time.Second

// A sharedConn is the one connection that a writer's pipelines share while it lasts. No call waits
// for it: until it is there, they go as HTTP requests.
type sharedConn struct {
	calls atomic.Int64 // that a goroutine waits for, on it or not

	mu     sync.Mutex
	conn   *mux.Client // nil if there is none
	tried  time.Time
	closes int
}

// A flight is an attempt on a shared connection.
type flight struct {
	times picker.Times
	conn  *mux.Client
	call  *mux.Call
}

func (w *way) shares(r *Request) bool { return w.direct && r.Kind == Pipeline && r.Upload == nil }

// share sends r on a shared connection, which it notes in f, or else returns nil. caller may be nil.
func (s *Sender) share(to *way, r *Request, f *flight, caller mux.Caller) *mux.Call {
	if !to.shares(r) {
		return nil
	}
	conn, wanted, closes := to.shared.get(s.config.ShareAt)
	if wanted {
		go func(token string) { to.shared.adopt(s.upgrade(to.worker.URL, token), closes) }(r.Token)
	}
	if f.conn = conn; conn == nil {
		return nil
	}
	call, _ := conn.Start( // it fails only if nothing was sent
		mux.Request[string]{Tenant: r.Tenant, Token: r.Token, Key: r.Key, Stamp: r.Stamp, Patience: r.patience, Body: r.Body},
		mux.Options{Room: r.Room, Tail: r.Tail, Caller: caller},
	)
	return call
}

// get returns the connection. If there is none, and so many calls are under way, it may want the caller to make one.
func (s *sharedConn) get(crowd int64) (_ *mux.Client, wanted bool, closes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil && s.conn.Retired() {
		s.conn = nil
	}
	if wanted = s.conn == nil && s.calls.Load() >= crowd && time.Since(s.tried) > upgradeEvery; wanted {
		s.tried = time.Now()
	}
	return s.conn, wanted, s.closes
}

func (s *sharedConn) adopt(conn *mux.Client, closes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closes == closes && s.conn == nil {
		s.conn = conn
	} else if conn != nil {
		conn.Retire()
	}
}

func (s *sharedConn) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closes++
	if s.conn != nil {
		s.conn.Retire()
	}
}

// upgrade returns a new shared connection, or nil.
func (s *Sender) upgrade(workerURL, token string) *mux.Client {
	ctx, cancel := context.WithTimeout(context.Background(), upgradeEvery)
	defer cancel()
	req, err := (&Request{Method: http.MethodGet, Path: mux.Path, Token: token, throttled: true}).build(ctx, workerURL)
	if err != nil {
		return nil
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", mux.Protocol)
	req.Header.Set(api.HeaderProgress, "1")
	stream, socket, err := s.connect(ctx, req.URL)
	if err != nil {
		return nil
	}
	stop := context.AfterFunc(ctx, func() { stream.Close() })
	if !switches(stream, req) || !stop() {
		return nil
	}
	return mux.NewClient(duplex.New(stream, socket), s.config.MaxConns)
}

// connect returns a stream to a worker, and its socket if that is on the loop.
func (s *Sender) connect(ctx context.Context, to *url.URL) (stream net.Conn, socket *loop.Socket, err error) {
	stream, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err == nil && s.config.OnLoop {
		socket, err = loop.Adopt(stream)
		stream = socket
	}
	if err != nil {
		return nil, nil, err
	}
	if stream = rawconn.Wrap(stream); to.Scheme == "https" {
		config := cmp.Or(s.config.TLS.Clone(), new(tls.Config))
		config.ServerName = cmp.Or(config.ServerName, to.Hostname())
		stream = tls.Client(stream, config)
	}
	return stream, socket, nil
}

// switches sends a request for an upgrade, and says whether that was granted. A worker that says more is stopping.
func switches(stream net.Conn, req *http.Request) bool {
	if req.Write(stream) != nil {
		return false
	}
	in := bufio.NewReader(stream)
	resp, err := http.ReadResponse(in, req) //nolint:bodyclose // the stream is closed or kept
	return err == nil && resp.StatusCode == http.StatusSwitchingProtocols && in.Buffered() == 0
}
