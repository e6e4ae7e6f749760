package peer_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/peer"
)

func TestADialEndsWhenItsOtherEndVanishesInTheHandshake(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	network.Route("b", listener.Addr().String())
	a.Send("b", peer.Forward)
	lost, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer lost.Close()
	if _, err := lost.Read(make([]byte, 1)); err != nil { // so the dialler has nothing left to send again
		t.Fatal(err)
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	socket, err := lost.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err != nil {
		t.Fatal(err)
	}
	network.Route("b", b.Addr())
	began := time.Now()
	eventually(t, "a dials again", func() bool { a.Send("b", peer.Forward); return len(b.Company()) > 0 })
	if took := time.Since(began); took > 20*time.Second {
		t.Fatalf("only the handshake's own timeout ended it, after %s", took)
	}
}

func TestALargeCallNeedsNoNewConnection(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	b.Handle(peer.Forward, echo)
	for _, size := range []int{1, 300_000} {
		if reply, err := a.Call(t.Context(), "b", peer.Forward, make([]byte, size)); err != nil || len(reply) != size {
			t.Fatalf("sent %d bytes, got %d and error %v", size, len(reply), err)
		}
		network.Route("b", a.Addr()) // so every dial fails
	}
}

func TestALinkThatCannotDialAgainUsesThePeersConnection(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	var heard [2]atomic.Bool
	for i, node := range []*peer.Transport{a, b} {
		node.OnMessages(peer.Replication, func(string, [][]byte) { heard[i].Store(true) })
	}
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	network.Route("b", relay.Addr().String())
	a.Send("b", peer.Replication) // its dial waits at the relay until b has made its own connection
	eventually(t, "b reaches a", func() bool { b.Send("a", peer.Replication); return heard[0].Load() })
	near, err := relay.Accept()
	if err != nil {
		t.Fatal(err)
	}
	network.Route("b", a.Addr())
	near.Close()
	eventually(t, "a reaches b", func() bool { a.Send("b", peer.Replication); return heard[1].Load() })
}
