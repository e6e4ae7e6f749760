package protocol

import (
	"context"
	"errors"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// fullScript has a write the tenant under a full head, with one commit.
func fullScript(t *testing.T) (*script, *scripted) {
	t.Parallel()
	s := newScript(t, "a", "b", "c")
	s.beats = true
	s.workers["a"].SetFullHeads(true)
	a := s.open("a")
	answer := a.append("1")
	if s.run(); *answer != nil || !s.head().Full || s.head().Seq != 0 {
		t.Fatalf("%v, under %+v", *answer, s.head())
	}
	return s, a
}

// unsureStorage fails every Publish. With takes, each has its effect all the same.
type unsureStorage struct {
	storage.Storage
	takes bool
}

func (u unsureStorage) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) (err error) {
	if u.takes {
		err = u.Storage.Publish(ctx, name, head, opts...)
	}
	return errors.Join(err, context.DeadlineExceeded)
}

func TestALateMemberHoldsCommitsOnlyUntilTheMarkIsCleared(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"a", "b", "c"} {
		t.Run(late, func(t *testing.T) {
			s, a := fullScript(t)
			number := s.head().Lease
			s.workers[late].noSync = true
			answer := a.append("2")
			s.watch = func() {
				if *answer == nil && s.head().Full && s.workers[late].noSync {
					t.Fatal("a commit is on two disks under a full head")
				}
			}
			if s.tick(4); *answer != nil {
				t.Fatalf("after 100 ms: %v", *answer)
			}
			s.workers[late].noSync = false
			s.workers[late].Sync()
			if s.tick(80); !s.head().Full || s.head().Lease != number || a.Status().OnTwo != 0 {
				t.Errorf("once it has caught up, the head is %+v", s.head())
			}
		})
	}
}

func TestASlowStandbyIsReplacedSoThatTheHeadCanBeFull(t *testing.T) {
	t.Parallel()
	s := newScript(t, "a", "b", "c", "d")
	s.beats = true
	s.workers["a"].SetFullHeads(true)
	a := s.open("a")
	slow := s.head().Members[2].Node
	var fleet []Worker
	for name := range s.workers {
		fleet = append(fleet, Worker{Name: name, Domain: name, Up: true, Slow: name == slow})
	}
	a.SetFleet(fleet, nil)
	answer := a.append("1")
	if s.tick(160); *answer != nil || !s.head().Full || s.head().Rank(slow) >= 0 {
		t.Errorf("%v, under %+v, while %s is slow", *answer, s.head(), slow)
	}
}

func TestWithoutStorageAFullHeadWaitsForItsLateStandby(t *testing.T) {
	s, a := fullScript(t)
	s.storage, s.workers["c"].held = unsureStorage{Storage: s.storage}, true
	answer := a.append("2")
	if s.tick(20); !errors.Is(*answer, errPending) {
		t.Fatalf("without storage or the standby: %v", *answer)
	}
	s.workers["c"].held = false
	if s.run(); *answer != nil {
		t.Errorf("with the standby back: %v", *answer)
	}
}

func TestARecordThatNobodyAwaitsClearsNoMark(t *testing.T) {
	s, a := fullScript(t)
	s.workers["c"].held = true
	if err := a.tenure.AppendFor(Nobody, 2, []byte("2")); err != nil {
		t.Fatal(err)
	}
	if s.tick(16); !s.head().Full {
		t.Error("the mark is gone")
	}
}

func TestClearingTheMarkTakesNoCheckpointBack(t *testing.T) {
	s, a := fullScript(t)
	sure := s.storage
	s.storage = unsureStorage{sure, true}
	a.tenure.Publish(lease.Content{TXID: 1}, func(error) {})
	s.run()
	s.storage = sure
	a.SetFullHeads(false)
	if s.tick(21); s.head().Full || s.head().TXID != 1 || a.tenure.Head().TXID != 0 {
		t.Errorf("storage has %+v, and the host is told of %+v", s.head(), a.tenure.Head())
	}
}

// awaitWriter ticks until some worker has taken the tenant over from its first writer, and returns it, or nil after 10 s.
func (s *script) awaitWriter(meanwhile func()) *scripted {
	for range 400 {
		meanwhile()
		s.tick(1)
		for _, w := range s.workers {
			if t := w.tenants[testTenant]; t != nil && t.tenure != nil && t.tenure.Inherited() {
				w.tenure = t.tenure
				return w
			}
		}
	}
	return nil
}

func TestTwoRestartedMembersTakeOverOnlyFromAFullHead(t *testing.T) {
	t.Parallel()
	forget := func(w *scripted) { w.entries, w.synced = nil, 0 }
	for name, c := range map[string]struct {
		harm   func(a, b, c *scripted)
		serves bool
	}{
		"own disks":         {func(_, _, _ *scripted) {}, true},
		"an old disk":       {func(_, b, _ *scripted) { b.synced-- }, true},
		"a deleted log":     {func(_, b, _ *scripted) { forget(b) }, true},
		"two deleted logs":  {func(_, b, c *scripted) { forget(b); forget(c) }, false},
		"another directory": {func(_, _, c *scripted) { forget(c); c.directory++ }, false},
		"no mark":           {func(a, _, _ *scripted) { a.SetFullHeads(false); a.script.tick(21) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, a := fullScript(t)
			c.harm(a, s.workers["b"], s.workers["c"])
			a.held = true
			s.restart("b")
			s.restart("c")
			s.workers["b"].SetFullHeads(true)
			b := s.take("b")
			ticks := 0
			w := s.awaitWriter(func() { ticks++ })
			if (w != nil) != c.serves || c.serves && !slices.Equal(w.records(), []string{"1"}) {
				t.Fatalf("the takeover ended with %v, under %+v", b.refusal, s.head())
			}
			if !c.serves {
				return
			}
			if ticks > 100 {
				t.Errorf("the takeover took %d ticks", ticks)
			}
			s.tick(100 - ticks)
			if other, sent := errors.AsType[*Elsewhere](b.refusal); b.tenants[testTenant].wanted || w != b && (!sent || other.Route.Writer != w.name) {
				t.Errorf("%s took over, and the request at b ended with %v", w.name, b.refusal)
			}
		})
	}
}
