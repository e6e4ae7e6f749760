package peer_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/pulse"
)

func echo(r *peer.Request) error { return r.Reply(r.Body) }

func pair(t testing.TB) (network *peertest.Network, a, b *peer.Transport) {
	network = peertest.New(t)
	return network, network.Start("a"), network.Start("b")
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestCallsOfEverySizeGetTheirOwnReplies(t *testing.T) {
	_, a, b := pair(t)
	a.Handle(peer.Forward, echo)
	b.Handle(peer.Forward, echo)
	var wg sync.WaitGroup
	for i := range 16 {
		wg.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(i)})
			random := rand.New(source)
			for range 40 {
				body := make([]byte, random.IntN(1<<random.IntN(22)))
				_, _ = source.Read(body)
				from, to := []*peer.Transport{a, b}[i%2], []string{"a", "b"}[random.IntN(2)]
				room := make([]byte, len(body)*random.IntN(4)/2) // none, too little, just enough or more
				reply, err := from.CallInto(t.Context(), room, to, peer.Forward, body[:len(body)/2], body[len(body)/2:])
				if err != nil || !bytes.Equal(reply, body) {
					t.Errorf("sent %d bytes, got %d and error %v", len(body), len(reply), err)
				}
			}
		})
	}
	wg.Wait()
}

func TestMessagesArriveInOrderWhenBothEndsDialAtOnce(t *testing.T) {
	const count = 3000
	_, a, b := pair(t)
	var got [2]atomic.Uint32
	for i, node := range []*peer.Transport{a, b} {
		node.OnMessages(peer.Replication, func(from string, batch [][]byte) {
			for _, m := range batch {
				if n, want := binary.LittleEndian.Uint32(m), got[i].Add(1)-1; n != want || from == node.Name() {
					t.Errorf("%s got message %d from %s, want %d", node.Name(), n, from, want)
				}
			}
		})
	}
	padding := make([]byte, 1<<17)
	for n := range uint32(count) {
		number, pad := binary.LittleEndian.AppendUint32(nil, n), padding[:n*n%(1<<(n%17))]
		if !a.Send("b", peer.Replication, number, pad) || !b.Send("a", peer.Replication, number, pad) {
			t.Fatalf("message %d was dropped", n)
		}
	}
	eventually(t, "all messages arrived", func() bool { return got[0].Load() == count && got[1].Load() == count })
}

func TestErrorsSayWhetherTheCallRan(t *testing.T) {
	_, a, b := pair(t)
	for _, to := range []string{"b", "unknown"} {
		if _, err := a.Call(t.Context(), to, peer.Store); !errors.Is(err, peer.ErrNotSent) {
			t.Errorf("a call that %s can't serve: %v", to, err)
		}
	}
	b.Handle(peer.Store, func(r *peer.Request) error { return errors.New("no, " + r.From) })
	_, err := a.Call(t.Context(), "b", peer.Store)
	if remote, ok := errors.AsType[*peer.RemoteError](err); !ok || remote.Message != "no, a" {
		t.Errorf("a handler's error: %v", err)
	}
	b.Handle(peer.Store, func(*peer.Request) error { return b.Close() })
	if _, err := a.Call(t.Context(), "b", peer.Store); !errors.Is(err, peer.ErrBroken) || errors.Is(err, io.EOF) {
		t.Errorf("a peer that ends during a call: %v", err)
	}
}

func TestAnUnreadStreamHoldsBackOnlyItsHandler(t *testing.T) {
	_, a, b := pair(t)
	var written atomic.Int64
	ended := make(chan error)
	b.Handle(peer.Admin, echo)
	b.Handle(peer.Forward, func(r *peer.Request) (err error) {
		for err == nil {
			_, err = r.Write(make([]byte, 4096))
			written.Add(4096)
		}
		ended <- err
		return err
	})
	stream, err := a.Stream(t.Context(), "b", peer.Forward)
	if err != nil {
		t.Fatal(err)
	}
	const read = 8 << 20
	if _, err := io.CopyN(io.Discard, stream, read); err != nil {
		t.Fatal(err)
	}
	for range 200 {
		if _, err := a.Call(t.Context(), "b", peer.Admin); err != nil {
			t.Fatal(err)
		}
	}
	if ahead := written.Load() - read; ahead > 1<<20 {
		t.Errorf("the handler ran %d bytes ahead of the reader", ahead)
	}
	stream.Close()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("closing the stream gave its handler %v", err)
	}
}

func TestADeadPeerIsReportedAndFoundAtItsNewAddress(t *testing.T) {
	network, a, b := pair(t)
	b.Handle(peer.Forward, echo)
	a.Health().Watch("b")
	if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
		t.Fatal(err)
	}
	b.Close()
	eventually(t, "b was reported, with no more traffic", func() bool { return a.Health().Watch("b").Refused })
	if a.Reachable("b") {
		t.Error("a dead peer is reachable")
	}
	network.Start("b").Handle(peer.Forward, echo)
	eventually(t, "b is reachable", func() bool { return a.Reachable("b") })
	if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
		t.Fatal(err)
	}
}

// gate relays connections to target, and holds their bytes while it is locked: all, or those for target.
func gate(t *testing.T, target string, bothWays bool) (addr string, lock *sync.RWMutex, connections *atomic.Int32) {
	lock, connections = new(sync.RWMutex), new(atomic.Int32)
	back := lock
	if !bothWays {
		back = new(sync.RWMutex)
	}
	relay := func(to, from net.Conn, lock *sync.RWMutex) {
		defer to.Close()
		for b := make([]byte, 4096); ; {
			n, err := from.Read(b)
			if err != nil {
				return
			}
			lock.RLock()
			_, _ = to.Write(b[:n])
			lock.RUnlock()
		}
	}
	return relayTo(t, target, func(to, from net.Conn, forth bool) {
		if forth {
			relay(to, from, lock)
			return
		}
		connections.Add(1)
		relay(to, from, back)
	}), lock, connections
}

// relayTo returns an address whose connections lead to target, with relay running in each direction.
func relayTo(t *testing.T, target string, relay func(to, from net.Conn, forth bool)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", target); err == nil {
				go relay(near, far, false)
				go relay(far, near, true)
			}
		}
	}()
	return listener.Addr().String()
}

func TestSilenceFailsCallsButCostsNoNewHandshake(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	addr, lock, connections := gate(t, b.Addr(), true)
	network.Route("b", addr)
	b.Handle(peer.Forward, echo)
	for _, first := range []error{peer.ErrNotSent, peer.ErrBroken} { // during the handshake, and after it
		lock.Lock()
		for _, want := range []error{first, peer.ErrNotSent} {
			if _, err := a.Call(t.Context(), "b", peer.Forward); !errors.Is(err, want) {
				t.Errorf("a call to a silent peer gave %v, want %v", err, want)
			}
		}
		eventually(t, "b is unreachable", func() bool { return !a.Reachable("b") })
		lock.Unlock()
		eventually(t, "b is reachable", func() bool { return a.Reachable("b") })
		if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
			t.Fatal(err)
		}
	}
	if n := connections.Load(); n != 1 {
		t.Errorf("%d connections were made", n)
	}
}

func TestAPeerThatCanOnlySendFailsItsCalls(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	addr, lock, _ := gate(t, b.Addr(), false)
	network.Route("b", addr)
	b.Handle(peer.Admin, echo)
	b.Handle(peer.Forward, func(r *peer.Request) (err error) {
		for err == nil {
			_, err = r.Write(make([]byte, 4096))
		}
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	stream, err := a.Stream(ctx, "b", peer.Forward)
	if err == nil {
		_, err = stream.Read(make([]byte, 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	lock.Lock()
	if _, err := io.Copy(io.Discard, stream); !errors.Is(err, peer.ErrBroken) {
		t.Errorf("the stream ended with %v", err)
	}
	eventually(t, "b is unreachable", func() bool { return !a.Reachable("b") })
	lock.Unlock()
	eventually(t, "b is reachable", func() bool { return a.Reachable("b") })
	if _, err := a.Call(t.Context(), "b", peer.Admin); err != nil {
		t.Error(err)
	}
}

func TestAStuckConnectionIsReplacedWhileAnotherWorks(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	addr, lock, _ := gate(t, b.Addr(), true)
	network.Route("b", addr)
	b.Handle(peer.Forward, echo)
	if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
		t.Fatal(err)
	}
	network.Route("b", b.Addr())
	lock.Lock()
	defer lock.Unlock()
	go func() {
		for range pulse.Every(t.Context(), 50*time.Millisecond) {
			_, _ = a.Call(t.Context(), "b", peer.ForwardBulk) // even a refusal carries an echo
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := a.Call(ctx, "b", peer.Forward); !errors.Is(err, peer.ErrBroken) {
		t.Fatalf("the call ended with %v", err)
	}
	if _, err := a.Call(ctx, "b", peer.Forward); err != nil {
		t.Error(err)
	}
}

func TestACallerThatGaveUpIsNotTakenForSilent(t *testing.T) {
	t.Parallel()
	_, a, b := pair(t)
	ctx, giveUp := context.WithCancel(t.Context())
	b.Handle(peer.Forward, func(*peer.Request) error {
		giveUp()
		<-t.Context().Done() // as does one that waits for a disk
		return nil
	})
	if _, err := a.Call(ctx, "b", peer.Forward); !errors.Is(err, context.Canceled) {
		t.Fatalf("the call ended with %v", err)
	}
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
		if !b.Reachable("a") {
			t.Fatalf("after %v, b takes a for silent", time.Since(start))
		}
	}
}

func TestAReplacedProcessIsShutOut(t *testing.T) {
	network := peertest.New(t)
	a := network.Start("a")
	a.Handle(peer.Forward, echo)
	old, replacement := network.Start("b"), network.Start("b")
	for i, b := range []*peer.Transport{old, replacement, old, replacement, old} {
		_, err := b.Call(t.Context(), "a", peer.Forward)
		if shutOut := b == old && i > 0; (err != nil) != shutOut {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

func TestAWokenProcessDoesNotShutOutItsReplacement(t *testing.T) {
	network := peertest.New(t)
	network.Start("a").Handle(peer.Forward, echo)
	old, replacement := network.Start("b"), network.Start("b")
	old.SetOrdinal(1)
	replacement.SetOrdinal(2)
	getsThrough := func(b *peer.Transport) bool {
		for range 50 { // the first may meet a connection that has just been broken
			if _, err := b.Call(t.Context(), "a", peer.Forward); err == nil {
				return true
			}
			time.Sleep(20 * time.Millisecond)
		}
		return false
	}
	getsThrough(replacement)
	getsThrough(old) // which it does, unless the replacement dials again first
	if !getsThrough(replacement) || getsThrough(old) {
		t.Error("the peer has kept the old process")
	}
	if next := network.Start("b"); !getsThrough(next) || getsThrough(replacement) {
		t.Error("a new process, which has no number yet, doesn't replace the last")
	}
}

func TestASlowHandlerIsNotSilence(t *testing.T) {
	t.Parallel()
	_, a, b := pair(t)
	b.Handle(peer.Forward, func(*peer.Request) error {
		time.Sleep(3 * time.Second)
		return nil
	})
	if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheNamedNodeOfTheSameClusterIsTrusted(t *testing.T) {
	network, a, b := pair(t)
	b.Handle(peer.Forward, echo)
	network.Route("c", b.Addr())
	if _, err := a.Call(t.Context(), "c", peer.Forward); err == nil || !strings.Contains(err.Error(), "address of b") {
		t.Errorf("b answered for c: %v", err)
	}

	id, err := peer.NewIdentity("a", []byte("another cluster's secret"))
	if err != nil {
		t.Fatal(err)
	}
	stranger, err := peer.Listen(peer.Config{Identity: id, Listen: "127.0.0.1:0", Resolve: func(string) (string, bool) { return b.Addr(), true }})
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	if _, err := stranger.Call(t.Context(), "b", peer.Forward); err == nil || !strings.Contains(err.Error(), "same secret") {
		t.Errorf("a stranger's call: %v", err)
	}
}

// They have one authority, as with --peer-ca. A stranger that was admitted would replace its namesake.
func TestANamesakeOfAnotherClusterOrEditionReplacesNobody(t *testing.T) {
	_, a, b := pair(t)
	b.Handle(peer.Forward, echo)
	id, err := peer.NewIdentity("a", []byte("a secret for tests only"))
	if err != nil {
		t.Fatal(err)
	}
	for want, c := range map[error]peer.Config{peer.ErrOtherCluster: {Cluster: 1}, peer.ErrOtherEdition: {Level: level.NewTracker(level.Range{Oldest: 98, Newest: 99})}} {
		if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
			t.Fatal(err)
		}
		before := b.Lineage("a")
		c.Identity, c.Listen, c.Resolve = id, "127.0.0.1:0", func(string) (string, bool) { return b.Addr(), true }
		stranger, err := peer.Listen(c)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := stranger.Call(t.Context(), "b", peer.Forward); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		stranger.Close()
		if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil || b.Lineage("a").Current != before.Current {
			t.Errorf("the namesake was replaced: %v", err)
		}
	}
}

func BenchmarkCall(b *testing.B) {
	_, caller, server := pair(b)
	server.Handle(peer.Forward, echo)
	body := make([]byte, 1200)
	b.SetParallelism(16)
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := caller.Call(b.Context(), "b", peer.Forward, body); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestQuickReplyToACancelledCallHarmsNoLaterOne(t *testing.T) {
	network := peertest.New(t)
	a, b := network.Start("a"), network.Start("b")
	accepted := make(chan *peer.Request, 1)
	b.Accept(peer.Forward, func(r *peer.Request) { accepted <- r })
	for i := range 50 {
		ctx, cancel := context.WithCancel(t.Context())
		replied := make(chan []byte)
		go func() {
			reply, _ := a.Call(ctx, "b", peer.Forward, []byte{byte(i)})
			replied <- reply
		}()
		r, want := <-accepted, []byte{byte(i)}
		if err := r.Context().Err(); err != nil {
			t.Fatalf("call %d began with %v", i, err)
		}
		if i%2 == 0 {
			cancel()
			<-r.Context().Done()
			want = nil
		}
		if sent, got := r.QuickReply(r.Body), <-replied; !sent || !bytes.Equal(got, want) {
			t.Fatalf("call %d got %v, and sent is %t", i, got, sent)
		}
		cancel()
	}
}
