package protocol

import (
	"context"
	"slices"
	"strconv"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

const ticksToLapse = int(lapsedAfter/TickInterval) + 1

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
		func() { t.Delegate(standby.name, t.Last(), true, &condition, done) },
		func() { t.Entrust(lease.Offer{Replica: replica}, t.Last(), true, &condition, done) },
		func() { t.Entrust(lease.Offer{Replica: replica, Near: true}, t.Last(), true, &condition, done) },
	} {
		read()
		s.run()
	}
	return shown
}

func TestACopyOfARunningWorkerAllowsNoStaleRead(t *testing.T) {
	t.Parallel()
	for _, copied := range []string{"a", "c"} {
		t.Run(copied, func(t *testing.T) {
			s, a := fullScript(t)
			s.tick(2 * ticksToLapse)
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
			successor := beyond.awaitWriter(func() { s.tick(1) })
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

func TestAFullHeadNeedsStorageForReadsOnlyOnceAStandbyIsLongSilent(t *testing.T) {
	s, a := fullScript(t)
	c, present := s.workers["c"], s.storage
	s.storage = absentStorage{present}
	s.tick(3 * ticksToLapse)
	s.workers["b"].held = true
	if s.tick(ticksToLapse / 2); readEveryWay(a, c) != 4 {
		t.Error("reads need storage too soon")
	}
	s.tick(ticksToLapse)
	if s.storage = present; readEveryWay(a, c) != 4 {
		t.Error("storage confirms no read")
	}
}

// absentStorage answers no call about a head.
type absentStorage struct{ storage.Storage }

func (absentStorage) Read(context.Context, string) (storage.State, error) {
	return storage.State{}, context.DeadlineExceeded
}

func (absentStorage) Claim(context.Context, string, lease.Number) (lease.Head, error) {
	return lease.Head{}, context.DeadlineExceeded
}

func (absentStorage) Publish(context.Context, string, lease.Head) error {
	return context.DeadlineExceeded
}

// Each gives its takeover up and starts again, so they might outbid each other for ever.
func TestSurvivorsThatAreBothAskedTakeOverSoonAfterTheLaterStart(t *testing.T) {
	t.Parallel()
	for apart := 0; apart < ticksToLapse-4; apart += 5 {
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
			if w == nil || ticks < ticksToLapse || ticks > ticksToLapse+100 || !slices.Equal(w.records(), []string{"1"}) {
				t.Errorf("with starts %d ticks apart, %d more ended under %+v", apart, ticks, s.head())
			}
		})
	}
}
