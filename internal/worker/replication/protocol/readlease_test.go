package protocol

import (
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
)

// timedScript has the writer a, with its first standby and its spare.
func timedScript(t *testing.T) (s *script, a, first, spare *scripted) {
	s = newScript(t, "a", "b", "c")
	s.timed = true
	a = s.open("a")
	members := a.tenure.Head().Members
	return s, a, s.workers[members[1].Node], s.workers[members[2].Node]
}

// wait moves only the clocks of read leases, and lets takeovers notice.
func (s *script) wait(d time.Duration) {
	for _, w := range s.workers {
		w.upFor += d
		w.later(w.tickTakeovers)
	}
	s.run()
}

// state returns where the outcome of a statement of that transaction will be.
func (w *scripted) state(transaction uint64) *error {
	outcome := errPending
	caller := readlease.Reading{Clock: readlease.Clock{Machine: 1}, Millis: uint64(w.upFor.Milliseconds())}
	w.tenure.Hold(Recipient{Statement: Statement{transaction, caller}}, w.tenure.Last(), true, new(lease.Condition), func(err error) { outcome = err })
	return &outcome
}

func (w *scripted) replicaAt(standby *scripted) lease.ReplicaID {
	return w.tenure.Head().Members[w.tenure.Head().Rank(standby.name)].Replica
}

func (w *scripted) takeOverFromItself() {
	w.tenure.regrouping = true
	w.consider(w.tenure.tenant)
}

// headAfter returns for how long the clocks had to move before a head of a later lease was in storage.
func (s *script) headAfter(l lease.Number) (waited time.Duration) {
	for s.run(); s.head().Lease == l && waited < time.Second; waited += 10 * time.Millisecond {
		s.wait(10 * time.Millisecond)
	}
	return waited
}

func TestOnlyLaterStatementsOfTheSameTransactionSkipTheirConfirmation(t *testing.T) {
	s, a, _, _ := timedScript(t)
	for transaction := uint64(1); transaction <= 2; transaction++ {
		begin := a.state(transaction)
		if !errors.Is(*begin, errPending) {
			t.Fatalf("transaction %d began with no confirmation: %v", transaction, *begin)
		}
		s.run()
		if next, read := a.state(transaction), a.await(true); *begin != nil || *next != nil || !errors.Is(*read, errPending) {
			t.Fatalf("BEGIN gave %v, the next statement %v, and a read %v", *begin, *next, *read)
		}
		s.run()
	}
	if commit, statement := a.append("x"), a.state(2); !errors.Is(*commit, errPending) || !errors.Is(*statement, errPending) {
		t.Errorf("a statement showed a record that isn't committed: %v", *statement)
	}
}

func TestTheAnswerToALaterRoundGrantsNothing(t *testing.T) {
	s, a, first, spare := timedScript(t)
	first.held, spare.held = true, true
	begin := a.state(1)
	s.run()
	s.lose(first.name)
	s.lose(spare.name)
	first.held, spare.held = false, false
	a.await(true)
	if s.run(); *begin != nil || !errors.Is(*a.state(1), errPending) {
		t.Errorf("BEGIN gave %v, or the next statement rests on a grant that no standby has noted", *begin)
	}
}

func TestAWritersReadLeaseEndsWhenItChangesItsStandbys(t *testing.T) {
	s, a, _, _ := timedScript(t)
	a.state(1)
	s.run()
	before := s.head().Lease
	if a.takeOverFromItself(); s.headAfter(before) != 0 || !errors.Is(*a.state(1), errPending) {
		t.Error("the new lease waited, or the read lease has outlasted the old one")
	}
}

func TestARecordEndsAReadLeaseButItsLateCopyEndsNoLaterOne(t *testing.T) {
	s, a, first, _ := timedScript(t)
	a.state(1)
	s.run()
	a.append("x")
	late := slices.Clone(s.queue)
	if s.run(); !errors.Is(*a.state(1), errPending) {
		t.Fatal("the read lease has outlasted a record")
	}
	s.run()
	s.queue = late
	if s.run(); *a.state(1) != nil || first.byID[a.replicaAt(first)].grant.Left(first.upFor) != timing.ReadLeaseWait {
		t.Error("the next read lease isn't held, or its grantor has forgotten it")
	}
}

func TestUnderAFullHeadAReadLeaseNeedsBothStandbys(t *testing.T) {
	s, a := fullScript(t)
	s.timed, s.workers["c"].held = true, true
	a.state(1)
	if s.run(); !errors.Is(*a.state(1), errPending) {
		t.Error("one standby's grant was enough")
	}
	s.workers["c"].held = false
	if s.run(); *a.state(1) != nil {
		t.Error("the grants of both were not enough")
	}
}

func TestATakeoverWaitsOnlyForAReadLeaseThatItCannotEnd(t *testing.T) {
	const since, left = 100 * time.Millisecond, timing.ReadLeaseWait - 100*time.Millisecond
	type cast struct{ writer, borrower, other *scripted }
	hold := func(c cast) { c.writer.state(1) }
	lend := func(c cast) { c.writer.tenure.Grant(c.writer.replicaAt(c.borrower)) }
	regain := func(c cast) { lend(c); c.writer.tenure.EndGrant() }
	idle := func(cast) {}
	move := func(c cast) { c.other.script.take(c.other.name) }
	repair := func(c cast) { c.writer.takeOverFromItself() }
	without := func(missing func(cast) *scripted, then func(cast)) func(cast) {
		return func(c cast) { missing(c).held = true; then(c) }
	}
	writer, borrower := func(c cast) *scripted { return c.writer }, func(c cast) *scripted { return c.borrower }
	for name, c := range map[string]struct {
		before, takeover func(cast)
		want             time.Duration
	}{
		"a move under the writer's read lease":    {hold, move, 0},
		"a failover under it":                     {hold, without(writer, move), left},
		"a failover once it has committed":        {func(c cast) { hold(c); c.writer.script.run(); c.writer.append("x") }, without(writer, move), 0},
		"a failover under the next one":           {func(c cast) { hold(c); c.writer.append("x"); c.writer.state(2) }, without(writer, move), left},
		"a failover with none":                    {idle, without(writer, move), 0},
		"a move that fences the borrower":         {lend, move, 0},
		"a failover that fences the borrower":     {lend, without(writer, move), 0},
		"a move that can't reach the borrower":    {lend, without(borrower, move), left},
		"the same once the loan is back":          {regain, without(borrower, move), 0},
		"a repair that keeps the borrower":        {lend, repair, 0},
		"a takeover after all have restarted":     {idle, func(c cast) { c.other.script.restartAll(); move(c) }, timing.ReadLeaseWait},
		"a move after the borrower has restarted": {lend, func(c cast) { c.other.script.restart(c.borrower.name); move(c) }, left},
		"a repair after that":                     {lend, func(c cast) { c.other.script.restart(c.borrower.name); repair(c) }, left},
	} {
		s, a, first, spare := timedScript(t)
		before, members := s.head().Lease, cast{a, first, spare}
		c.before(members)
		s.run()
		s.wait(since)
		c.takeover(members)
		s.run()
		for _, w := range s.workers { // a new lease gives a silent member a moment to attach
			if !w.held {
				w.Tick(w.now + 2*attachGrace)
			}
		}
		if waited := s.headAfter(before); waited != c.want {
			t.Errorf("%s waits %v, and not %v", name, waited, c.want)
		}
	}
}

func TestAColdHeadWaitsForABorrowersReadLease(t *testing.T) {
	s, a, borrower, other := timedScript(t)
	if !a.tenure.Grant(a.replicaAt(borrower)) || a.tenure.Grant(a.replicaAt(other)) || a.tenure.Grant(a.replicaAt(a)) {
		t.Fatal("the first borrower wasn't the only one to get a read lease")
	}
	a.tenure.Sleep(lease.Content{}, func(error) {})
	if s.run(); s.head().Cold() || a.tenure.GrantLeft() != timing.ReadLeaseWait || a.tenure.Grant(a.replicaAt(borrower)) {
		t.Fatal("it slept at once, or grants more while it waits")
	}
	s.wait(timing.ReadLeaseWait)
	if s.tick(40); !s.head().Cold() {
		t.Error("it doesn't sleep once the read lease has run out")
	}
}
