//go:build long

package client

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"paddock/api"
)

func TestCallsInLineBehindASlowLinkFollowTheirTenants(t *testing.T) {
	const goesOut = 6500 * time.Millisecond
	start := time.Now()
	slow := httptest.NewUnstartedServer(nil)
	url := "http://" + slow.Listener.Addr().String()
	named := answer(executed, api.HeaderWriter, "slow", api.HeaderWriterURL, url)
	slow.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(400 * time.Millisecond)
		if r.URL.Path == "/readyz" && time.Since(start) > goesOut {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		named(w, r)
	})
	slow.Start()
	defer slow.Close()
	c, err := New(Config{URLs: []string{startWorker(t, named).URL}, MaxConns: 4})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	db := c.Tenant("a")
	var calls sync.WaitGroup
	for ; time.Since(start) < goesOut+time.Second; time.Sleep(50 * time.Millisecond) {
		calls.Go(func() {
			if _, err := db.Exec(t.Context(), "x"); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}
