package peer_test

import (
	"net"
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
