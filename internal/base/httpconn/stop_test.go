package httpconn

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/duplex"
)

// admitLast sends a request that arrives during the hold with which the server stops.
func admitLast(t *testing.T, takes func(*fasthttp.RequestHeader) bool, path string, header http.Header) (status int, location string) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := NewServer(Config{Logger: slog.New(slog.DiscardHandler), Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		l, h := connOf(x).from, &hold{takes: takes, over: make(chan struct{})}
		l.hold.Store(h)
		_ = l.Close()
		close(h.over)
		Admit(x, false)
		return nil
	}})
	go func() { _ = s.Serve(port) }()
	defer func() { _ = s.Shutdown(context.Background()) }()
	body := map[string]string{"execute": `{"stmt":{}}`, "batch": `{"batch":{}}`}[path[strings.LastIndex(path, "/")+1:]]
	req, _ := http.NewRequest(http.MethodPost, "http://"+port.Addr().String()+path, strings.NewReader(cmp.Or(body, `{"statements":[]}`)))
	req.Header, req.Host, req.Close = header, "elsewhere.example", true
	resp, err := new(http.Transport).RoundTrip(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, resp.Header.Get("Location")
}

func TestAStoppingServerFirstRedirectsOnlyClientsThatFollow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		header       http.Header
		first, later int
	}{
		"Go":       {http.Header{"x-libsql-client-version": {"libsql-remote-go-1"}}, 307, 307},
		"fetch":    {http.Header{"User-Agent": {"node"}, "sec-fetch-mode": {"cors"}}, 307, 307},
		"with key": {http.Header{"User-Agent": {""}, api.HeaderKey: {"k"}}, 503, 503},
		"Rust":     {http.Header{"User-Agent": {""}}, 200, 307},
	} {
		first, _ := admitLast(t, sendsAgain, "/v3/pipeline", c.header)
		later, _ := admitLast(t, nil, "/v3/pipeline", c.header)
		if first != c.first || later != c.later {
			t.Errorf("%s got %d, and later %d", name, first, later)
		}
	}
}

func TestAStoppingServerRedirectsToTheURLThatWasSent(t *testing.T) {
	t.Parallel()
	for _, path := range []string{
		"/db/acme/v3/pipeline", "//elsewhere.example/db/acme/v3/pipeline", "/v3/pipeline?to=//elsewhere.example",
		"/db/acme", "/db/acme/", "/", "/db/acme@2026-12-31T23:59:59Z", "/db/acme/v1/execute", "/v1/batch",
	} {
		_, location := admitLast(t, nil, path, http.Header{})
		for _, sent := range []string{"http://proxy" + path, "https://gateway.example/books"} {
			from, _ := url.Parse(sent)
			if to, err := from.Parse(location); err != nil || location == "" || to.Host+to.RequestURI() != from.Host+from.RequestURI() {
				t.Errorf("%q leads from %s to %v: %v", location, sent, to, err)
			}
		}
	}
}

// A slowGuest takes longer to leave than a server's first pause lasts.
type slowGuest struct{ *duplex.Conn }

func (slowGuest) Receive(in []byte) int { return len(in) }
func (g slowGuest) Ended(error)         { g.Finish() }
func (g slowGuest) Leave(duplex.Notice) { time.AfterFunc(pauseFor+pauseStep/2, g.Finish) }

func TestAServerWindsDownThoughASlowSocketKeepsComingBack(t *testing.T) {
	t.Parallel()
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	lodged, noteLodged := context.WithCancel(t.Context())
	s := NewServer(Config{Logger: slog.New(slog.DiscardHandler), Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		Upgrade(x, "welcome", func(c *duplex.Conn) duplex.Guest { noteLodged(); return slowGuest{c} })
		return nil
	}})
	go func() { _ = s.Serve(port) }()
	go func() {
		for {
			c, err := net.Dial("tcp", port.Addr().String())
			if err != nil {
				return
			}
			_, _ = io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
			_, _ = io.Copy(io.Discard, c)
			c.Close()
		}
	}()
	<-lodged.Done()
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	if s.WindDown(ctx, true); ctx.Err() != nil {
		t.Error("no pause was long enough")
	}
}

// A keptGuest stays until it is given a byte.
type keptGuest struct {
	slowGuest
	asked chan duplex.Notice
}

func (g keptGuest) Receive(in []byte) int {
	if len(in) > 0 {
		g.Finish()
	}
	return len(in)
}

func (g keptGuest) Leave(why duplex.Notice) { g.asked <- why }

func TestAServerLingersForASocketThatWontLeave(t *testing.T) {
	t.Parallel()
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	asked := make(chan duplex.Notice, 1000)
	s := NewServer(Config{Logger: slog.New(slog.DiscardHandler), Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		Upgrade(x, "welcome\n", func(c *duplex.Conn) duplex.Guest { return keptGuest{slowGuest{c}, asked} })
		return nil
	}})
	go func() { _ = s.Serve(port) }()
	c, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, _ = io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	if _, err := bufio.NewReader(c).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	left := make(chan struct{})
	go func() { s.Linger(over); close(left) }()
	for range 2 {
		select {
		case <-left:
			t.Fatal("the server has left the socket")
		case why := <-asked:
			if why != duplex.Replaced {
				t.Fatalf("the socket got the notice %d", why)
			}
		}
	}
	_, _ = io.WriteString(c, "x")
	<-left
}

// The listener may take a connection for idle just as a request begins to arrive.
func TestARequestThatAStopCutsShortMayBeSentAgain(t *testing.T) {
	t.Parallel()
	for name, part := range map[string]string{
		"in its headers":  "POST / HTTP/1.1\r\nHo",
		"before its body": "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n",
		"in a long body":  "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 50000\r\n\r\n" + strings.Repeat("x", 9000),
		"between chunks":  "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n",
	} {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer port.Close()
		s := NewServer(Config{
			Logger: slog.New(slog.DiscardHandler),
			Refuse: func(x *fasthttp.RequestCtx, err error) { x.SetStatusCode(api.CodeOf(err).Status()) },
			Handle: func(_ *fasthttp.RequestCtx, body *Body) error {
				_, err := io.ReadAll(body)
				return call.Unreadable(err)
			},
		})
		go func() { _ = s.Serve(port) }()
		c, err := net.Dial("tcp", port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, _ = io.WriteString(c, part)
		for s.clients.Load() == nil || s.clients.Load().count(func(c *conn) bool { return c.reads.Load() >= 3 }) == 0 { // it awaits the rest
			time.Sleep(time.Millisecond)
		}
		s.clients.Load().dismiss()
		s.Interrupt()
		answer, err := http.ReadResponse(bufio.NewReader(c), nil)
		if err != nil {
			t.Fatal(name, err)
		}
		answer.Body.Close()
		if answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("one that was cut %s got %d", name, answer.StatusCode)
		}
	}
}
