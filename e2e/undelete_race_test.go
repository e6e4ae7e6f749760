//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/timing"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

func TestRacingUndeletesAreAnsweredInTimeOnSlowStorage(t *testing.T) {
	devtest.Long(t)
	var delay atomic.Int64
	slow := s3test.Proxy(t, s3test.Start(t), func(*http.Request) s3test.Fault {
		time.Sleep(time.Duration(delay.Load()))
		return s3test.None
	})
	s := startSite(t, devcluster.Config{
		Storage: s3test.Location(slow, "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
	for i, latency := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond} {
		name := fmt.Sprint("books-", i)
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 AS n").is(http.StatusOK)
		delay.Store(int64(latency))
		s.admin("DELETE /v1/tenants/"+name, "").is(http.StatusNoContent)
		undelete := "POST /v1/tenants/" + name + "/undelete"
		statuses, began := make([]int, 3), time.Now()
		var racing sync.WaitGroup
		for j, worker := range s.Role("worker") {
			racing.Go(func() { statuses[j] = s.through(worker.Name).admin(undelete, "").status })
		}
		racing.Wait()
		took := time.Since(began)
		delay.Store(0)
		t.Logf("at %v a call: %v after %v", latency, statuses, took)
		slices.Sort(statuses)
		if took > timing.Promise || statuses[1] < http.StatusConflict {
			t.Errorf("at %v a call, they got %v after %v", latency, statuses, took)
		}
		if again := s.admin(undelete, ""); again.status != http.StatusCreated {
			again.is(http.StatusConflict)
		}
		s.sql(s.token(name, ""), "SELECT n FROM t").gives("7")
	}
}
