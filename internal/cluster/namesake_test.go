package cluster

import (
	"context"
	"errors"
	"net"
	"net/url"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"paddock/internal/base/level"
	"paddock/internal/base/peer"
	"paddock/internal/storage/memory"
)

// startUnheard starts a node whose only seed is down. The channel tells of its exit.
func startUnheard(t *testing.T, name, dir string, etcd ...string) (*Node, <-chan struct{}) {
	c := config(name, dir)
	c.Etcd = etcd
	c.Seeds, c.Level = map[string]string{"down": "127.0.0.1:0"}, level.NewTracker(level.Own.Range)
	c.Level.Learn(level.Fourth.Stamp())
	n, err := Join(c)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	exited, exit := context.WithCancel(context.Background())
	t.Cleanup(exit)
	n.exit = func(int) { exit() }
	return n, exited.Done()
}

func hasRun(t *testing.T, name string) (dir string) {
	dir = t.TempDir()
	n, _ := startUnheard(t, name, dir)
	must(t, n.Close())
	return dir
}

func callB(t *testing.T, from *Node) error {
	_, err := from.peers.Call(t.Context(), "b", peer.Time)
	return err
}

func tellOf(n *Node, m Member) {
	n.change(func() { n.nodeTable.announced(m) })
	n.rebuild()
}

func TestAReplacedNodeThatStartedUnheardGreetsNobody(t *testing.T) {
	t.Parallel()
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	oldDir := hasRun(t, "a")
	replacement, ousted := startUnheard(t, "a", t.TempDir())
	other, _ := startUnheard(t, "b", t.TempDir())
	tellOf(replacement, other.member())
	must(t, callB(t, replacement))
	holder := replacement.member()
	for _, holder.Addr = range []string{holder.Addr, silent.Addr().String()} {
		tellOf(other, holder)
		old, exited := startUnheard(t, "a", oldDir)
		tellOf(old, other.member())
		if callB(t, old) == nil {
			t.Fatalf("the old node was greeted beside %s", holder.Addr)
		}
		select {
		case <-exited:
		case <-time.After(time.Minute):
			t.Fatalf("the old node runs beside %s", holder.Addr)
		}
		must(t, errors.Join(old.Close(), callB(t, replacement)))
	}
	if closed(ousted) {
		t.Error("the replacement has exited")
	}
}

func TestAReplacedWorkerThatReachesOnlyABucketDoesNotEnrol(t *testing.T) {
	t.Parallel()
	bucket, oldDir := memory.New(), hasRun(t, "a")
	replacement, _ := startUnheard(t, "a", t.TempDir())
	<-open(t, replacement, bucket).Enrolled()
	old, exited := startUnheard(t, "a", oldDir)
	select {
	case <-open(t, old, bucket).Enrolled():
		t.Fatal("the old worker has enrolled")
	case <-exited:
	}
	must(t, errors.Join(old.Close(), replacement.Close()))
	old, exited = startUnheard(t, "a", oldDir)
	select {
	case <-open(t, old, bucket).Enrolled():
	case <-exited:
		t.Error("it can't come back once its replacement has stopped")
	}
}

func TestAReplacedNodeThatReachesOnlyItsOwnEtcdDoesNotAnnounceItself(t *testing.T) {
	t.Parallel()
	c, anyPort := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	c.Dir, c.LogLevel, c.ListenClientUrls, c.ListenPeerUrls, c.EnableGRPCGateway = t.TempDir(), "fatal", anyPort, anyPort, false
	server, err := embed.StartEtcd(c)
	must(t, err)
	t.Cleanup(server.Close)
	addr, oldDir := "http://"+server.Clients[0].Addr().String(), hasRun(t, "a")
	replacement, _ := startUnheard(t, "a", t.TempDir(), addr)
	<-replacement.Ready()
	announces := func() bool {
		old, exited := startUnheard(t, "a", oldDir, "http://127.0.0.1:0") // its own session could exit before that is caught
		defer old.Close()
		s := newSession(old, nil)
		s.client, err = replacement.session.dial(addr)
		must(t, err)
		defer s.client.Close()
		if err := s.resume(t.Context()); err != nil && !closed(exited) {
			t.Fatal(err)
		}
		return s.announced.Name != ""
	}
	if announces() {
		t.Error("the old node has announced itself")
	}
	must(t, replacement.Close())
	if !announces() {
		t.Error("it can't come back once its replacement has stopped")
	}
}

func TestNodesThatAllStartedUnheardMeet(t *testing.T) {
	t.Parallel()
	a, aExited := startUnheard(t, "a", hasRun(t, "a"))
	b, bExited := startUnheard(t, "b", hasRun(t, "b"))
	tellOf(a, b.member())
	tellOf(b, a.member())
	if err := callB(t, a); err != nil || closed(aExited) || closed(bExited) {
		t.Errorf("got %v, and they have exited: %v, %v", err, closed(aExited), closed(bExited))
	}
}
