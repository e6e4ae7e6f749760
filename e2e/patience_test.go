package e2e

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A lively transaction keeps the write turn until two seconds after an ordinary write has been refused.
func TestARequestOrATokenCanDeclareThatItWaitsLonger(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	usual := s.create("acme", "")
	s.admin("POST /v1/tenants/acme/tokens", `{"patience_ms": 300001}`).is(http.StatusBadRequest).has("5m0s")
	patient, proxy := s.token("acme", `{"patience_ms": 120000}`), s.startProxy().URL
	s.sql(usual, "CREATE TABLE t (x)")
	baton := bodyOf[siteResults](s.sql(usual, "BEGIN IMMEDIATE")).Baton

	const insert = "INSERT INTO t VALUES (1)"
	var writes sync.WaitGroup
	for _, url := range []string{s.url(), proxy} {
		writes.Go(func() { s.sendTo(url, patient, "POST /v2/pipeline", statements(nil, insert)) })
		writes.Go(func() {
			s.sendTo(url, usual, "POST /v2/pipeline", statements(nil, insert), api.HeaderPatience, "120000")
		})
		writes.Go(func() {
			_ = s.clientOf(url).Tenant("acme").Script(client.WithPatience(t.Context(), 2*time.Minute), insert)
		})
	}
	refused := make(chan int, 1)
	go func() {
		status := s.sql(usual, insert).status
		time.Sleep(2 * time.Second)
		refused <- status
	}()
	for len(refused) == 0 {
		time.Sleep(200 * time.Millisecond)
		baton = bodyOf[siteResults](s.send(usual, "POST /v2/pipeline", statements(baton, "SELECT 1"))).Baton
	}
	s.send(usual, "POST /v2/pipeline", statements(baton, "COMMIT"))
	if status := <-refused; status != http.StatusTooManyRequests {
		t.Errorf("an ordinary write got %d", status)
	}
	writes.Wait()
	s.sql(usual, "SELECT count(*) FROM t").gives("6")
}
