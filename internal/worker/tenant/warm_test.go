package tenant

import (
	"context"
	"fmt"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/tenant/lifecycle"
)

// scatter makes "a" demanding, and then has it checkpoint and change pages all over again.
func (f *fleet) scatter() {
	f.expect("a", `CREATE TABLE wide AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
		SELECT 10 AS n, randomblob(3500) AS filler FROM n`, "")
	f.expect("a", "UPDATE wide SET n = n + 1", "")
	t := f.workers[0].lookup("a")
	f.eventually("the tenant counts as demanding", func() bool { return f.sql("a", "SELECT 1") == "1" && t.copiers.Load() != nil })
	must(t.saver.checkpoint(f.Context()))
	f.expect("a", "UPDATE wide SET n = n + 1", "")
}

// hasFiles asks a worker whether it has the files of w0's tenant "a".
func (f *fleet) hasFiles(node string) bool {
	t := f.workers[0].lookup("a")
	l := &leader{t: t, node: node}
	return l.lead(f.Context(), t.data.Load(), 0) == nil && l.progress.Copied
}

func TestAWarmStandbyTakesOverWithoutReadingAFile(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.scatter()
	standbys := f.head("a").Route().Standbys
	f.eventually("the standbys are warm", func() bool {
		return f.worker(standbys[0]).standbys.Count() == 1 && f.hasFiles(standbys[0]) && f.hasFiles(standbys[1])
	})
	f.eventually("the first has applied all of the log unasked", func() bool {
		return f.worker(standbys[0]).standbys.Applied("a") == f.workers[0].lookup("a").tenure.Last()
	})
	f.storage.unreadable.Store(true)
	f.kill(0)
	f.expect("a", "UPDATE wide SET n = n + 1", "")
	f.expect("a", "SELECT sum(n) FROM wide", "19500")
	if writer := f.head("a").Route().Writer; writer == standbys[0] && !f.worker(writer).lookup("a").data.Load().adopted {
		t.Error("it took over without its copy")
	}
}

func TestAMoveOfADemandingTenantWarmsAStranger(t *testing.T) {
	f := newFleet(t, 5, Config{})
	f.create("a")
	f.scatter()
	defer f.write()()
	f.ask.Store(new(func(o offer, send func()) {
		if o.takeOver {
			f.storage.unreadable.Store(true)
		}
		send()
	}))
	for i, w := range f.workers[:4] {
		if to := fmt.Sprint("w", i); f.head("a").Rank(to) < 0 {
			f.admin("a", call.Move, `{"to":"`+w.cfg.Node+`"}`)
			break
		}
	}
	f.expect("a", "SELECT sum(n) FROM wide", "18000")
	f.expect("a", "PRAGMA integrity_check", "ok")
	if f.workers[0].lookup("a") != nil && !ended(f.workers[0].lookup("a").tenure) {
		t.Error("the tenant didn't move")
	}
}

func TestAWarmTargetTakesOverAtTheLimitThoughACheckpointIsUnfinished(t *testing.T) {
	devtest.Long(t)
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.scatter()
	f.occupy(lifecycle.Checkpoint)
	f.expect("a", "INSERT INTO t VALUES (randomblob(150000))", "") // more log than a move leaves to its target
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	req := request("a", call.Move, `{"to":"w1"}`)
	req.Patience = 6 * time.Second
	if _, err := f.workers[0].Serve(ctx, req); err != nil || f.head("a").Route().Writer != "w1" {
		t.Fatalf("the move gave %v, and the tenant is at %v", err, f.head("a").Route())
	}
	f.expect("a", "SELECT sum(n) FROM wide", "18000")
	f.expect("a", "SELECT count(*) FROM t", "1")
}

func TestASmallTenantsStandbysAreSentOnlyTheLog(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.ask.Store(new(func(offer, func()) { t.Error("a standby was sent an offer") }))
	f.create("a")
	finish := f.write()
	f.eventually("a survey has seen it commit", func() bool { return f.workers[0].Load().CommitsPerS > 0 })
	finish()
}
