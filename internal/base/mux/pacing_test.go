//go:build linux

package mux

import (
	"crypto/tls"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"paddock/internal/base/duplex"
	"paddock/internal/base/loop"
	"paddock/internal/base/rawconn"
)

func TestBothEndsOfASharedConnectionUseRenoWhateverTheMachinesDefault(t *testing.T) {
	t.Parallel()
	worker, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer worker.Close()
	for end, start := range map[string]func(*duplex.Conn){
		"client": func(c *duplex.Conn) { NewClient(c, 1, nil) },
		"server": func(c *duplex.Conn) { NewServer(c, nil, nil) },
	} {
		dialled, err := net.Dial("tcp", worker.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		socket, err := loop.Adopt(dialled)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		start(duplex.New(socket, socket))
		raw, _ := socket.SyscallConn()
		var got string
		_ = raw.Control(func(fd uintptr) { got, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if got != "reno" {
			t.Errorf("the %s uses %q (%v)", end, got, err)
		}
	}
}

func TestAConnectionThatGoroutinesDriveUsesRenoToo(t *testing.T) {
	t.Parallel()
	worker, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer worker.Close()
	for _, wrap := range []func(net.Conn) net.Conn{rawconn.Wrap, func(c net.Conn) net.Conn { return tls.Client(rawconn.Wrap(c), new(tls.Config)) }} {
		socket, err := net.Dial("tcp", worker.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		conn := duplex.New(wrap(socket), nil)
		conn.Unpace()
		raw, _ := socket.(*net.TCPConn).SyscallConn()
		var got string
		_ = raw.Control(func(fd uintptr) { got, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if got != "reno" {
			t.Errorf("it uses %q (%v)", got, err)
		}
	}
}
