package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// The rows are repetitive, and their records lie on both sides of the longest that is compressed.
func TestEveryReaderGetsTheRowsWrittenWhileTheLevelRose(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const writers, each = 4, 15
	s := startQuerySite(t, devcluster.Config{Binary: *earlierProgram, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_POSE_AS="+poseAsEarlier())
	}})
	s.sql(s.create("acme", ""), "CREATE TABLE t(amount, word, size, note)").gives("")
	const sound = "SELECT count(*) FROM t WHERE note = replace(hex(zeroblob(size)), '00', word)"
	term, place, token, rows := s.operator(), t.TempDir(), s.token("acme", withChanges), 0
	db := s.clientOf(s.URLs()...).Tenant("acme")
	writeDuring := func(event func()) {
		var writing sync.WaitGroup
		defer writing.Wait()
		for range writers {
			first := rows
			rows += each
			writing.Go(func() {
				for i := first; i < first+each; i++ {
					if _, err := db.Exec(t.Context(), "INSERT INTO t VALUES (1, ?1, ?2, replace(hex(zeroblob(?2)), '00', ?1))", fmt.Sprintf("%08d", i), i*1237%9000); err != nil {
						t.Errorf("row %d: %v", i, err)
					}
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		event()
	}
	crashInto := func(program, pose string) {
		s.Kill()
		s.install(program, s.Nodes...)
		s.restartAs(pose, s.Nodes...)
		s.must(s.WaitReady(t.Context()))
		s.sql(token, sound).gives(fmt.Sprint(rows))
	}
	killWriter := func() { s.Node(s.show("acme").Writer).Kill() }

	writeDuring(func() {})
	crashInto("", "0")
	writeDuring(killWriter)
	crashInto(*earlierProgram, poseAsEarlier())
	crashInto("", "0")
	follower := s.followInto(place, s.AdminToken, "1/1")
	both := s.replicas(s.url(), token).do("open", "sync").total(rows)
	s.awaitCopied()
	writeDuring(func() { term.Prints("at level 5", "upgrade finish") })
	both.do("sync").total(rows)
	writeDuring(killWriter)
	s.must(s.Restart(t.Context()))
	writeDuring(func() {})
	crashInto("", "0")
	writeDuring(func() {})
	both.do("sync").total(rows).read(sound, fmt.Sprint(rows))
	s.changes(db, api.AfterBirth).gives("snapshot commit begin create commit" + strings.Repeat(" begin insert:1 commit", rows))
	s.awaitCopied()
	follower.Kill()
	s.Kill()

	term.Prints("", "backup check "+place)
	s.operator("PADDOCK_POSE_AS=-1").Fails("needs level 5", "backup check "+place)
	fresh := startSite(t, devcluster.Config{Coordinators: 1})
	fresh.AdminToken = fresh.operator().Prints("", "backup restore-cluster "+place)
	fresh.operator().Prints(fmt.Sprint(rows), "shell acme", sound)
}
