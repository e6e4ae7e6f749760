package e2e

import (
	"bytes"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// isConcurrent says whether a write gets past an open transaction that has written.
func (s site) isConcurrent(token string) bool {
	s.t.Helper()
	open := bodyOf[siteResults](s.sql(token, "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)").gives(""))
	defer s.send(token, "POST /v2/pipeline", statements(open.Baton, "ROLLBACK"))
	return s.send(token, "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES (2)"), api.HeaderPatience, "1000").status == http.StatusOK
}

func TestTheStatusNamesAQueueOfTransactionsAndOneSettingEndsIt(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	terminal := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.url(), "PADDOCK_TOKEN=" + s.AdminToken}}
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t (x)")
	if reply := s.admin("GET /v1/status", ""); s.isConcurrent(token) || bytes.Contains(reply.body, []byte("hints")) {
		t.Fatalf("a new cluster is concurrent, or has a hint: %s", reply.body)
	}

	var hinted atomic.Bool
	var clients sync.WaitGroup
	for range 6 {
		clients.Go(func() {
			for !hinted.Load() {
				open := bodyOf[siteResults](s.sql(token, "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"))
				time.Sleep(20 * time.Millisecond)
				s.send(token, "POST /v2/pipeline", statements(open.Baton, "COMMIT"))
			}
		})
	}
	s.awaitStatus(true, "paddock tenant limits acme --concurrent")
	terminal.Prints("Hint: Tenants whose transactions are waiting", "status --wait 1m")
	hinted.Store(true)
	clients.Wait()

	terminal.Prints("720h", "retention 720h")
	terminal.Prints("side by side", "concurrent on")
	s.admin("GET /v1/settings", "").has(`"retention_s":2592000`)
	s.admin("PUT /v1/settings", `{"retention_s": 9999999}`).has(`"concurrent":true`)
	for _, step := range []struct {
		command, shown string
		concurrent     bool
	}{
		{"concurrent", "true (the cluster's)", true},
		{"group limits default --concurrent=false", "false (its group's)", false},
		{"tenant limits acme --concurrent", "true", true},
	} {
		terminal.Prints("", step.command)
		if terminal.Prints(regexp.QuoteMeta(step.shown), "tenant limits acme"); s.isConcurrent(token) != step.concurrent {
			t.Errorf("after `%s`, concurrent should be %t", step.command, step.concurrent)
		}
	}
}
