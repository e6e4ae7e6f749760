package delivery

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/base/mux"
	"paddock/internal/base/rawconn"
	"paddock/internal/base/readlease"
	"paddock/internal/clients/picker"
)

// upgradeEvery spaces the tries for a shared connection. A load balancer may refuse them all.
const upgradeEvery = 5 * time.Second

// askTrustEvery is how long a connection lasts whose worker has refused the proxy's token. It may only have been unable to check it.
const askTrustEvery = time.Minute

// sharedConns are the connections that a worker's pipelines share while they last. One is enough, until it is half full.
// No call waits for one: until it is there, they go as HTTP requests.
type sharedConns struct {
	calls atomic.Int64 // that goroutines have sent for the worker's own tenants, on these or not
	// unleased says that the last statement in a write turn needed a confirmation. It is only a hint.
	unleased atomic.Bool
	first    atomic.Pointer[mux.Client] // as get last found it, so that most requests need no mutex

	mu     sync.Mutex
	conns  []*mux.Client
	tried  time.Time
	got    bool // that try has succeeded
	closes int
}

// A flight is an attempt on a shared connection.
type flight struct {
	times    picker.Times
	conn     *mux.Client
	call     *mux.Call
	question *mux.Question // that was asked beside it, if any
	standby  *mux.Client   // that was offered, until it has been asked about the answer
}

func (r *Request) shares() bool { return r.Kind == Pipeline && r.Upload == nil }

// share sends r on a shared connection, which it notes in f, or else returns nil. caller may be nil.
func (s *Sender) share(to *way, r *Request, f *flight, caller mux.Caller) *mux.Call {
	if !r.shares() {
		return nil
	}
	conn := s.sharedTo(to, r.Token, s.config.ShareFrom)
	if f.conn = conn; conn == nil || r.User != "" && !conn.Timed {
		return nil
	}
	var offer lease.Offer
	if conn.Trusted() && to.direct && !r.passesStandby(to) {
		offer = s.askBeside(to, r, f)
	}
	var clock readlease.Reading
	if conn.Timed {
		clock = readlease.Now()
	}
	call, _ := conn.Start( // it fails only if nothing was sent
		mux.Request[string]{Tenant: r.Tenant, Token: r.Token, Key: r.Key, Stamp: r.Stamp, User: r.User, Patience: r.patience, Body: r.Body, Offer: offer, Tag: r.Tag, Clock: clock, Borrow: r.borrows && conn.Timed},
		mux.Options{Room: r.Room, Tail: r.Tail, Caller: caller},
	)
	return call
}

// sharedTo returns a shared connection to a way's worker. If there is none, and so many direct calls have been sent, it has one made for later.
// Any other way may lead to a load balancer, which must go on spreading the requests.
func (s *Sender) sharedTo(to *way, token string, calls int64) *mux.Client {
	conn, wanted, closes := to.shared.get(to.direct && to.shared.calls.Load() >= calls)
	if wanted {
		go func() { to.shared.adopt(s.upgrade(to.worker.URL, token), closes) }()
	}
	return conn
}

// get returns the first connection that has room, if any. It may want the caller to make one.
func (s *sharedConns) get(wantsFirst bool) (first *mux.Client, wanted bool, closes int) {
	if conn := s.first.Load(); conn != nil && conn.Room() >= 0.5 && !conn.Retired() {
		return conn, false, 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, (*mux.Client).Retired)
	var room float64
	for _, conn := range s.conns {
		if room += conn.Room(); room > 0 && first == nil {
			first = conn
		}
	}
	some := len(s.conns) > 0
	if some {
		s.first.Store(s.conns[0])
	}
	if wanted = room < 0.5 && (some && s.got || (some || wantsFirst) && time.Since(s.tried) > upgradeEvery); wanted {
		s.tried, s.got = time.Now(), false
	}
	return first, wanted, s.closes
}

func (s *sharedConns) adopt(conn *mux.Client, closes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case conn == nil:
	case s.closes == closes:
		s.conns, s.got = append(s.conns, conn), true
	default:
		conn.Retire()
	}
}

func (s *sharedConns) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closes++
	for _, conn := range s.conns {
		conn.Retire()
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
	req.Header.Set("Upgrade", mux.Offers)
	req.Header.Set(api.HeaderProgress, "1")
	if s.config.ProxyToken != "" {
		req.Header.Set(mux.HeaderProxy, s.config.ProxyToken)
	}
	stream, socket, err := s.connect(ctx, req.URL)
	if err != nil {
		return nil
	}
	stop := context.AfterFunc(ctx, func() { stream.Close() })
	granted := switches(stream, req)
	if granted == nil || !stop() {
		return nil
	}
	standing := granted.Get(mux.HeaderProxy)
	var verdictTimer *mux.VerdictTimer
	if s.config.ProxyToken != "" && standing == mux.Trusted {
		verdictTimer = s.verdictTimer
	}
	conn := mux.NewClient(duplex.New(stream, socket), max(s.config.MaxConns, 2), verdictTimer)
	conn.Timed = granted.Get("Upgrade") == mux.Protocol
	if s.config.ProxyToken != "" && !conn.Trusted() {
		cmp.Or(s.config.Logger, slog.Default()).Warn(
			"a worker refuses the proxy's token, so reads take longer: it needs a named token with the scope proxy", "worker", workerURL, "code", standing)
		time.AfterFunc(askTrustEvery, conn.Retire)
	}
	return conn
}

// connect returns a stream to a worker, and its socket if that is on the loop.
func (s *Sender) connect(ctx context.Context, to *url.URL) (stream net.Conn, socket *loop.Socket, err error) {
	stream, err = s.config.dialSocket(ctx, net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err == nil && s.config.OnLoop {
		socket, err = loop.Adopt(stream)
		stream = socket
	} else {
		stream = rawconn.Wrap(stream)
	}
	if err != nil {
		return nil, nil, err
	}
	if to.Scheme == "https" {
		config := cmp.Or(s.config.TLS.Clone(), new(tls.Config))
		config.ServerName = cmp.Or(config.ServerName, to.Hostname())
		stream = tls.Client(stream, config)
	}
	return stream, socket, nil
}

// switches sends a request for an upgrade, and returns the response's headers if that was granted. A worker that says more is stopping.
func switches(stream net.Conn, req *http.Request) http.Header {
	if req.Write(stream) != nil {
		return nil
	}
	in := bufio.NewReader(stream)
	resp, err := http.ReadResponse(in, req) //nolint:bodyclose // the stream is closed or kept
	if err != nil || resp.StatusCode != http.StatusSwitchingProtocols || in.Buffered() > 0 {
		return nil
	}
	return resp.Header
}
