package protocol

import (
	"context"
	"errors"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

func expect(t *testing.T, what string, got *error, want error) {
	t.Helper()
	if !errors.Is(*got, want) {
		t.Errorf("%s: got %v, want %v", what, *got, want)
	}
}

func expectRecords(t *testing.T, w *scripted, want ...string) {
	t.Helper()
	if w.tenure == nil {
		t.Fatalf("%s doesn't write the tenant: %v", w.name, w.refusal)
	}
	if got := w.records(); !slices.Equal(got, want) {
		t.Errorf("%s has the log %q, want %q", w.name, got, want)
	}
}

func TestCommitNeedsTwoDisks(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a := s.open("a")
	s.workers["b"].held, s.workers["c"].held = true, true
	commit := a.append("one")
	s.run()
	expect(t, "on the writer's disk alone", commit, errPending)

	s.workers["c"].held = false
	s.run()
	expect(t, "on a standby's too", commit, nil)
}

func TestZombieIsRefusedEverywhere(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a := s.open("a")
	a.append("committed")
	s.run()

	// The writer pauses. A standby takes over, and its fence never reaches the writer.
	a.held = true
	b := s.take("b")
	s.lose("a")
	expectRecords(t, b, "committed")

	// The writer wakes and carries on. Nothing it is told reaches it before it has tried everything.
	write, read, checkpoint := a.append("zombie"), a.await(true), errPending
	a.tenure.Publish(lease.Content{TXID: a.tenure.Last()}, func(err error) { checkpoint = err })
	a.held = false
	s.run()

	expect(t, "its checkpoint", &checkpoint, storage.ErrStale)
	for _, outcome := range []*error{write, read} {
		if *outcome == nil {
			t.Error("the zombie answered a client")
		}
	}
	if got := b.counts[RefusedStale] + s.workers["c"].counts[RefusedStale]; got != 2 {
		t.Errorf("its standbys counted %d refusals, want a record each", got)
	}
	expectRecords(t, b, "committed")
}

func TestTakeoverFindsACommitThatOnlyTheOtherStandbyHas(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a := s.open("a")
	s.workers["b"].held = true
	commit := a.append("one")
	s.run()
	expect(t, "the commit", commit, nil)

	a.held, s.workers["b"].held = true, false
	s.lose("b")
	expectRecords(t, s.take("b"), "one")
}

func TestRestartedWriterCannotVouchForItsLog(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a := s.open("a")
	a.noSync = true
	commit := a.append("one")
	s.run()
	expect(t, "on both standbys' disks", commit, nil)

	s.restart("a")
	s.workers["c"].held = true
	s.open("a")
	if a.tenure != nil {
		t.Fatal("it took over without hearing from every standby")
	}
	s.workers["c"].held = false
	s.run()
	expectRecords(t, a, "one")
}

func TestAdoptedRecordsSurviveAPowerCut(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.open("a").append("one")
	s.run()
	s.take("b").append("two")
	s.run()
	s.workers["b"].synced = 0 // its disk is lost too
	for _, name := range []string{"a", "b", "c"} {
		s.restart(name)
	}
	expectRecords(t, s.open("b"), "one", "two")
	if s.workers["b"].endangered {
		t.Error("one lost disk was reported as a possible loss")
	}
}

func TestAReplicaThatNeverReachedItsDiskIsNotTakenForLost(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	s.tick(int(3 * seriesLife / TickInterval))
	s.workers["c"].noSync = true
	s.open("a").append("one")
	s.run()
	s.workers["b"].synced = 0
	for _, name := range []string{"a", "b", "c", "c"} {
		s.restart(name)
	}
	expectRecords(t, s.open("a"), "one")
	if s.workers["a"].endangered {
		t.Error("a power cut and one lost disk were reported as a possible loss")
	}
}

func TestReplicasThatALaterLeaseFreedAreNotTakenForLost(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	head := s.open("a").tenure.Head()
	slow := s.workers[slices.DeleteFunc([]string{"b", "c", "d"}, func(name string) bool { return head.Rank(name) >= 0 })[0]]
	slow.Take(testTenant, head.Lease)
	s.watch = func() { // once it has claimed, its fences are lost
		slow.held, s.watch, s.queue = true, nil, nil
	}
	s.run()
	s.take(head.Members[1].Node)
	slow.held = false
	s.tick(int(2 * resendInterval / TickInterval))
	if slow.endangered || slow.Status().Waiting != nil || slow.counts[Abandoned] != 1 {
		t.Errorf("reported a loss: %v; gave up %d takeovers, want 1", slow.endangered, slow.counts[Abandoned])
	}
}

func TestAStandbyWhoseLogDiffersIsReplaced(t *testing.T) {
	for _, acknowledges := range []bool{false, true} {
		s := newScript(t, "a", "b", "c")
		s.beats = true
		a, b := s.open("a"), s.workers["b"]
		s.workers["c"].noSync, b.noSync = true, true
		commit := a.append("one")
		s.run()
		b.replicas[0].records[0].sum++
		if acknowledges {
			b.noSync = false
			b.Sync()
		} else {
			a.append("two")
		}
		s.run()
		if *commit == nil && a.tenure.Head().Lease == 2 {
			t.Fatal("a record that differs counted towards a commit")
		}
		s.workers["c"].noSync, b.noSync = false, false
		s.tick(int(2 * reviewInterval / TickInterval))
		if r := b.tenants[testTenant].newest(); *commit != nil || r.lease == 2 || r.end() != a.tenure.own.end() {
			t.Errorf("the commit gave %v, and the standby ends at %v under lease %d, want %v", *commit, r.end(), r.lease, a.tenure.own.end())
		}
	}
}

func TestFirstHeadCarriesNoCheckpointThatARetryWouldTakeBack(t *testing.T) {
	s := newScript(t, "a", "b")
	s.workers["b"].held = true
	a := s.open("a")
	a.append("one")
	checkpoint := errPending
	a.tenure.Publish(lease.Content{TXID: 1}, func(err error) { checkpoint = err })
	s.workers["b"].held = false
	s.run()
	expect(t, "the checkpoint", &checkpoint, nil)
	if state, _ := s.storage.Read(t.Context(), testTenant); state.Head.TXID != 1 || state.Head.Seq != 1 {
		t.Errorf("the checkpoint at txid %d came with head %v, want the lease's second", state.Head.TXID, state.Head.Version)
	}
}

func TestWordOfAStaleNumberCostsNoStandbyThatIsStillAttaching(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.workers["b"].held, s.workers["c"].held = true, true
	a := s.open("a")
	a.Receive("b", &Message{Kind: Check, Tenant: testTenant, Lease: a.tenure.Head().Lease})
	s.workers["b"].held, s.workers["c"].held = false, false
	s.run()
	if got := a.tenure.Head().Route().Standbys; len(got) != 2 {
		t.Errorf("the standbys are %v", got)
	}
}

func TestAFailedTakeoverHidesNoWriterThatHasGone(t *testing.T) {
	s := newScript(t, "a", "b")
	s.beats = true
	head := s.open("a").tenure.Head()
	a, b := s.workers["a"], s.workers["b"]
	a.held = true
	b.Take(testTenant, head.Lease) // it gets as far as a replica of its own
	s.run()
	a.synced, a.directory = 0, a.directory+1
	s.restart("a")
	s.restart("b")
	s.tick(int(timing.Promise / TickInterval))
	if b.tenants[testTenant].tenure == nil {
		t.Error("nobody has taken the tenant over")
	}
}

// wavering shows, at every other read, a claim that reached only one store.
type wavering struct {
	storage.Storage
	reads int
}

func (w *wavering) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := w.Storage.Read(ctx, name, opts...)
	w.reads++
	state.Promised += lease.Number(w.reads % 2)
	return state, err
}

func TestAClaimOnOneStoreHoldsNobodyUpForLong(t *testing.T) {
	s := newScript(t, "a")
	if _, err := s.storage.Claim(t.Context(), testTenant, 2); err != nil {
		t.Fatal(err)
	}
	s.storage = &wavering{Storage: s.storage}
	a := s.open("a")
	s.tick(int(3 * timing.RivalTurn / TickInterval))
	expectRecords(t, a)
}

func TestAFetchFromAReplicaThatWasFreedEndsAtOnce(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	a := s.open("a")
	a.append("one")
	s.run()
	head := a.tenure.Head()
	slow := s.workers[slices.DeleteFunc([]string{"b", "c", "d"}, func(name string) bool { return head.Rank(name) >= 0 })[0]]
	slow.Take(testTenant, head.Lease)
	s.watch = func() {
		if slow.tenants[testTenant].takeover.step == fetching { // and its first fetch is lost
			slow.held, s.watch, s.queue = true, nil, nil
		}
	}
	s.run()
	s.take(head.Members[1].Node)
	slow.held = false
	s.tick(int(2 * resendInterval / TickInterval))
	expect(t, "its caller", &slow.refusal, ErrUnavailable)
}

func TestSleepLeavesNothingBehind(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a := s.open("a")
	a.append("one")
	slept := errPending
	a.tenure.Sleep(lease.Content{TXID: 1}, func(err error) { slept = err })
	expect(t, "a read once the cold head is on its way", a.await(true), ErrStopped)
	s.run()
	expect(t, "sleep", &slept, nil)
	for _, w := range s.workers {
		w.Tick(TickInterval)
		if len(w.tenants)+len(w.replicas)+len(w.byID) > 0 {
			t.Errorf("%s still holds %d tenants and %d replicas", w.name, len(w.tenants), len(w.replicas))
		}
	}
}

func TestStandbysAreInOtherDomains(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	var fleet []Worker
	for _, w := range s.workers {
		w.cfg.Domain = map[string]string{"a": "x", "b": "x", "c": "y", "d": "y"}[w.name]
		fleet = append(fleet, Worker{Name: w.name, Domain: w.cfg.Domain, Up: true})
	}
	for _, w := range s.workers {
		w.SetFleet(fleet, nil)
	}
	if got := s.open("a").tenure.Head().Route().Standbys; len(got) != 1 || got[0] == "b" {
		t.Errorf("the standbys are %v, want one of c and d", got)
	}
}

func TestANewLeaseThatNeedsACheckpointStopsWhenStorageRefusesIt(t *testing.T) {
	s := newScript(t, "a", "b")
	s.beats = true
	s.open("a").append("x")
	s.run()
	s.workers["b"].SetFleet([]Worker{{Name: "a", Domain: "a", Up: true, Draining: true}, {Name: "b", Domain: "b", Up: true}}, nil)
	b := s.take("b") // with no standby to be had
	read := b.await(false)
	s.tick(2)
	expect(t, "before its checkpoint", read, errPending)
	b.tenure.Doubt()
	s.tick(int(resendInterval / TickInterval))
	expect(t, "once that is refused", read, ErrStopped)
}
