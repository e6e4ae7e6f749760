package picker

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWorkerThatIsNotReadyIsAvoidedUntilItIs(t *testing.T) {
	var status atomic.Int64
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	defer slow.Close()
	well := httptest.NewServer(http.NotFoundHandler())
	defer well.Close()
	p := New([]string{slow.URL, well.URL}, nil)
	defer p.Close()
	await := func(want string) {
		t.Helper()
		for start := time.Now(); p.Pick(slow.URL).URL != want; time.Sleep(5 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("with status %d, it doesn't pick %s", status.Load(), want)
			}
		}
	}
	status.Store(http.StatusServiceUnavailable)
	p.Worker(slow.URL).Doubt()
	await(well.URL)
	status.Store(http.StatusOK)
	await(slow.URL)
}
