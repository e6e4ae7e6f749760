package delivery

import (
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/timing"
)

// A worker that doesn't read stands for one that is cut off: either way, bytes wait in the client's kernel.
func TestAClosedConnectionDeliversNothingMore(t *testing.T) {
	t.Parallel()
	worker, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer worker.Close()
	conn, err := Config{}.dialSocket(t.Context(), worker.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	written := 0
	for n := 1; n > 0 || written == 0; written += n {
		_ = conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		n, _ = conn.Write(make([]byte, 1<<20))
	}
	conn.Close()

	accepted, err := worker.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if read, _ := io.Copy(io.Discard, accepted); read == int64(written) {
		t.Errorf("all %d bytes arrived after the client had given up", read)
	}
}

func TestOnlyWhatCanBeSentAgainLeavesADeadConnectionEarly(t *testing.T) {
	t.Parallel()
	worker := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() }))
	defer worker.Close()
	s, _ := New(Config{URLs: []string{worker.URL}, TLS: worker.Client().Transport.(*http.Transport).TLSClientConfig, ShareFrom: math.MaxInt64})
	defer s.Close()
	s.http.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := Config{}.dial(ctx, network, address)
		if err == nil { // a second descriptor stays readable if net/http closes the first
			web := conn.(*webConn)
			file, _ := web.socket.(*net.TCPConn).File()
			defer file.Close()
			web.socket, err = net.FileConn(file)
		}
		return conn, err
	}
	var socket *net.TCPConn
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		socket = got.Conn.(*tls.Conn).NetConn().(*webConn).socket.(*net.TCPConn)
	}})
	for i, c := range []struct {
		kind   Kind
		upload io.Reader
		want   time.Duration
	}{{Pipeline, nil, timing.DeadLink}, {Pipeline, strings.NewReader("{}"), 0}, {Pipeline, nil, timing.DeadLink}, {Cursor, nil, 0}, {Call, nil, 0}} {
		reply, err := s.Send(ctx, &Request{Kind: c.kind, Method: http.MethodPost, Upload: c.upload})
		if err != nil {
			t.Fatal(err)
		}
		raw, _ := socket.SyscallConn()
		millis := -1
		_ = raw.Control(func(fd uintptr) { millis, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) })
		if time.Duration(millis)*time.Millisecond != c.want {
			t.Errorf("request %d may go unacknowledged for %d ms, want %v", i, millis, c.want)
		}
		reply.Open().Close()
	}
}

// A forgotten connection times out at its next write, as the kernel would have it.
type forgotten struct {
	net.Conn
	since  *atomic.Bool
	writes *atomic.Int32
}

func (c forgotten) Write(b []byte) (int, error) {
	if c.since.Load() {
		c.writes.Add(1)
		return 1, unix.ETIMEDOUT
	}
	return c.Conn.Write(b)
}

func TestAResendAfterATimeoutTakesANewConnection(t *testing.T) {
	t.Parallel()
	const pooled = 3
	var forgot atomic.Bool
	var deadWrites atomic.Int32
	var arrived, sent sync.WaitGroup
	arrived.Add(pooled)
	worker := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !forgot.Load() {
			arrived.Done()
			arrived.Wait()
		}
	}))
	defer worker.Close()
	s, _ := New(Config{URLs: []string{worker.URL}, ShareFrom: math.MaxInt64, MaxConns: 16, RetryFor: time.Minute})
	defer s.Close()
	s.http.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := Config{}.dial(ctx, network, address)
		if err != nil || forgot.Load() {
			return conn, err
		}
		return forgotten{conn, &forgot, &deadWrites}, nil
	}
	send := func() {
		if _, err := s.Send(t.Context(), &Request{Kind: Cursor, Method: http.MethodPost}); err != nil {
			t.Error(err)
		}
	}
	for range pooled {
		sent.Go(send)
	}
	sent.Wait()
	forgot.Store(true)
	if send(); deadWrites.Load() != 1 {
		t.Errorf("it tried %d dead connections", deadWrites.Load())
	}
}
