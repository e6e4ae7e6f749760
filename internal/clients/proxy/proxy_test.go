package proxy

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/api"
	"paddock/internal/base/timing"
)

// A received request is what a worker saw of one.
type received struct{ path, token, key, stamp, body string }

// A worker answers each request with the next of its handlers, and then always with the last.
type worker struct {
	*httptest.Server
	mu   sync.Mutex
	seen []received
}

func startWorker(t *testing.T, handlers ...http.HandlerFunc) *worker {
	w := &worker{}
	w.Server = httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" || r.URL.Path == "/readyz" || r.URL.Path == "/v1/mux" {
			return
		}
		body, _ := io.ReadAll(r.Body)
		h := r.Header
		w.mu.Lock()
		next := handlers[min(len(w.seen), len(handlers)-1)]
		w.seen = append(w.seen, received{r.URL.RequestURI(), h.Get("Authorization"), h.Get(api.HeaderKey), h.Get(api.HeaderStamp), string(body)})
		w.mu.Unlock()
		next(out, r)
	}))
	t.Cleanup(w.Close)
	return w
}

func (w *worker) requests() []received {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.seen)
}

func answerFrom(writerURL string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for name, value := range map[string]string{api.HeaderWriter: "w", api.HeaderWriterURL: writerURL, api.HeaderLease: "3", api.HeaderTXID: "7"} {
			w.Header().Set(name, value)
		}
		fmt.Fprint(w, "answer")
	}
}

func refuse(code api.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.HeaderStamp, "12345")
		w.WriteHeader(code.Status())
		_ = json.NewEncoder(w).Encode(api.Errorf(code, "no"))
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

type rig struct {
	*Proxy
	t    *testing.T
	url  string
	stop func() error
}

func start(t *testing.T, workers ...string) rig { return startWith(t, func(*Proxy) {}, workers...) }

func startWith(t *testing.T, prepare func(*Proxy), workers ...string) rig {
	p, err := New(Config{Workers: workers, Token: "proxy", Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || listenErr != nil {
		t.Fatal(err, listenErr)
	}
	prepare(p)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- p.Serve(ctx, listener) }()
	stop := sync.OnceValue(func() error { cancel(); return <-ended })
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		if err := stop(); err != nil {
			t.Error(err)
		}
	})
	return rig{p, t, "http://" + listener.Addr().String(), stop}
}

type response struct {
	status int
	header http.Header
	body   string
	err    error
}

func (r rig) do(method, path, body string, header ...string) response {
	req, _ := http.NewRequest(method, r.url+path, strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer token")
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return response{err: err}
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	return response{resp.StatusCode, resp.Header, string(answer), err}
}

func (r rig) post(body string, header ...string) response {
	return r.do(http.MethodPost, "/db/acme/v2/pipeline", body, header...)
}

func TestARequestGoesToTheWriterThatItsTenantLastHad(t *testing.T) {
	var writer *worker
	writer = startWorker(t, func(w http.ResponseWriter, r *http.Request) { answerFrom(writer.URL)(w, r) })
	front := startWorker(t, answerFrom(writer.URL))
	p := start(t, front.URL)
	for range 2 {
		got := p.post("{}")
		if h := got.header; got.body != "answer" || h.Get(api.HeaderTXID) != "7" || h.Get(api.HeaderLease) != "3" || h.Get(api.HeaderWriterURL) != "" {
			t.Fatalf("%+v", got)
		}
		p.do(http.MethodPost, "/v3/cursor", "{}", "Authorization", "Bearer one")
	}
	p.do(http.MethodPost, "/v3/cursor", "{}", "Authorization", "Bearer two")
	if len(front.requests()) != 3 || len(writer.requests()) != 2 {
		t.Fatal(front.requests(), writer.requests())
	}
}

func TestEveryAttemptIsTheSameRequest(t *testing.T) {
	for _, own := range [][]string{nil, {api.HeaderKey, "mine"}, {api.HeaderKey, "mine", api.HeaderStamp, "99"}} {
		w := startWorker(t, hangUp, refuse(api.Unavailable), refuse(api.Overloaded), answerFrom(""))
		got := start(t, w.URL).post("the body", own...)
		seen := w.requests()
		want := received{"/db/acme/v3/pipeline", "Bearer token", "mine", "", "the body"}
		if len(own) == 0 && seen[0].key != "" && seen[0].stamp != "" {
			want.key, want.stamp = seen[0].key, seen[0].stamp
		} else if len(own) == 4 {
			want.stamp = "99"
		}
		if got.body != "answer" || !slices.Equal(seen, slices.Repeat([]received{want}, 4)) {
			t.Errorf("with %q: %+v after %q", own, got, seen)
		}
	}
}

func TestNotAppliedIsSaidOnlyIfNoAttemptIsInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		handlers []http.HandlerFunc
		want     api.Code
	}{
		"refused":               {[]http.HandlerFunc{refuse(api.Unauthorized)}, api.Unauthorized},
		"overloaded":            {[]http.HandlerFunc{refuse(api.Overloaded), answerFrom("")}, api.Overloaded},
		"hung up, then refused": {[]http.HandlerFunc{hangUp, refuse(api.Unauthorized)}, api.OutcomeUnknown},
		"hung up, then expired": {[]http.HandlerFunc{hangUp, refuse(api.KeyExpired)}, api.KeyExpired},
		"its answer was lost":   {[]http.HandlerFunc{refuse(api.AnswerLost)}, api.AnswerLost},
	} {
		got := start(t, startWorker(t, test.handlers...).URL).post("{}")
		if got.status != test.want.Status() || !strings.HasPrefix(got.body, `{"code":"`+string(test.want)) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAClientsExpiredKeyIsNeverReplaced(t *testing.T) {
	w := startWorker(t, refuse(api.KeyExpired), answerFrom(""))
	got := start(t, w.URL).post("{}", api.HeaderKey, "mine", api.HeaderStamp, "1")
	if got.status != http.StatusGatewayTimeout || got.header.Get(api.HeaderStamp) != "12345" || len(w.requests()) != 1 {
		t.Fatalf("%+v after %q", got, w.requests())
	}
}

// After any status but 200, one stock client would commit the transaction's later statements one by one.
func TestARefusalInsideATransactionComesInBand(t *testing.T) {
	p := start(t, startWorker(t, refuse(api.Overloaded)).URL)
	got := p.post(`{"baton":"+b","requests":[{"type":"sequence","sql":"COMMIT"}]}`)
	if got.status != http.StatusOK || !strings.Contains(got.body, "STREAM_EXPIRED") || !strings.Contains(got.body, `"baton":"!b"`) {
		t.Fatalf("%+v", got)
	}
}

func TestABodyThatCantBeKeptIsSentOnce(t *testing.T) {
	large := strings.Repeat("x", 1<<20)
	w := startWorker(t, hangUp, answerFrom(""), answerFrom(""), hangUp, answerFrom(""))
	p := start(t, w.URL)
	kept := p.post(large)
	if room := p.bodyRoom.Swap(0); kept.body != "answer" || room != bodyMemory {
		t.Fatalf("%+v, and %d bytes are free", kept, room)
	}
	if passed, lost := p.post(large), p.post(large); passed.body != "answer" || lost.status != http.StatusGatewayTimeout {
		t.Fatalf("%+v, and %+v", passed, lost)
	}
	if seen := w.requests(); len(seen) != 4 || slices.ContainsFunc(seen, func(r received) bool { return r.body != large }) {
		t.Fatalf("the worker got %d requests, or one that was changed", len(seen))
	}
}

func TestACursorThatIsCutShortNeverEndsCleanly(t *testing.T) {
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, strings.Repeat("row\n", 100_000))
		hangUp(w, r)
	})
	if got := start(t, w.URL).do(http.MethodPost, "/db/acme/v3/cursor", "{}"); got.err == nil {
		t.Fatalf("status %d, and a clean end after %d bytes", got.status, len(got.body))
	}
}

func TestOtherCallsPassThroughAndAreNotRepeated(t *testing.T) {
	w := startWorker(t, refuse(api.AlreadyExists), hangUp, answerFrom(""))
	p := start(t, w.URL)
	refused, lost := p.do(http.MethodPut, "/v1/tenants/a?x=1", "file"), p.do(http.MethodDelete, "/v1/tenants/a", "")
	want := []received{{path: "/v1/tenants/a?x=1", token: "Bearer token", body: "file"}, {path: "/v1/tenants/a", token: "Bearer token"}}
	if refused.status != http.StatusConflict || lost.status != http.StatusGatewayTimeout || !slices.Equal(w.requests(), want) {
		t.Fatalf("%+v and %+v, after %q", refused, lost, w.requests())
	}
	if got := p.do(http.MethodPost, "/db/x/../acme/v2/pipeline", "{}"); got.status != http.StatusBadRequest {
		t.Fatalf("a path that names two tenants gave %+v", got)
	}
}

func TestOtherCallsKeepTheirKeysAndAreStillNotRepeated(t *testing.T) {
	w := startWorker(t, answerFrom(""), hangUp, answerFrom(""))
	p := start(t, w.URL)
	p.do(http.MethodPost, "/v1/tenants/a/restore", "{}", api.HeaderKey, "one")
	lost := p.do(http.MethodDelete, "/v1/tenants/a", "", api.HeaderKey, "two")
	want := []received{{path: "/v1/tenants/a/restore", token: "Bearer token", key: "one", body: "{}"}, {path: "/v1/tenants/a", token: "Bearer token", key: "two"}}
	if lost.status != http.StatusGatewayTimeout || !slices.Equal(w.requests(), want) {
		t.Fatalf("%+v, after %q", lost, w.requests())
	}
}

func TestItIsReadyOnlyWhileAWorkerAnswers(t *testing.T) {
	up, down := startWorker(t), startWorker(t)
	down.Close()
	for url, want := range map[string]int{up.URL: http.StatusOK, down.URL: http.StatusServiceUnavailable} {
		p := start(t, url)
		if ready, alive := p.do(http.MethodGet, "/readyz", ""), p.do(http.MethodGet, "/healthz", ""); ready.status != want || alive.status != http.StatusOK {
			t.Errorf("%+v and %+v, want %d", ready, alive, want)
		}
	}
}

func TestAStopFinishesTheRequestsUnderWayAndTheTransactionsThatTheyWaitFor(t *testing.T) {
	var p rig
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		go func() { _ = p.stop() }()
		for p.do(http.MethodGet, "/readyz", "").status == http.StatusOK {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second) // past the grace of idle connections
		if commit := p.post(`{"baton":"+tx/1"}`); commit.body != "answer" {
			t.Errorf("%+v", commit)
		}
		answerFrom("")(w, r)
	}, answerFrom(""))
	p = start(t, w.URL)
	if got := p.post("{}"); got.body != "answer" {
		t.Fatalf("%+v", got)
	}
	if err := p.stop(); err != nil || p.post("{}").err == nil {
		t.Errorf("the port is still open, after %v", err)
	}
}

// It answers health checks, as a worker does that has lost only its cluster.
func TestAWorkerThatCantReachTheTenantIsLeft(t *testing.T) {
	cutOff := startWorker(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	healthy := startWorker(t, answerFrom(cutOff.URL), answerFrom(""))
	p := start(t, healthy.URL)
	for range 2 {
		if got := p.post("{}"); got.body != "answer" {
			t.Fatalf("%+v", got)
		}
	}
	if seen := healthy.requests(); seen[len(seen)-1] != cutOff.requests()[0] {
		t.Fatalf("the workers got %q and %q", seen, cutOff.requests())
	}
}

func TestAResendGetsOnlyTheTimeThatIsLeft(t *testing.T) {
	const held = 300 * time.Millisecond
	patience := make(chan string, 2)
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		patience <- r.Header.Get(api.HeaderPatience)
		time.Sleep(held)
		refuse(api.Unavailable)(w, r)
	}, func(w http.ResponseWriter, r *http.Request) {
		patience <- r.Header.Get(api.HeaderPatience)
		answerFrom("")(w, r)
	})
	got := start(t, w.URL).post("{}")
	first := <-patience
	second, err := time.ParseDuration(<-patience + "ms")
	if got.body != "answer" || first != "" || err != nil || second <= 0 || second > timing.Hold-held {
		t.Fatalf("%+v, after %q and %v", got, first, second)
	}
}

func TestAClientsPatienceBoundsAllAttemptsTogether(t *testing.T) {
	const patience = 300 * time.Millisecond
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		left, err := time.ParseDuration(r.Header.Get(api.HeaderPatience) + "ms")
		if err != nil || left > patience {
			t.Errorf("an attempt may wait %v: %v", left, err)
		}
		time.Sleep(left)
		refuse(api.Unavailable)(w, r)
	})
	p := start(t, w.URL)
	// Each attempt uses up its time, which is cut to whole milliseconds.
	if got := p.post("{}", api.HeaderPatience, "300"); got.status < http.StatusServiceUnavailable || len(w.requests()) > 2 {
		t.Errorf("%+v, after %d attempts", got, len(w.requests()))
	}
	if got := p.post("{}", api.HeaderPatience, "soon"); got.status != http.StatusBadRequest {
		t.Errorf("a bad value gave %+v", got)
	}
}

func TestARequestInATransactionNamesNoLease(t *testing.T) {
	w := startWorker(t, answerFrom(""))
	p := start(t, w.URL)
	for _, c := range [][2]string{{"{}", api.LeaseName("acme", 3)}, {`{"baton":"+b"}`, "acme"}} {
		p.post(c[0], "Authorization", "Bearer "+api.AdminTokenPrefix+"x")
		seen := w.requests()
		if path, _ := url.PathUnescape(seen[len(seen)-1].path); path != "/db/"+c[1]+"/v3/pipeline" {
			t.Errorf("%s went to %s", c[0], path)
		}
	}
}

func TestAStampThatIsRefusedInBandReachesTheKeysOwnerUnlessInDoubt(t *testing.T) {
	inBand := func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(api.HeaderStamp, "12345") }
	for want, handlers := range map[string][]http.HandlerFunc{"12345": {inBand}, "": {hangUp, inBand}} {
		w := startWorker(t, handlers...)
		got := start(t, w.URL).post("{}", api.HeaderKey, "mine", api.HeaderStamp, "1")
		if got.status != http.StatusOK || got.header.Get(api.HeaderStamp) != want || len(w.requests()) != len(handlers) {
			t.Errorf("got %+v after %d sends, and want the stamp %q", got, len(w.requests()), want)
		}
	}
}

func TestAKeyedRequestWhoseClientHasLeftIsNotPassedOn(t *testing.T) {
	w := startWorker(t, answerFrom(""))
	p, err := New(Config{Workers: []string{w.URL}, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || listenErr != nil {
		t.Fatal(err, listenErr)
	}
	// The proxy doesn't serve yet, so it finds the request and its end together, as after a pause.
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	fmt.Fprintf(socket, "POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: x\r\n%s: k\r\nContent-Length: 2\r\n\r\n{}", api.HeaderKey)
	_ = socket.(*net.TCPConn).CloseWrite()
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = p.Serve(ctx, listener) })
	defer serving.Wait()
	defer cancel()
	answer, _ := io.ReadAll(socket)
	if sent := w.requests(); len(sent) != 0 || !strings.HasPrefix(string(answer), "HTTP/1.1 503") {
		t.Errorf("the worker got %v, and the client %s", sent, answer)
	}
}

func TestABodyThatIsOnlyAnnouncedTakesNoRoom(t *testing.T) {
	const room = 1 << 20
	p := startWith(t, func(p *Proxy) { p.bodyRoom.Store(room) }, startWorker(t, hangUp, answerFrom("")).URL)
	idle, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer idle.Close()
	fmt.Fprintf(idle, "POST /db/acme/v2/pipeline HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%*s", room, smallBody-1, "")
	time.Sleep(200 * time.Millisecond)
	if got := p.post(strings.Repeat("x", room)); got.body != "answer" {
		t.Errorf("a body was not sent again: %+v", got)
	}
}

func TestABodyInChunksTakesOnlyTheRoomThatItNeeds(t *testing.T) {
	const room = 1 << 20
	for size, want := range map[int]int{100: http.StatusOK, 300_000: http.StatusOK, room: http.StatusOK, 2 * room: http.StatusGatewayTimeout} {
		w, body := startWorker(t, hangUp, answerFrom("")), strings.Repeat(" ", size)
		p := startWith(t, func(p *Proxy) { p.bodyRoom.Store(room) }, w.URL)
		resp, err := http.Post(p.url+"/db/acme/v2/pipeline", api.ContentJSON, io.MultiReader(strings.NewReader(body)))
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if changed := slices.ContainsFunc(w.requests(), func(r received) bool { return r.body != body }); resp.StatusCode != want || changed || p.bodyRoom.Load() != room {
			t.Errorf("%d bytes got %d, want %d; changed: %v; room left: %d", size, resp.StatusCode, want, changed, p.bodyRoom.Load())
		}
	}
}
