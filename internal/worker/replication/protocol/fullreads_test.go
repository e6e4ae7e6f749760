package protocol

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// readEveryWay asks for a read directly, through a standby, and through a proxy near that standby or far from it.
// It returns how many may be shown.
func readEveryWay(writer, standby *scripted) (shown int) {
	s, t := writer.script, writer.tenure
	replica := t.Head().Members[t.Head().Rank(standby.name)].Replica
	var condition lease.Condition
	done := func(err error) {
		if err == nil && (condition.Lease == 0 || standby.meets(condition)) {
			shown++
		}
	}
	for _, read := range []func(){
		func() { t.Await(t.Last(), true, done) },
		func() { t.Hold(Recipient{Worker: standby.name}, t.Last(), true, &condition, done) },
		func() { t.Hold(Recipient{Offer: lease.Offer{Replica: replica}}, t.Last(), true, &condition, done) },
		func() {
			t.Hold(Recipient{Offer: lease.Offer{Replica: replica, Near: true}}, t.Last(), true, &condition, done)
		},
	} {
		read()
		s.run()
	}
	return shown
}

func TestACopyOfARunningWorkerAllowsNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, pace := range map[string]int{"a": 1, "c": 1, "a, while their clocks stand still": 0, "c, while their clocks stand still": 0} {
		copied := name[:1]
		t.Run(name, func(t *testing.T) {
			s, a := fullScript(t)
			s.tick(40)
			b, c, original := s.workers["b"], s.workers["c"], s.workers[copied]

			// From here on a and c hear only each other, and b only the copy.
			beyond := &script{t: t, storage: s.storage, starts: s.starts, beats: true}
			twin := &scripted{script: beyond, name: copied, directory: original.directory, counts: map[Event]int{}}
			twin.entries, twin.synced = slices.Clone(original.entries), original.synced
			b.script, beyond.workers = beyond, map[string]*scripted{"b": b, copied: twin}
			delete(s.workers, "b")
			s.storage = absentStorage{s.storage}
			beyond.restart(copied)

			beyond.take("b")
			successor := beyond.awaitWriter(func() { s.tick(pace) })
			if successor == nil {
				t.Fatal("no takeover: ", b.refusal)
			}
			answer := successor.append("2")
			if beyond.tick(4); *answer != nil {
				t.Fatal(*answer)
			}
			if shown := readEveryWay(a, c); shown != 0 {
				t.Errorf("%d reads lack a commit", shown)
			}
		})
	}
}

func TestReadsUnderAFullHeadNeedNoStorageAndNoDisk(t *testing.T) {
	s, a := fullScript(t)
	present := s.storage
	s.storage, s.workers["b"].noSync = absentStorage{present}, true
	for range 200 {
		if s.tick(1); readEveryWay(a, s.workers["c"]) != 4 {
			t.Fatal("a read waits")
		}
	}
	s.storage = present
	if s.tick(40); s.head().Seq != 0 {
		t.Errorf("the head has changed to %+v", s.head())
	}
}

func TestALateStandbyHoldsReadsOnlyUntilTheMarkIsCleared(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"b", "c"} {
		t.Run(late, func(t *testing.T) {
			s, a := fullScript(t)
			s.tick(40)
			number := s.head().Lease
			s.workers[late].held = true
			answer := a.await(true)
			s.watch = func() {
				if *answer == nil && s.head().Full && s.workers[late].held {
					t.Fatal("one standby has confirmed a read under a full head")
				}
			}
			if s.tick(4); *answer != nil {
				t.Fatalf("after 100 ms: %v", *answer)
			}
			s.workers[late].held = false
			if s.tick(80); !s.head().Full || s.head().Lease != number {
				t.Errorf("once it is back, the head is %+v", s.head())
			}
		})
	}
}

func TestWithoutStorageAReadWaitsForItsLateStandby(t *testing.T) {
	s, a := fullScript(t)
	s.storage, s.workers["c"].held = unsureStorage{s.storage, true}, true
	answer := a.await(true)
	if s.tick(20); !errors.Is(*answer, errPending) {
		t.Fatalf("without storage or the standby: %v", *answer)
	}
	s.workers["c"].held = false
	if s.run(); *answer != nil {
		t.Errorf("with the standby back: %v", *answer)
	}
}

// absentStorage answers no call about a head.
type absentStorage struct{ storage.Storage }

func (absentStorage) Read(context.Context, string, ...storage.ReadOption) (storage.State, error) {
	return storage.State{}, context.DeadlineExceeded
}

func (absentStorage) Claim(context.Context, string, lease.Number) (lease.Head, error) {
	return lease.Head{}, context.DeadlineExceeded
}

func (absentStorage) Publish(context.Context, string, lease.Head, ...storage.PublishOption) error {
	return context.DeadlineExceeded
}

// They might outbid each other for ever.
func TestSurvivorsThatAreBothAskedTakeOverSoonAfterTheLaterStart(t *testing.T) {
	t.Parallel()
	for apart := 0; apart < 40; apart += 2 {
		t.Run(strconv.Itoa(apart), func(t *testing.T) {
			s, a := fullScript(t)
			a.held = true
			s.restart("b")
			s.restart("c")
			ticks := -apart
			ask := func() {
				if ticks == 0 {
					s.restart("c")
				}
				ticks++
				s.workers["b"].Open(testTenant)
				s.workers["c"].Open(testTenant)
			}
			w := s.awaitWriter(ask)
			if w == nil || ticks < 0 || ticks > 100 || !slices.Equal(w.records(), []string{"1"}) {
				t.Errorf("with starts %d ticks apart, %d more ended under %+v", apart, ticks, s.head())
			}
		})
	}
}

func TestAReadThatWaitsClearsItsMarkAheadOfIdleTenants(t *testing.T) {
	s, a := fullScript(t)
	s.tick(40)
	a.filling.marking, s.workers["c"].held = slots[repair], true
	answer := a.await(true)
	if s.tick(4); *answer != nil {
		t.Errorf("after 100 ms: %v", *answer)
	}
}

func TestAStandbyThatAnswersAgainCostsNoOtherTenantItsMark(t *testing.T) {
	s, a := fullScript(t)
	s.tick(40)
	c := a.confirmer("c")
	c.lateUntil = a.now + lateFor // for another tenant's read, whose round it now answers
	a.want(c, atOnce)
	s.run()
	answer := a.await(true)
	if s.run(); *answer != nil || !s.head().Full {
		t.Errorf("%v, under %+v", *answer, s.head())
	}
}
