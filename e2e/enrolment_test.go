package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

// Revocations and migrations go by the enrolments, so they could pass over such a worker, however lately it has read the cluster record.
func TestAWorkerThatCannotEnrolTakesNoTokenAndRunsNoSQL(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const name = "worker-3"
	var allowed atomic.Bool
	endpoint := s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if !allowed.Load() && r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, fmt.Sprintf("%x", sha256.Sum256([]byte(name)))) {
			return s3test.Deny
		}
		return s3test.None
	})
	s := startSite(t, devcluster.Config{
		Storage: s3test.Location(endpoint, "books"), Coordinators: 1, WorkerArgs: []string{"--balance=false"},
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
	old := s.through("worker-0")
	token := old.create("a", "")
	old.sql(token, "CREATE TABLE t(n)").gives("")

	_, err := s.AddWorker(t.Context())
	s.must(err)
	listed := func() bool {
		return slices.ContainsFunc(old.nodes(), func(n api.Node) bool { return n.Name == name && n.State == api.NodeUp })
	}
	s.soon("it is listed as up", listed)
	late := s.through(name)
	late.sql(token, "SELECT count(*) FROM t").refused(api.Unavailable).has("which tokens were revoked")

	// With no enrolment it has no term, and takes no tenant. An earlier start's gives it one, but doesn't vouch for its migrations.
	allowed.Store(true)
	s.soon("it takes the token", func() bool { return late.sql(token, "SELECT count(*) FROM t").status == http.StatusOK })
	s.must(s.Node(name).Stop())
	allowed.Store(false)
	s.must(s.Node(name).Start())
	s.soon("it is listed as up again", listed)
	old.admin("POST /v1/tenants/a/move", `{"to":"`+name+`"}`).is(http.StatusOK)
	old.sql(token, "SELECT count(*) FROM t").refused(api.Unavailable).has("migrations")

	allowed.Store(true)
	s.soon("it serves", func() bool { return late.sql(token, "SELECT count(*) FROM t").status == http.StatusOK })
}
