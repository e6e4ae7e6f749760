package proxy

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/timing"
)

func TestACallWithAKeyAndNoBodyIsSentOnce(t *testing.T) {
	for _, header := range []string{api.HeaderKey, "X-Idempotency-Key"} {
		w := startWorker(t, answerFrom(""), hangUp, answerFrom(""))
		p := start(t, w.URL)
		p.do(http.MethodGet, "/v1/keys", "") // net/http resends only on a connection that it has kept
		if got := p.do(http.MethodPost, "/v1/keys", "", header, "k"); got.status != http.StatusGatewayTimeout || len(w.requests()) != 2 {
			t.Errorf("with %s: %+v, after %q", header, got, w.requests())
		}
	}
}

func TestAGatewaysRefusalIsNotPassedOnAsAWorkers(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusServiceUnavailable} {
		w := startWorker(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprint(w, `{"code":"UNAVAILABLE","message":"no upstream"}`)
		})
		p := start(t, w.URL)
		if got := p.do(http.MethodPost, "/v1/keys", ""); got.status != http.StatusGatewayTimeout || !strings.Contains(got.body, "OUTCOME_UNKNOWN") {
			t.Errorf("a call that changes state gave %+v", got)
		}
		if got := p.do(http.MethodGet, "/v1/keys", ""); got.status != status || len(w.requests()) != 2 {
			t.Errorf("a GET gave %+v, after %q", got, w.requests())
		}
	}
}

func TestAVersionCheckAllowsItsOriginOnce(t *testing.T) {
	w := startWorker(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", api.HeaderTXID)
	})
	got := start(t, w.URL).do(http.MethodGet, "/db/acme/v2", "", "Origin", "https://app.example")
	if len(got.header.Values("Access-Control-Allow-Origin")) != 1 || len(got.header.Values("Access-Control-Expose-Headers")) != 1 {
		t.Errorf("%+v", got)
	}
}

func TestHTTP10GetsALongAnswerOnlyIfItsLengthIsKnown(t *testing.T) {
	long := strings.Repeat("x", 2<<20)
	unsized := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, long) }
	sized := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(len(long)))
		unsized(w, r)
	}
	for _, c := range []struct {
		call   string
		worker http.HandlerFunc
		status int
	}{
		{"GET /v1/tenants/acme/export", unsized, http.StatusBadRequest},
		{"POST /db/acme/v3/cursor", unsized, http.StatusGatewayTimeout},
		{"POST /db/acme/v3/cursor", sized, http.StatusOK},
	} {
		socket, err := net.Dial("tcp", strings.TrimPrefix(start(t, startWorker(t, c.worker).URL).url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(socket, "%s HTTP/1.0\r\nContent-Length: 0\r\n\r\n", c.call)
		whole, _ := io.ReadAll(socket)
		socket.Close()
		head, body, _ := strings.Cut(string(whole), "\r\n\r\n")
		if !strings.HasPrefix(head, fmt.Sprint("HTTP/1.1 ", c.status)) || body != long && !strings.Contains(body, "HTTP/1.1") {
			t.Errorf("%s gave %q, %.200q", c.call, head, body)
		}
	}
}

func TestStoppingEndsTheFeeds(t *testing.T) {
	t.Parallel()
	p := start(t, startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, ":\n\n")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}).URL)
	for _, path := range []string{"/db/acme/changes?after=now", "/changes", "/v1/changes", "/paddock/db/acme/changes"} {
		feed, err := http.Get(p.url + path)
		if err != nil {
			t.Fatal(err)
		}
		defer feed.Body.Close()
	}
	if err := p.stop(); err != nil {
		t.Errorf("the proxy waited for them: %v", err)
	}
}

func TestASyncLeavesAWorkerThatCannotReachItsTenant(t *testing.T) {
	var cutOff atomic.Value // the worker that the sync is first sent to
	serve := func(w http.ResponseWriter, r *http.Request) {
		if cutOff.CompareAndSwap(nil, r.Host); cutOff.Load() != r.Host && strings.HasPrefix(r.URL.Path, "/db/acme/") {
			answerFrom("")(w, r)
			return
		}
		ctxtime.Sleep(r.Context(), timing.Hold)
		refuse(api.Unavailable)(w, r)
	}
	p := start(t, startWorker(t, serve).URL, startWorker(t, serve).URL)
	if got := p.do(http.MethodGet, "/db/acme/sync/7/1/999", ""); got.body != "answer" {
		t.Errorf("the sync got %+v", got)
	}
}

func TestOneWorkerGetsAllTheCallsOfASync(t *testing.T) {
	const calls = 30
	a, b := startWorker(t, answerFrom("")), startWorker(t, answerFrom(""))
	p := start(t, a.URL, b.URL)
	for frame := range calls {
		p.do(http.MethodGet, fmt.Sprintf("/db/acme/sync/7/%d/999", frame+1), "")
	}
	if got := len(a.requests()); got != 0 && got != calls {
		t.Errorf("a worker got %d of the %d calls", got, calls)
	}
}
