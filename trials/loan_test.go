package trials

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/lab/verify/workload"
	"paddock/internal/storage/s3/s3test"
)

func TestAWorkerFailsAtEachStepOfALoan(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, blow := range nemesis.Blows {
		t.Run(string(blow), func(t *testing.T) {
			t.Parallel()
			tr := startTrial(t, verify.Config{Tenants: 12, SomeProxy: true, Cluster: devcluster.Config{Workers: 4, Coordinators: 1}})
			tr.Start(workload.Traffic{Rate: 60, Clients: 2, Only: []workload.Kind{
				workload.Transaction, workload.LongTransaction, workload.RevokedTransaction, workload.Glance, workload.Concurrent,
			}})
			tr.Start(workload.Traffic{Rate: 60, Clients: 1, Only: []workload.Kind{workload.Read, workload.Write}})
			random := rand.New(rand.NewPCG(1, 0))
			for _, step := range fault.Steps {
				tr.await("a worker to come to the step "+string(step), func() bool {
					struck, _ := tr.n.StrikeAt(t.Context(), step, blow, random) // the report says whether it recovered
					return struck
				})
			}
			tr.keptEveryPromise()
		})
	}
}

// Feeds and a continuous backup follow the lent commits, which are checkpointed into a bucket. Its server may take seconds over a write, so only safety is judged.
func TestLoansOnS3WithAContinuousBackup(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	cluster := restless(4)
	cluster.Storage = s3test.Location(s3test.Start(t), "verify")
	cluster.Prepare = func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }
	tr := startTrial(t, verify.Config{Tenants: 6, Episodes: 1, Follow: true, SomeProxy: true, Cluster: cluster})
	tr.Start(workload.Traffic{Rate: 60, Clients: 2, Only: []workload.Kind{workload.Transaction, workload.LongTransaction, workload.Read, workload.Write}})
	for i, kind := range []string{"kill", "pause"} {
		tr.awaitLoans()
		tr.n.Inflict(t.Context(), kind, fmt.Sprint("worker-", i), 2*time.Second)
	}
	tr.awaitLoans()
	if report := tr.report(); !report.Safe() {
		t.Fatal("\n", report)
	}
}

// awaitLoans returns once standbys have answered some more statements.
func (tr *trial) awaitLoans() {
	tr.Helper()
	answered := func() float64 { return tr.metric("paddock_borrowed_requests_total") }
	before := answered()
	tr.await("lent transactions", func() bool { return answered() >= before+10 })
}

// Each attack runs on a sound cluster, and then with its rules off. It says whether it has succeeded.
func TestCheckerNoticesEachMissingRuleOfLoans(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		attack func(*trial) bool
		off    []fault.Rule
		breaks check.Promise
	}{
		"cut-off-borrower":  {cutOffBorrowerAnswers, []fault.Rule{fault.H4}, check.Revokes},
		"frozen-borrower":   {frozenBorrowerAnswers, []fault.Rule{fault.H2Caller}, check.Revokes},
		"replaced-borrower": {replacedBorrowerAnswers, []fault.Rule{fault.H5}, check.Fenced},
		"early-recall":      {recallPassesItsLoan, []fault.Rule{fault.H3Return}, check.Revokes},
		"stray-return":      {strayReturnEndsALaterLoan, []fault.Rule{fault.N3Loan}, check.Revokes},
		"commit-sent-twice": {commitPassesItsReturn, []fault.Rule{fault.N4}, check.NotApplied},
		"run-again":         {transactionRunsAgain, []fault.Rule{fault.Receipts}, check.Once},
		"lagging-reads":     {func(tr *trial) bool { return laggingBorrower(tr, false) }, []fault.Rule{fault.N2}, check.Linearizable},
		"lagging-commits":   {func(tr *trial) bool { return laggingBorrower(tr, true) }, []fault.Rule{fault.N2, fault.N3Answers}, check.Isolated},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := startLending(t, nil)
			c.attack(tr)
			tr.keptEveryPromise()
		})
		t.Run(name+"-without-"+string(c.off[len(c.off)-1]), func(t *testing.T) {
			t.Parallel()
			tr := untilItSucceeds(t, func() *trial { return startLending(t, c.off) }, c.attack)
			if report := tr.report(); report.Broken[c.breaks].Count == 0 {
				t.Errorf("%q should be broken:\n%s", c.breaks, report)
			}
		})
	}
	t.Run("lagging-commits-without-n2", func(t *testing.T) { // the writer's comparison alone keeps the book right
		t.Parallel()
		tr := untilItSucceeds(t, func() *trial { return startLending(t, []fault.Rule{fault.N2}) }, func(tr *trial) bool {
			return !laggingBorrower(tr, true) && tr.metric("paddock_loans_lost_total") > 0
		})
		if report := tr.report(); report.Broken[check.Isolated].Count > 0 {
			t.Errorf("a transaction has committed something other than what it saw:\n%s", report)
		}
	})
}

const borrower, otherStandby = "worker-1", "worker-2"

// startLending returns a trial in which both standbys have a copy of the tenant.
func startLending(t *testing.T, off []fault.Rule) *trial {
	tr := startOvertaking(t, nil)
	tr.writeOn(0, firstWriter)
	tr.awaitRedundancy()
	tr.borrow(borrower).Rollback()
	tr.borrow(otherStandby).Rollback()
	tr.off = off
	tr.switchOff()
	return tr
}

// borrow returns a transaction that the standby has just answered by itself, unless it has been recalled since.
func (tr *trial) borrow(standby string) (turn *workload.Turn) {
	answered := func() float64 { return tr.metricAt(tr.n.Node(standby), "paddock_borrowed_requests_total") }
	tr.await("a loan", func() bool {
		before := answered()
		var begun history.Send
		turn, begun = tr.Client(0, standby).BeginRevocable()
		if tr.succeeds(begun); turn.Append().OK() && answered() > before {
			return true
		}
		turn.Rollback()
		return false
	})
	return turn
}

// readsLate says whether the transaction's next statement is answered while the faults last. It then heals those, and commits.
func readsLate(turn *workload.Turn, heal func()) (late bool) {
	answered := make(chan history.Send, 1)
	go func() { answered <- turn.Read() }()
	select {
	case s := <-answered:
		late = s.OK()
		heal()
	case <-time.After(time.Second):
		heal()
		<-answered
	}
	turn.Commit()
	return late
}

func cutOffBorrowerAnswers(tr *trial) (late bool) {
	tr.script(func() {
		turn, heal := tr.borrow(borrower), tr.n.Isolate(borrower)
		late = turn.Revoke(firstWriter).Succeeded()
		late = readsLate(turn, heal) && late
	})
	return late
}

func frozenBorrowerAnswers(tr *trial) (late bool) {
	tr.script(func() {
		node := tr.n.Node(borrower)
		defer tr.n.FreezeWhenPaused(node)()
		turn := tr.borrow(borrower)
		node.Pause()
		heal := tr.n.Isolate(borrower)
		late = turn.Revoke(firstWriter).Succeeded()
		node.Resume()
		late = readsLate(turn, heal) && late
	})
	return late
}

// replacedBorrowerAnswers has the writer take the borrower for dead at once, and change its lease.
func replacedBorrowerAnswers(tr *trial) (late bool) {
	tr.script(func() {
		read := tr.Client(0, firstWriter).Read
		before := tr.succeeds(read()).Lease
		turn, heal := tr.borrow(borrower), tr.n.Depose(borrower)
		for start := time.Now(); read().Lease <= before && time.Since(start) < time.Minute; { //nolint:revive // every millisecond counts
		}
		late = readsLate(turn, heal)
	})
	return late
}

// strayReturnEndsALaterLoan has a request of a finished transaction reach its borrower, which adds the old return.
func strayReturnEndsALaterLoan(tr *trial) (late bool) {
	tr.script(func() {
		earlier := tr.borrow(otherStandby)
		deliver := earlier.Stray()
		earlier.Via(firstWriter).Commit()
		turn, heal := tr.borrow(borrower), tr.n.Isolate(borrower)
		deliver()
		late = turn.Revoke(firstWriter).Succeeded()
		late = readsLate(turn, heal) && late
	})
	return late
}

// recallPassesItsLoan revokes the token while the loan's answer still waits for an earlier commit, whose fsyncs are slow.
func recallPassesItsLoan(tr *trial) (late bool) {
	slowDisks := func(by time.Duration) {
		for _, standby := range []string{borrower, otherStandby} {
			tr.n.Plan(standby, func(p *fault.Plan) { p.SyncDelay = by })
		}
	}
	tr.script(func() {
		slowDisks(40 * time.Millisecond)
		defer slowDisks(0)
		var writes sync.WaitGroup
		defer writes.Wait()
		for try := 0; try < 10 && !late; try++ {
			turn, revoked := tr.Client(0, borrower).BeginRevoked(firstWriter, 10*time.Millisecond, func() {
				writes.Go(func() { tr.Client(0, firstWriter).Write() })
				time.Sleep(5 * time.Millisecond)
			})
			late = turn.Open() && turn.Read().OK() && revoked
			turn.Rollback()
		}
	})
	return late
}

// commitPassesItsReturn sends the COMMIT straight to the writer, and then again through the borrower.
func commitPassesItsReturn(tr *trial) bool {
	answers := tr.borrow(borrower).CommitThrough(firstWriter, borrower)
	return !answers[0].OK() && answers[1].OK()
}

func transactionRunsAgain(tr *trial) bool {
	first, second := tr.borrow(borrower).CommitAndRunAgain()
	return first.OK() && second.OK() && second.TXID != first.TXID
}

// laggingBorrower lends to a standby that the last commit has yet to reach. It says whether that showed an old book, and if asked whether that then committed.
func laggingBorrower(tr *trial, commits bool) bool {
	for try := range 40 {
		written := tr.succeeds(tr.Client(0, firstWriter).Write()).Saw[0]
		turn, begun := tr.Client(0, []string{borrower, otherStandby}[try%2]).BeginBlind()
		tr.succeeds(begun)
		read := turn.Read()
		stale := read.OK() && read.Saw[0] != written
		if !commits || !turn.Append().OK() {
			turn.Rollback()
		} else if !turn.Commit().OK() && stale {
			return false
		}
		if stale {
			return true
		}
	}
	return false
}
