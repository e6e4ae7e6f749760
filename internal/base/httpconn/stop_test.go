package httpconn

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/valyala/fasthttp"

	"paddock/api"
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
	req, _ := http.NewRequest(http.MethodPost, "http://"+port.Addr().String()+path, nil)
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

func TestNoCallerChoosesWhereAStoppingServerRedirects(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/db/acme/v3/pipeline", "//elsewhere.example/db/acme/v3/pipeline", "/v3/pipeline?to=//elsewhere.example"} {
		if _, location := admitLast(t, nil, path, http.Header{}); location != "pipeline" {
			t.Errorf("%s leads to %q", path, location)
		}
	}
}
