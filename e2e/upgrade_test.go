package e2e

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

func (s site) operator(env ...string) devtest.Terminal {
	return devtest.Terminal{T: s.t, Dir: s.t.TempDir(), Env: append(env, "PADDOCK_URL="+strings.Join(s.URLs(), ","), "PADDOCK_TOKEN="+s.AdminToken)}
}

// restartAs restarts nodes on this release, which is "0", or posing as the one before or one of the next two.
func (s site) restartAs(release string, nodes ...*devcluster.Node) {
	s.t.Helper()
	s.must(process.Each(nodes, func(n *devcluster.Node) error {
		n.Kill()
		n.Env = append(n.Env, "PADDOCK_POSE_AS="+release)
		return n.Start()
	}))
}

// refusesAs requires a node to end by itself, with those words.
func (s site) refusesAs(release string, n *devcluster.Node, words string) {
	s.t.Helper()
	s.restartAs(release, n)
	for deadline := time.Now().Add(time.Minute); n.Running() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if log := n.LogTail(3); n.Running() || !strings.Contains(log, words) {
		s.t.Fatalf("%s didn't end with %q:\n%s", n.Name, words, log)
	}
}

func (s site) changeTimes(dir string) map[string]time.Time {
	times := map[string]time.Time{}
	s.must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		info, err := os.Stat(path)
		if err == nil {
			times[path] = info.ModTime()
		}
		return err
	}))
	return times
}

func TestCanStopWaitsForTheNodeBefore(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	term := s.operator()
	term.Fails("no node or failure domain", "node can-stop nobody --wait")
	for _, role := range []string{"worker", "store", "coordinator"} {
		term.Prints("may stop now: "+role+"-1", "node can-stop "+role+"-1 --wait")
		s.must(s.Node(role + "-1").Stop())
		term.Fails("can't stop now", "node can-stop "+role+"-2")
		term.Prints("may stop now", "node can-stop "+role+"-1 --wait 1m")
		s.must(s.Node(role + "-1").Start())
		term.Prints("may stop now", "node can-stop "+role+"-2 --wait 1m")
	}
}

// The worker that is asked reaches every node, and so does the node that would stop.
func TestCanStopSeesThatThoseWhoStayAreCutOffFromEachOther(t *testing.T) {
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{})
	term := s.through("worker-0").operator()
	term.Prints("may stop now", "node can-stop store-0 --wait 1m")
	heal := network.Split([]string{"worker-1"}, []string{"store-1", "store-2"})
	s.through("worker-0").admin("GET /v1/can-stop?target=store-0", "").is(200).has("worker-1 can't reach store-1")
	heal()
	term.Prints("may stop now", "node can-stop coordinator-0 --wait 1m")
	heal = network.Split([]string{"coordinator-1"}, []string{"coordinator-2"})
	s.through("worker-0").admin("GET /v1/can-stop?target=coordinator-0", "").is(200).has("coordinator-1 can't reach coordinator-2")
	heal()
	term.Prints("may stop now", "node can-stop coordinator-0 --wait 1m")
}

func TestInAFullStopNoWorkerWaitsForStoresThatHaveGone(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES (7)")
	writer := s.Node(s.show("acme").Writer)
	s.must(process.Each(s.Role("store")[:2], (*devcluster.Node).Stop))
	s.must(process.Each(s.Role("worker"), (*devcluster.Node).Stop))
	if log := writer.LogTail(20); !strings.Contains(log, "keeping the tenants in the log") {
		t.Errorf("the writer waited:\n%s", log)
	}
	s.must(s.Restart(t.Context()))
	s.operator().Prints("7", "shell acme", "SELECT v FROM t")
}

func TestOnlyReleasesThatFitTheLevelRun(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	term, before, after := s.operator(), t.TempDir(), t.TempDir()
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
	term.Prints("at level 5", "upgrade finish")
	term.Prints("", "backup run "+before)
	worker := s.Node("worker-2")
	s.refusesAs("2", worker, "too new: it runs at level 6, and the cluster is at level 5. Stop every node")

	s.restartAs("1", s.Nodes...)
	s.must(s.WaitReady(t.Context()))
	worker.Kill()
	term.Fails("don't answer: worker-2", "upgrade finish")
	s.must(s.Restart(t.Context()))
	term.Prints("store-1 +store +\\S+ +levels 5 to 6", "upgrade status")
	term.Prints("at level 6", "upgrade finish")
	term.Prints("", "shell acme", "INSERT INTO t VALUES (2)")
	s.operator("PADDOCK_POSE_AS=1").Prints("", "backup run "+after)

	const tooOld = "too old: it runs at levels 4 to 5, and the cluster is at level 6. Run release next"
	s.Kill() // so that nobody can tell them
	for _, name := range []string{"worker-2", "store-2", "coordinator-2"} {
		n := s.Node(name)
		times := s.changeTimes(n.Dir)
		s.refusesAs("0", n, tooOld)
		if !maps.Equal(times, s.changeTimes(n.Dir)) {
			t.Errorf("%s changed its directory", name)
		}
	}
	s.restartAs("1", s.Nodes...)
	s.must(s.WaitReady(t.Context()))
	term.Prints("3", "shell acme", "SELECT sum(v) FROM t")
	for _, name := range []string{"worker-2", "store-2", "coordinator-2"} {
		s.must(s.Node(name).Wipe())
		s.refusesAs("0", s.Node(name), tooOld)
	}
	s.Kill()

	term.Fails("needs level 6, which came with release next", "backup check "+after)
	fresh := startSite(t, devcluster.Config{})
	fresh.restartAs("1", fresh.Nodes...)
	fresh.must(fresh.WaitReady(t.Context()))
	term = fresh.operator("PADDOCK_POSE_AS=1")
	term.Fails("needs level 6, and the cluster is at level 5", "backup restore-cluster "+after)
	term.Prints("at level 6", "upgrade finish")
	fresh.AdminToken = term.Prints("", "backup restore-cluster "+before)
	term = fresh.operator()
	term.Prints("1", "shell acme", "SELECT sum(v) FROM t")
	term.Prints("at level 6", "upgrade status")
}

func TestABackupMustFitTheLevelAsANodeMust(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	term := s.operator()
	follower := s.followInto(place, s.AdminToken, "1/1")
	s.awaitCopied()
	s.restartAs("1", s.Nodes...)
	s.must(s.WaitReady(t.Context()))
	term.Fails("continuous backup doesn't run the new release", "upgrade finish")

	s.must(follower.Stop())
	follower.Env = append(follower.Env, "PADDOCK_POSE_AS=1")
	s.must(follower.Start())
	s.awaitCopied()
	term.Prints("at level 6", "upgrade finish")
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)")
	for _, how := range []string{"", " --follow", " --every 1h"} {
		term.Fails("too old: it runs at levels 4 to 5, and the cluster is at level 6", "backup run "+place+how)
	}
	s.awaitCopied() // so none of those has taken the share
}
