package e2e

import (
	"flag"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

var earlierProgram = flag.String("earlier", "", "the `program` of the release before, in place of this one posing as it")

// poseAsEarlier returns the pose of a node that runs the release before, which the real program doesn't need.
func poseAsEarlier() string {
	if *earlierProgram != "" {
		return "0"
	}
	return "-1"
}

// install chooses the program of the nodes' next start. An empty one is this release's.
func (s site) install(program string, nodes ...*devcluster.Node) {
	if program == "" {
		program = devtest.Binary(s.t)
	}
	for _, n := range nodes {
		n.Argv[0] = program
	}
}

func TestTheEarlierReleaseIsRefusedOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Binary: *earlierProgram, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_POSE_AS="+poseAsEarlier())
	}})
	term, before, during, token := s.operator(), t.TempDir(), t.TempDir(), s.create("acme", "")
	roll := func(program, pose string, nodes ...*devcluster.Node) {
		s.install(program, nodes...)
		s.restartAs(pose, nodes...)
		s.must(s.WaitReady(t.Context()))
	}
	insert := func() {
		t.Helper()
		s.sql(token, "INSERT INTO t VALUES (1, replace(hex(zeroblob(100)), '00', hex(randomblob(10)))) RETURNING amount").gives("1")
	}
	const count = "SELECT count(*) FROM t WHERE note = replace(hex(zeroblob(100)), '00', substr(note, 1, 20))"
	s.sql(token, "CREATE TABLE t(amount, note)")
	insert()
	term.Prints("", "backup run "+before)
	follower := s.followInto(during, s.AdminToken, "1/1")
	roll("", "0", s.Nodes...)
	insert()
	roll(*earlierProgram, poseAsEarlier(), s.Nodes...)
	insert()
	roll("", "0", s.Nodes...)
	s.awaitCopied()
	term.Prints("at level 5", "upgrade finish")
	insert()
	s.awaitCopied()
	follower.Kill()

	s.Kill()
	for _, name := range []string{"worker-0", "store-0", "coordinator-0"} {
		s.install(*earlierProgram, s.Node(name))
		s.refusesAs(poseAsEarlier(), s.Node(name), "and the cluster is at level 5. Run release 0.7.0,")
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
