package cluster

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/peer"
)

func TestAWorkerWaitsWhileTheClusterRunsOnAnEarlierEdition(t *testing.T) {
	kinds := map[rune]Member{
		'o': {Role: Worker, State: Up}, 'd': {Role: Worker, State: Down}, 's': {Role: Store, State: Up},
		'n': {Role: Worker, State: Up, Edition: Edition},
	}
	viewOf := func(members string, live bool) *View {
		view := &View{Live: live, Members: []Member{{Name: "self", Role: Worker, State: Up, Edition: Edition}}}
		for _, kind := range members {
			view.Members = append(view.Members, kinds[kind])
		}
		return view
	}
	for _, c := range []struct {
		members     string
		live, waits bool
	}{
		{"ooo", true, true}, {"ood", true, true}, {"on", true, true},
		{"dds", true, false}, {"nnd", true, false}, {"onn", true, false}, {"dds", false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &Node{config: Config{Name: "self", Logger: slog.New(slog.DiscardHandler)}, session: &session{}, self: Member{State: Up}}
			n.view.publish(viewOf(c.members, c.live))
			if outvoted := n.View().Outvoted("self"); outvoted != (c.waits && c.members != "on") {
				t.Errorf("%+v: outvoted is %v", c, outvoted)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := n.AwaitCluster(ctx, time.Second); (err != nil) != c.waits || n.member().Up() == c.waits {
				t.Errorf("%+v: got %v, and it is %s", c, err, n.member().State)
			}
			n.view.publish(viewOf("ddd", true))
			if err := n.AwaitCluster(t.Context(), time.Second); err != nil || !n.member().Up() {
				t.Errorf("%+v: once they had stopped, got %v, and it is %s", c, err, n.member().State)
			}
		})
	}
}

// upgraded starts a worker with no coordinators, whose cache has these as running on the edition before.
func upgraded(t *testing.T, name string, cached ...*Node) *Node {
	n := join(t, name, t.TempDir())
	for _, other := range cached {
		m := other.member()
		m.Edition--
		n.change(func() { n.roster.announced(m) })
	}
	n.rebuild()
	return n
}

func TestWithNoCoordinatorsAnUpgradedWorkerAsksTheOthers(t *testing.T) {
	old := join(t, "old", t.TempDir())
	old.peers.SetCluster(peerCluster(0) - 1<<32)
	n := upgraded(t, "new", old)
	for deadline := time.Now().Add(time.Minute); !refusedForEdition(n.meet("old")); { // so that a slow handshake can't matter
		if time.Now().After(deadline) {
			t.Fatal(n.meet("old"))
		}
	}
	done := make(chan error, 1)
	go func() { done <- n.AwaitCluster(t.Context(), 0) }()
	for n.member().Up() {
		select {
		case err := <-done:
			t.Fatalf("it went on beside an old worker: %v", err)
		case <-time.After(upgradePoll):
		}
	}
	must(t, old.peers.Close())
	if err := <-done; err != nil || !n.member().Up() {
		t.Errorf("once the old one had stopped, got %v, and it is %s", err, n.member().State)
	}
	if refusedForEdition(peer.OtherClusterError{Ours: peerCluster(0), Theirs: peerCluster(12345)}) {
		t.Error("a worker that has reached its storage first counts as old")
	}
}

func TestWithNoCoordinatorsUpgradedWorkersFindEachOther(t *testing.T) {
	n := upgraded(t, "second", join(t, "first", t.TempDir()))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(upgradePoll) {
		if m, _ := n.View().Member("first"); m.Edition == Edition {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("it still knows the other as %+v", m)
		}
	}
}
