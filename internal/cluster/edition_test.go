package cluster

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/base/peer"
)

// earlier runs what a node of the edition before shows of itself.
func earlier(t *testing.T, name string) *peer.Transport {
	c := config(name, "")
	identity, err := c.Identity()
	must(t, err)
	old, err := peer.Listen(peer.Config{Identity: identity, Cluster: c.Cluster.Number, Level: level.NewTracker(level.Range{}), Listen: c.Listen})
	must(t, err)
	t.Cleanup(func() { old.Close() })
	return old
}

// upgraded starts a worker with no coordinators, and these members in its cache.
func upgraded(t *testing.T, name string, cached ...Member) *Node {
	var saved savedView
	for _, m := range cached {
		saved = append(saved, savedMember{Member: m})
	}
	return join(t, name, withView(t, saved...))
}

// waitsFor checks whether n waits while the old nodes run, and that it goes on once they have stopped.
func waitsFor(t *testing.T, n *Node, old ...*peer.Transport) (waited bool) {
	for _, o := range old { // so that a slow handshake can't matter
		for deadline := time.Now().Add(time.Minute); !errors.Is(n.meet(o.Name()), peer.ErrOtherEdition); time.Sleep(upgradePoll) {
			if time.Now().After(deadline) {
				t.Fatal(n.meet(o.Name()))
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- n.AwaitCluster(ctx, 0) }()
	for n.member().Up() && len(done) == 0 {
		time.Sleep(upgradePoll)
	}
	waited = !n.member().Up()
	for _, o := range old {
		must(t, o.Close())
	}
	if err := <-done; err != nil || !n.member().Up() {
		t.Errorf("once the old nodes had stopped, got %v, and it is %s", err, n.member().State)
	}
	return waited
}

func TestAWorkerWaitsWhileTheClusterRunsOnAnEarlierEdition(t *testing.T) {
	t.Parallel()
	// o runs the earlier edition, and so does d, which is listed as down. s has stopped, and n is upgraded.
	for members, waits := range map[string]bool{"ooo": true, "oos": true, "on": true, "d": true, "ss": false, "nns": false, "onn": false} {
		var cached []Member
		var running []*peer.Transport
		for i, kind := range members {
			old := earlier(t, fmt.Sprint("w", i))
			m := Member{Name: old.Name(), Role: Worker, State: Up, Addr: old.Addr(), Edition: Edition - 1}
			switch kind {
			case 'd':
				m.State = Down
			case 'n':
				m.Edition = Edition
			}
			if cached = append(cached, m); kind == 'o' || kind == 'd' {
				running = append(running, old)
			} else {
				must(t, old.Close())
			}
		}
		if waited := waitsFor(t, upgraded(t, "self", cached...), running...); waited != waits {
			t.Errorf("beside %s, waited is %v", members, waited)
		}
	}
}

func TestAWorkerOnAnEmptyDirectoryWaitsForCoordinatorsOfAnEarlierEdition(t *testing.T) {
	t.Parallel()
	old, c := earlier(t, "c"), config("self", t.TempDir())
	c.Coordinators, c.Seeds = []string{"c"}, map[string]string{"c": old.Addr()}
	n, err := Join(c)
	must(t, err)
	defer n.Close()
	if !waitsFor(t, n, old) {
		t.Error("it went on")
	}
}

func TestWithNoCoordinatorsUpgradedWorkersFindEachOther(t *testing.T) {
	first := join(t, "first", t.TempDir()).member()
	first.Edition--
	n := upgraded(t, "second", first)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(upgradePoll) {
		if m, _ := n.View().Member("first"); m.Edition == Edition {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("it still knows the other as %+v", m)
		}
	}
}
