package httpapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/mux"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/entry"
)

func (r rig) awaitSpool(ready func(used int64) bool) {
	for start := time.Now(); !ready(r.Spool.Used()); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			r.t.Fatalf("the spool has %d bytes", r.Spool.Used())
		}
	}
}

func TestSlowClientsHoldNoMemory(t *testing.T) {
	const size, clients = 8 << 20, 3
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		return call.Answer{Body: append([]byte(nil), req.Body...)}, nil
	})
	bodyOf := func(i int) string { return strings.Repeat(fmt.Sprintf("%07d ", i), size/8) }
	var finish []func()
	for i := range clients {
		c := r.begin(size, bodyOf(i)[:size-1])
		finish = append(finish, func() {
			_, _ = c.Write([]byte(" "))
			if got := r.finish(c); got.body != bodyOf(i) {
				t.Errorf("client %d got %d %.100q", i, got.status, got.body)
			}
		})
	}
	r.awaitSpool(func(used int64) bool { return used >= clients*size })
	if got := r.post(bodyOf(9)[:1<<20]); got.status != http.StatusOK || r.Bodies.Used() != 0 {
		t.Errorf("beside slow uploads, a request gave %d, and %d bytes of memory are claimed", got.status, r.Bodies.Used())
	}
	for _, f := range finish {
		f()
	}
	r.awaitSpool(func(used int64) bool { return used == 0 })

	unread := r.begin(size, bodyOf(0))
	if _, err := unread.Read(make([]byte, 1)); err != nil || r.Bodies.Used() != 0 {
		t.Errorf("with an answer unread, %d bytes of memory are claimed: %v", r.Bodies.Used(), err)
	}
	unread.Close()
	r.awaitSpool(func(used int64) bool { return used == 0 })
}

func TestALargeSharedAnswerComesWholeFromTheSpool(t *testing.T) {
	want := strings.Repeat("0123456789", entry.SmallAnswer)
	r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{TXID: 3, Route: lease.Route{Writer: "w"}, Body: []byte(want)}, nil
	})
	shared, request := r.share(), mux.Request[string]{Tenant: "acme", Token: token.Admin(secret)}
	if got, err := shared.Call(t.Context(), request); err != nil || got.TXID != 3 || string(got.Body) != want {
		t.Fatalf("got %d bytes of txid %d: %v", len(got.Body), got.TXID, err)
	}
	r.awaitSpool(func(used int64) bool { return used == 0 })

	r.Spool.Claim("acme").Force(100 << 20) // answers that it hasn't read
	if got, _ := shared.Call(t.Context(), request); got.Status != http.StatusTooManyRequests || r.post("{}").status != got.Status {
		t.Errorf("over its share of the disk, a tenant got %d", got.Status)
	}
}

func TestALongAnswerNeedsNoDiskWhileItsTenantHasMemory(t *testing.T) {
	want := strings.Repeat("0123", entry.SmallAnswer)
	var log strings.Builder
	r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) { return call.Answer{Body: []byte(want)}, nil })
	r.SQL.SpoolDir, r.SQL.Logger = filepath.Join(t.TempDir(), "missing"), slog.New(slog.NewTextHandler(&log, nil))
	if got := r.post("{}"); got.body != want || log.Len() > 0 {
		t.Errorf("got %d bytes, and the worker logged %q", len(got.body), &log)
	}
	r.awaitSpool(func(int64) bool { return r.SmallAnswers.Used() == 0 })
}

func TestUnreadAnswersCannotFillTheDisk(t *testing.T) {
	spool := admit.NewPool("disk", 128<<20)
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		spool.Claim(req.Tenant).Force(100 << 20) // other answers came meanwhile
		return call.Answer{Body: make([]byte, 2*entry.SmallAnswer)}, nil
	}, func(c *Config) { c.Spool = spool })
	if got := r.post("{}"); got.status != http.StatusGatewayTimeout {
		t.Errorf("got %d", got.status)
	}
}

func TestUnreadAnswersOfAMiddlingSizeStayWithinTheirPool(t *testing.T) {
	want := strings.Repeat("0123456789", entry.SmallAnswer/10)
	r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) { return call.Answer{Body: []byte(want)}, nil })
	shared := r.share()
	stalled := make([]net.Conn, 30)
	for i := range stalled {
		stalled[i] = r.begin(2, "{}")
		_, _ = io.WriteString(stalled[i], strings.Repeat("POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "+
			token.Admin(secret)+"\r\nContent-Length: 2\r\n\r\n{}", 40)) // more than its socket holds
	}
	r.awaitSpool(func(used int64) bool { return used >= 20*int64(len(want)) })
	if used := r.SmallAnswers.Used(); used > 2<<20 {
		t.Errorf("%d bytes are in memory", used)
	}
	got, err := shared.Call(t.Context(), mux.Request[string]{Tenant: "acme", Token: token.Admin(secret)})
	if err != nil || string(got.Body) != want || r.post("{}").body != want {
		t.Errorf("an answer didn't come whole: %v", err)
	}
	for _, c := range stalled {
		c.Close()
	}
	r.awaitSpool(func(used int64) bool { return used == 0 && r.SmallAnswers.Used() == 0 })
}

func TestABodysWaitForMemoryComesOutOfItsPatience(t *testing.T) {
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		return call.Answer{Body: fmt.Append(nil, 0 < req.Patience && req.Patience < 9*time.Second)}, nil
	})
	held, overdraft, body := r.Bodies.Claim("other"), r.Bodies.Claim("another"), strings.Repeat(" ", 1<<20)
	if held.Force(4 << 20); overdraft.Grow(1) != nil {
		t.Fatal("the pool has no overdraft")
	}
	hasty := r
	hasty.headers = api.HeaderPatience + ": 100\r\n"
	if got := hasty.post(body); got.status != http.StatusTooManyRequests {
		t.Fatalf("with no memory it got %d %s", got.status, got.body)
	}
	c := r.begin(len(body), body)
	r.awaitSpool(func(int64) bool { return r.Bodies.Waiting() > 0 })
	held.Release()
	if got := r.finish(c); got.body != "true" {
		t.Errorf("after a wait it got %d %s", got.status, got.body)
	}
}

func TestSmallBodiesThatWaitHoldNoMoreThanTheirPool(t *testing.T) {
	const waiters = 100
	r := newRig(t, echoLength)
	if r.SmallBodies.Claim("other").Force(r.SmallBodies.Size()); r.SmallBodies.Claim("another").Grow(1) != nil {
		t.Fatal("the pool has no overdraft")
	}
	for range waiters {
		go r.SmallBodies.Claim("other").Await(1, time.Hour, t.Context().Err) //nolint:errcheck // it ends with the test
	}
	r.awaitSpool(func(int64) bool { return r.SmallBodies.Waiting() == waiters })
	if got := r.post(strings.Repeat(" ", 20<<10)); got.status != http.StatusTooManyRequests || !strings.Contains(got.body, "too many requests wait") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestUnreadAnswersOfAnAdapterHoldUpNoOther(t *testing.T) {
	result := `"` + strings.Repeat("x", 24<<20) + `"`
	r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Body: []byte(`{"results":[{"response":{"result":` + result + `}}]}`)}, nil
	}, func(c *Config) { c.Spool = admit.NewPool("disk", 1<<30) })
	ask := func(tenant string) net.Conn {
		c, err := net.Dial("tcp", r.addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(c, "POST /db/%s/v1/execute HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 11\r\n\r\n{\"stmt\":{}}", tenant, token.Admin(secret))
		return c
	}
	for i := range 3 {
		if _, err := ask("slow").Read(make([]byte, 1)); err != nil {
			t.Fatalf("behind %d unread answers: %v", i, err)
		}
	}
	if used := r.Spool.Used(); used < 3*int64(len(result)) {
		t.Errorf("the unread answers count as %d bytes", used)
	}
	if got := r.finish(ask("other")); got.body != `{"result":`+result+`}` {
		t.Errorf("another tenant got %d %.100q", got.status, got.body)
	}
}

// The slow tenant's calls are ever smaller, so that they fill all the room that they can get.
func TestSlowCallsOfAnAdapterHoldUpNoOther(t *testing.T) {
	running, done := make(chan struct{}), make(chan struct{})
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		if req.Tenant == "slow" {
			running <- struct{}{}
			<-done
		}
		return call.Answer{Body: []byte(`{"results":[{"response":{"result":7}}]}`)}, nil
	}, func(c *Config) { c.Spool, c.Bodies = admit.NewPool("disk", 1<<30), admit.NewPool("bodies", 1<<30) })
	defer close(done)
	ask := func(tenant string, size int) <-chan int {
		body, status := `{"stmt":{"sql":"`+strings.Repeat(" ", size)+`"}}`, make(chan int, 1)
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+r.addr+"/db/"+tenant+"/v1/execute", strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+token.Admin(secret))
		go func() {
			defer close(status)
			if resp, err := http.DefaultClient.Do(req); err == nil {
				resp.Body.Close()
				status <- resp.StatusCode
			}
		}()
		return status
	}
	for size := 4_000_000; size > 200_000; {
		select {
		case <-running:
		case <-ask("slow", size):
			size /= 2
		}
	}
	if status := <-ask("other", 1_000_000); status != http.StatusOK {
		t.Errorf("another tenant got %d", status)
	}
}
