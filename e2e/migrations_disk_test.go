package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestAMigrationFailsByNameWhileAllDisksAreFull(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	plan, file := filepath.Join(t.TempDir(), "plan"), filepath.Join(t.TempDir(), "1-large.sql")
	s := startSite(t, devcluster.Config{Workers: 3, Coordinators: 1, WorkerArgs: []string{"--memory", "256MiB"}, Prepare: func(n *devcluster.Node) {
		if n.URL != "" {
			n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan)
		}
	}})
	token := s.create("books", "")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	s.admin("POST /v1/tenants/books/sleep", "").is(http.StatusOK)
	s.ok(os.WriteFile(file, []byte("INSERT INTO t SELECT zeroblob(3900) FROM generate_series(1, 30000)"), 0o600))
	s.migrate(true, "1-large", "add", file, "--has", "none")
	awaitRows := func(want string) {
		for start := time.Now(); ; {
			if reply := s.sql(token, "SELECT count(*) FROM t"); reply.status == http.StatusOK || time.Since(start) > 2*time.Minute {
				reply.gives(want)
				return
			}
		}
	}

	s.ok(writeJSON(plan, fault.Plan{FreeDisk: 1}))
	for _, worker := range s.Role("worker") {
		s.awaitStatus(false, worker.Name+" (this worker's disk is full)")
	}
	awaitRows("0")
	s.migrate(true, "disk is full", "status")

	s.ok(writeJSON(plan, fault.Plan{}))
	s.awaitStatus(true, "")
	s.migrate(true, "1-large", "retry", "1-large")
	awaitRows("30000")
}
