package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestATimeAheadIsAwaitedOrRefused(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	fork := func(at time.Time) siteReply {
		return s.admin("POST /v1/tenants/acme/fork", fmt.Sprintf(`{"name": "copy", "at_time": %q}`, at.Format(time.RFC3339Nano)))
	}
	fork(time.Now().Add(50 * time.Second)).refused(api.OutOfRange)

	at := time.Now().Add(1500 * time.Millisecond)
	var forked siteReply
	var forking sync.WaitGroup
	forking.Go(func() { forked = fork(at) })
	before := 0
	for time.Now().Before(at) {
		if s.sql(token, "INSERT INTO t VALUES (1)").gives(""); time.Until(at) > 100*time.Millisecond {
			before++
		}
		time.Sleep(50 * time.Millisecond)
	}
	forking.Wait()
	forked.is(http.StatusCreated)
	s.sql(s.token("copy", ""), fmt.Sprint("SELECT count(*) >= ", before, " FROM t")).gives("1")
}
