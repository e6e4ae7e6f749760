package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// Every disk but one worker's is slow, so a commit that is answered quickly can't be on two. The tenants that this worker
// writes try the standby's fsync, and the others try the writer's.
func TestAProxyShowsNoCommitBeforeItsSecondFsync(t *testing.T) {
	t.Parallel()
	const fsync = 300 * time.Millisecond
	plans := t.TempDir()
	prepare := func(n *devcluster.Node) { n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+filepath.Join(plans, n.Name)) }
	s := diskSite{plans: plans, site: startSite(t, devcluster.Config{Coordinators: 1, Prepare: prepare})}
	s.set("proxy", fault.Plan{Near: 1})
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t), Prepare: prepare}, s.URLs(), s.ProxyToken)
	s.must(err)
	defer proxy.Close()
	send := func(token string, baton any, sql ...string) siteReply {
		return s.sendTo(proxy.URL, token, "POST /v2/pipeline", statements(baton, sql...))
	}

	tokens := make([]string, 12)
	for i := range tokens {
		tokens[i] = s.create(fmt.Sprint("t", i), "")
	}
	for range 6 { // the proxy learns each tenant's standbys, and connects to them
		for _, token := range tokens {
			send(token, nil, "CREATE TABLE IF NOT EXISTS t(v)").gives("")
		}
	}
	for _, name := range s.others([]string{s.show("t1").Writer}) {
		s.set(name, fault.Plan{SyncDelay: fsync})
	}
	for range 2 { // a stall could pass for it once
		s.soon("the disks are slow", func() bool {
			began := time.Now()
			s.sql(tokens[0], "INSERT INTO t VALUES (1)").gives("")
			return time.Since(began) >= fsync
		})
	}

	var commits sync.WaitGroup
	for i, token := range tokens[1:] {
		commits.Go(func() {
			var baton any
			commit := "INSERT INTO t VALUES (1)"
			if i%2 == 1 {
				baton, commit = bodyOf[siteResults](send(token, nil, "BEGIN", commit)).Baton, "COMMIT"
			}
			began := time.Now()
			reply := send(token, baton, commit).is(http.StatusOK)
			if took := time.Since(began); took < fsync && bodyOf[siteResults](reply).Results[0].Error == nil {
				t.Errorf("%s was answered after %v: %s", commit, took, reply.body)
			}
		})
	}
	commits.Wait()
}
