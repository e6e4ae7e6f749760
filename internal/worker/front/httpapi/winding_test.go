package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/cluster/token"
)

func TestAStoppingWorkerLetsTransactionsEndAndRunsNothingThatItRedirects(t *testing.T) {
	t.Parallel()
	var ran, answered atomic.Int64
	r := newRig(t, func(ctx context.Context, req *call.Request) (call.Answer, error) {
		ran.Add(1)
		return echoLength(ctx, req)
	})
	serves := func(body string) bool {
		req, _ := http.NewRequest(http.MethodPost, "http://"+r.addr+"/db/acme/v3/cursor", strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+token.Admin(secret))
		req.Header.Set("Sec-Fetch-Mode", "cors")
		req.Close = true
		resp, err := http.DefaultTransport.RoundTrip(req)
		if err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
			return false
		}
		answered.Add(1)
		return true
	}
	serves("{}")
	began := time.Now()
	var others sync.WaitGroup
	others.Go(func() { r.Shutdown(t.Context()) })
	others.Go(func() {
		for serves("{}") {
			time.Sleep(time.Millisecond)
		}
	})
	for serves(`{"baton":"+tx/1"}`) {
		time.Sleep(time.Millisecond)
	}
	if served := time.Since(began); served < 100*time.Millisecond {
		t.Errorf("a transaction was cut off after %v", served)
	}
	if others.Wait(); ran.Load() != answered.Load() {
		t.Errorf("%d requests ran, and %d were answered", ran.Load(), answered.Load())
	}
}
