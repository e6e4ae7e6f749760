package trials

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
	"paddock/internal/lab/verify/workload"
)

// An overtaking replaces the first writer under a transaction that has a read lease, and then tempts it.
type overtaking struct {
	holderFrozen, callerFrozen bool
	regroups                   bool // the writer changes its lease first
	beginsAgain                bool // the late statement is of the next transaction
	revokes                    bool // the successor revokes the token, in place of committing
}

// Each case runs on a sound cluster, and then with one rule off. With h1 off a read lease never runs out, so that only its end can be tested.
func TestCheckerNoticesEachMissingRuleOfReadLeases(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		overtaking
		others []fault.Rule
		rule   fault.Rule
		breaks check.Promise
	}{
		"at-once":           {overtaking{}, nil, fault.H5, check.Fenced},
		"revoked":           {overtaking{revokes: true}, nil, fault.H1, check.Revokes},
		"holder-frozen":     {overtaking{holderFrozen: true, revokes: true}, nil, fault.H2Caller, check.Revokes},
		"caller-frozen":     {overtaking{callerFrozen: true, revokes: true}, nil, fault.H2Own, check.Revokes},
		"both-frozen":       {overtaking{holderFrozen: true, callerFrozen: true, beginsAgain: true}, nil, fault.H1Inherited, check.Fenced},
		"after-a-new-lease": {overtaking{regroups: true}, []fault.Rule{fault.H1}, fault.H3, check.Fenced},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := startOvertaking(t, c.others)
			tr.overtake(c.overtaking)
			tr.keptEveryPromise()
		})
		t.Run(name+"-without-"+string(c.rule), func(t *testing.T) {
			t.Parallel()
			tr := overtakeUntilLate(t, append(slices.Clone(c.others), c.rule), c.overtaking)
			if report := tr.report(); report.Broken[c.breaks].Count == 0 {
				t.Errorf("%q should be broken:\n%s", c.breaks, report)
			}
		})
	}
}

func TestTwoFrozenClocksLetATransactionReadOnButNeverCommit(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	overtakeUntilLate(t, nil, overtaking{holderFrozen: true, callerFrozen: true, revokes: true}).keptEveryPromise()
}

func startOvertaking(t *testing.T, off []fault.Rule) *trial {
	tr := startTrial(t, verify.Config{Tenants: 1, Cluster: devcluster.Config{Coordinators: 1}})
	tr.UseAdminToken()
	tr.off = off
	tr.switchOff()
	return tr
}

func overtakeUntilLate(t *testing.T, off []fault.Rule, o overtaking) *trial {
	return untilItSucceeds(t, func() *trial { return startOvertaking(t, off) }, func(tr *trial) bool { return tr.overtake(o) })
}

// untilItSucceeds repeats an attack, since on a busy machine a read lease may run out by itself. Each try takes
// another cluster, which would otherwise keep its tenants from a worker that has failed so often.
func untilItSucceeds(t *testing.T, start func() *trial, attack func(*trial) bool) *trial {
	for try := range 20 {
		tr := start()
		if attack(tr) {
			t.Logf("it succeeded at try %d", try+1)
			return tr
		}
		tr.report()
	}
	t.Fatal("the attack never succeeded")
	return nil
}

// overtake says whether the old writer answered late. The caller is the proxy if that is to be frozen, and else the verifier.
func (tr *trial) overtake(o overtaking) (late bool) {
	tr.writeOn(0, firstWriter)
	tr.awaitRedundancy()
	var frozen []*devcluster.Node
	if o.holderFrozen {
		frozen = append(frozen, tr.n.Node(firstWriter))
	}
	tr.script(func() {
		if o.callerFrozen {
			tr.check(tr.StartProxy(tr.Context())) // a new one, which has given up on no worker
			defer tr.StopProxy()
			tr.n.Plan(tr.ProxyNode().Name, func(p *fault.Plan) { p.Near = 0 }) // so that nothing is lent
			frozen = append(frozen, tr.ProxyNode())
		}
		thaw := tr.n.FreezeWhenPaused(frozen...)
		defer thaw()
		turn := tr.beginLeased()
		if o.regroups {
			before := tr.succeeds(tr.Client(0, firstWriter).Read()).Lease
			tr.n.Node("worker-2").Kill()
			tr.await("a new lease", func() bool { return tr.Client(0, firstWriter).Read().Lease > before })
		}
		if o.beginsAgain {
			tr.succeeds(turn.Rollback()) // a COMMIT's record would end the read lease
		}
		for _, node := range frozen {
			node.Pause()
		}
		heal := tr.n.Depose(firstWriter)
		proxy := tr.Proxy
		tr.Proxy = ""
		tr.await("a successor", func() bool {
			if o.revokes {
				return turn.Revoke("worker-1").Succeeded()
			}
			return tr.Client(0, "worker-1").Read().OK()
		})
		tr.Proxy = proxy
		if len(frozen) > 0 {
			tr.Pause(400 * time.Millisecond) // so that the read lease has run out by any clock that runs
		}
		for _, node := range frozen {
			node.Resume()
		}

		answered := make(chan history.Send, 1)
		go func() {
			var s history.Send
			if o.beginsAgain {
				turn, s = tr.Client(0, firstWriter).Begin()
			} else {
				s = turn.Read()
			}
			answered <- s
			turn.Commit()
			close(answered)
		}()
		select {
		case s := <-answered:
			late = s.OK() && s.Writer == firstWriter
			tr.Pause(200 * time.Millisecond) // for its COMMIT to be tempted too
		case <-time.After(time.Second):
		}
		heal()
		for range answered {
		}
	})
	return late
}

// beginLeased returns a transaction at the first writer, whose last statement has needed no confirmation.
func (tr *trial) beginLeased() *workload.Turn {
	leased := func() float64 { return tr.metricAt(tr.n.Node(firstWriter), "paddock_leased_statements_total") }
	turn, begun := tr.Client(0, firstWriter).BeginRevocable()
	tr.succeeds(begun)
	tr.succeeds(turn.Append())
	tr.await("a read lease", func() bool {
		before := leased()
		tr.succeeds(turn.Read())
		return leased() > before
	})
	tr.succeeds(turn.Read()) // which renews it, if it is getting old
	return turn
}
