package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/placement"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/entry"
	"paddock/internal/worker/front/router"
)

var secret = []byte("a secret for tests only")

type routerFunc func(context.Context, *call.Request) (call.Answer, error)

func (f routerFunc) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	done(f(ctx, req))
}

// A rig is a server in front of a make-believe router.
type rig struct {
	*Server
	t       testing.TB
	addr    string
	headers string // more lines for each request
}

func newRig(t testing.TB, serve routerFunc, changes ...func(*Config)) rig {
	config := Config{URLOf: func(node string) string { return "http://" + node }}
	config.Config = entry.Config{
		Router: serve, Tokens: token.New(secret, nil),
		CheckGrant: func(context.Context, string, call.Grant) error { return nil },
		Signed:     func(string, []byte) bool { return false },
		Bodies:     admit.NewPool("memory", 4<<20), SmallBodies: admit.NewPool("memory", 4<<20), Answers: admit.NewPool("memory", 4<<20),
		SmallAnswers: admit.NewPool("memory", 4<<20), Spool: admit.NewPool("disk", 128<<20), SpoolDir: t.TempDir(),
		Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	}
	for _, change := range changes {
		change(&config)
	}
	s := New(config)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = s.Serve(l) }()
	t.Cleanup(func() { l.Close() })
	return rig{Server: s, t: t, addr: l.Addr().String()}
}

// begin sends a request that announces size bytes, and body.
func (r rig) begin(size int, body string) *net.TCPConn {
	c, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { c.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	fmt.Fprintf(c, "POST /db/acme/v3/cursor HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s",
		token.Admin(secret), size, r.headers, body)
	return c.(*net.TCPConn)
}

type outcome struct {
	status int
	header http.Header
	body   string
	cut    bool
}

func (r rig) finish(c net.Conn) outcome {
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		return outcome{cut: true}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return outcome{resp.StatusCode, resp.Header, string(body), err != nil}
}

func (r rig) post(body string) outcome { return r.finish(r.begin(len(body), body)) }

// fillSpool has other tenants take all of the disk for large bodies.
func (r rig) fillSpool() {
	r.Spool.Claim("other").Force(128 << 20)
	if err := r.Spool.Claim("another").Grow(1); err != nil {
		r.t.Fatal(err)
	}
}

func echoLength(_ context.Context, req *call.Request) (call.Answer, error) {
	return call.Answer{TXID: 3, Route: lease.Route{Lease: 2, Writer: "w"}, Body: fmt.Append(nil, len(req.Body))}, nil
}

func TestBrokenAnswerNeverEndsCleanly(t *testing.T) {
	for _, end := range []error{nil, io.EOF, errors.New("the writer died")} {
		got := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
			return call.Answer{Body: []byte("head "), Rest: func(w io.Writer) error {
				_, _ = io.WriteString(w, "rest")
				return end
			}}, nil
		}).post("{}")
		if got.cut != (end != nil) || end == nil && got.body != "head rest" {
			t.Errorf("a stream that ended with %v gave %+v", end, got)
		}
	}
}

func TestHangingUpEndsTheWork(t *testing.T) {
	for _, streaming := range []bool{false, true} {
		began, ended := make(chan bool), make(chan bool)
		r := newRig(t, func(ctx context.Context, _ *call.Request) (call.Answer, error) {
			close(began)
			if streaming {
				return call.Answer{Rest: func(w io.Writer) (err error) {
					defer close(ended)
					for err == nil {
						_, err = w.Write(make([]byte, 1000))
					}
					return err
				}}, nil
			}
			<-ctx.Done()
			close(ended)
			return call.Answer{}, ctx.Err()
		})
		c := r.begin(2, "{}")
		<-began
		c.Close()
		select {
		case <-ended:
		case <-time.After(30 * time.Second):
			t.Fatalf("it goes on, with streaming = %v", streaming)
		}
	}
}

func TestTruncatedRequestIsNotRun(t *testing.T) {
	r := newRig(t, echoLength)
	for _, size := range []int{100, 20_000} { // within fasthttp's read-ahead, and past it
		c := r.begin(size+1, strings.Repeat(" ", size))
		_ = c.CloseWrite()
		if got := r.finish(c); got.status == http.StatusOK {
			t.Errorf("%d bytes of %d gave %+v", size, size+1, got)
		}
	}
}

func TestUnusedConnectionEndsWithoutAnAnswer(t *testing.T) {
	r := newRig(t, echoLength, func(s *Config) { s.Idle = time.Millisecond })
	c, err := net.Dial("tcp", r.addr)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if got, _ := io.ReadAll(c); len(got) > 0 {
		t.Fatalf("it was sent %q", got)
	}
}

func TestLargeRequests(t *testing.T) {
	r := newRig(t, echoLength)
	if got := r.finish(r.begin(api.MaxRequestBytes+1, strings.Repeat(" ", 20_000))); got.status != http.StatusRequestEntityTooLarge {
		t.Fatalf("an announced excess gave %+v", got)
	}
	for range 2 { // the second needs the first's room
		if got := r.post(strings.Repeat(" ", api.MaxRequestBytes)); got.body != fmt.Sprint(api.MaxRequestBytes) {
			t.Fatalf("the largest request gave %+v", got)
		}
	}
	r.fillSpool()
	if got := r.post(strings.Repeat(" ", 2*admit.SmallBody)); got.status != http.StatusTooManyRequests || got.header.Get("Retry-After") == "" {
		t.Fatalf("with no room, a large request gave %+v", got)
	}
	if got := r.post("{}"); got.status != http.StatusOK {
		t.Fatalf("with no room, a small request gave %+v", got)
	}
}

// Requests and answers pass through memory that is used again, at both workers and in between.
func TestForwardedAnswersAreNeverMixedUp(t *testing.T) {
	network := peertest.New(t)
	router.New(router.Config{Peers: network.Start("w"), Local: lateEcho{}}).Listen()
	front := router.New(router.Config{Peers: network.Start("front"), Locate: func(context.Context, string) (lease.Route, error) { return lease.Route{}, nil }})
	front.SetHomes(placement.Apart("w"))
	r := newRig(t, front.Serve)
	bearer, _ := r.Tokens.Issue(0, token.Claims{Tenant: "acme"})
	var clients sync.WaitGroup
	for client := range 8 {
		clients.Go(func() {
			c, err := net.Dial("tcp", r.addr)
			if err != nil {
				t.Error(err)
				return
			}
			defer c.Close()
			for i := range 100 {
				body := strings.Repeat(fmt.Sprintf("%d:%03d ", client, i), []int{1, 100, 340, 400, 30_000}[i%5])
				fmt.Fprintf(c, "POST /v2/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", bearer, len(body), body)
				if got := r.finish(c); got.body != body {
					t.Errorf("%.20q came back as %d %.200q", body, got.status, got.body)
					return
				}
			}
		})
	}
	clients.Wait()
}

// lateEcho answers with the request's body, after Start has returned.
type lateEcho struct{}

func (lateEcho) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	go func() {
		done(call.Answer{Route: lease.Route{Lease: 1, Writer: "w"}, Body: append(req.Room[:0], req.Body...)}, ctx.Err())
	}()
}

// BenchmarkFront times all that a request meets before its tenant: HTTP, the token, and forwarding to
// another worker. The client runs in the same process, and its reads and writes count too.
func BenchmarkFront(b *testing.B) {
	network := peertest.New(b)
	router.New(router.Config{Peers: network.Start("w"), Local: routerFunc(echoLength)}).Listen()
	front := router.New(router.Config{Peers: network.Start("front")})
	front.SetHomes(placement.Apart("w"))
	r := newRig(b, nil, func(c *Config) { c.Router = front })
	bearer, _ := r.Tokens.Issue(0, token.Claims{Tenant: "acme"})
	request := fmt.Appendf(nil, "POST /db/acme/v2/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: 2000\r\n\r\n%-2000s", bearer,
		`{"requests":[`+strings.Repeat(`{"type":"execute","stmt":{"sql":"SELECT balance FROM accounts WHERE id = 7"}},`, 25)+`{"type":"close"}]}`)
	b.ReportAllocs()
	b.SetParallelism(32)
	b.RunParallel(func(pb *testing.PB) {
		c, err := net.Dial("tcp", r.addr)
		if err != nil {
			b.Error(err)
			return
		}
		defer c.Close()
		for answer := make([]byte, 1000); pb.Next(); {
			_, _ = c.Write(request)
			if n, err := c.Read(answer); !bytes.HasSuffix(answer[:n], []byte("\r\n\r\n2000")) {
				b.Errorf("got %q, %v", answer[:n], err)
				return
			}
		}
	})
}

func TestAClientSetsItsRequestsPatienceUpToALimit(t *testing.T) {
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		return call.Answer{Body: []byte(req.Patience.String())}, nil
	})
	for header, want := range map[string]string{"": "0s", "1500": "1.5s", "60000": "1m0s", "9223372036854775807": "5m0s", "0": "BAD_REQUEST", "1s": "BAD_REQUEST"} {
		r.headers = api.HeaderPatience + ": " + header + "\r\n"
		if got := r.post("{}"); !strings.Contains(got.body, want) {
			t.Errorf("with %q: %+v", header, got)
		}
	}
}
