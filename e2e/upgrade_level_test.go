package e2e

import (
	"flag"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

var earlierProgram = flag.String("earlier", "", "the `program` of the release before, in place of this one posing as it")

// install chooses the program of the nodes' next start. An empty one is this release's.
func (s site) install(program string, nodes ...*devcluster.Node) {
	if program == "" {
		program = devtest.Binary(s.t)
	}
	for _, n := range nodes {
		n.Argv[0] = program
	}
}

// loggedBytes sums the sizes of the records that the running workers have made.
func (s site) loggedBytes() (sum float64) {
	for _, w := range s.Role("worker") {
		metrics := s.through(w.Name).admin("GET /metrics", "").is(http.StatusOK).body
		n, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^paddock_commit_bytes_total (.*)`).FindSubmatch(metrics)[1]), 64)
		s.must(err)
		sum += n
	}
	return sum
}

func TestRecordsAreCompressedOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	atFirst := "-2" // the pose that keeps a node at the first level
	if *earlierProgram != "" {
		atFirst = "-1"
	}
	s := startSite(t, devcluster.Config{Binary: *earlierProgram, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_POSE_AS="+atFirst)
	}})
	term, before, during, token := s.operator(), t.TempDir(), t.TempDir(), s.create("acme", "")
	roll := func(program, pose string, nodes ...*devcluster.Node) {
		s.install(program, nodes...)
		s.restartAs(pose, nodes...)
		s.must(s.WaitReady(t.Context()))
	}
	insert := func(compressed bool) {
		t.Helper()
		logged := s.loggedBytes()
		s.sql(token, "INSERT INTO t VALUES (1, replace(hex(zeroblob(100)), '00', hex(randomblob(10)))) RETURNING amount").gives("1")
		if size := s.loggedBytes() - logged; compressed != (size < 1000) {
			t.Errorf("a row of 2,000 repetitive bytes made a record of %v", size)
		}
	}
	const count = "SELECT count(*) FROM t WHERE note = replace(hex(zeroblob(100)), '00', substr(note, 1, 20))"
	s.sql(token, "CREATE TABLE t(amount, note)")
	insert(false)
	term.Prints("", "backup run "+before)
	follower := s.followInto(during, s.AdminToken, "1/1")
	roll("", "0", s.Nodes...)
	insert(false)
	roll(*earlierProgram, atFirst, s.Nodes...)
	insert(false)
	roll("", "0", s.Nodes...)
	s.awaitCopied()
	term.Prints("at level 3", "upgrade finish")
	insert(true)
	s.awaitCopied()
	follower.Kill()

	s.Kill()
	for _, name := range []string{"worker-0", "store-0", "coordinator-0"} {
		s.install(*earlierProgram, s.Node(name))
		s.refusesAs(atFirst, s.Node(name), "too old: it runs at level 1, and the cluster is at level 3. Run release 0.5.0,")
	}
	roll("", "0", s.Nodes...)
	s.sql(token, count).gives("4")
	q := querySite{site: s}
	q.changes(q.clientOf(s.URLs()...).Tenant("acme"), api.AfterBirth).
		gives("snapshot commit begin create commit begin insert:1 commit begin insert:1 commit begin insert:1 commit begin insert:1 commit")
	s.Kill()

	term.Prints("", "backup check "+during)
	for place, rows := range map[string]string{before: "1", during: "4"} {
		fresh := startSite(t, devcluster.Config{Coordinators: 1})
		fresh.AdminToken = fresh.operator().Prints("", "backup restore-cluster "+place)
		fresh.operator().Prints(rows, "shell acme", count)
		fresh.Kill()
	}
}
