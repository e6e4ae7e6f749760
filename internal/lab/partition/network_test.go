package partition

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// connect returns both ends of a connection from node "a", which is this process, to node "b".
func connect(t *testing.T) (n *Network, a, b net.Conn, l net.Listener) {
	t.Helper()
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n = New()
	t.Cleanup(n.Close)
	n.Advertise("a", "127.0.0.1:1")
	addr := n.Advertise("b", l.Addr().String())
	n.Identify(func(node string) int { return map[string]int{"a": os.Getpid()}[node] })
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		if a, err = net.Dial("tcp4", addr); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	if b, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close(); b.Close(); l.Close() })
	return n, a, b, l
}

func receives(c net.Conn, within time.Duration) bool {
	_ = c.SetReadDeadline(time.Now().Add(within))
	_, err := c.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestCutHoldsOneDirectionUntilHealed(t *testing.T) {
	n, a, b, _ := connect(t)
	heal := n.Cut([]string{"a"}, []string{"b"})
	for _, c := range []net.Conn{a, b} {
		if _, err := c.Write([]byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	if !receives(a, 10*time.Second) {
		t.Error("the other direction was cut too")
	}
	if receives(b, 100*time.Millisecond) {
		t.Error("a byte crossed the cut")
	}
	heal()
	if !receives(b, 10*time.Second) {
		t.Error("the byte never arrived")
	}
}

func TestDeadNodeRefusesTheNextDial(t *testing.T) {
	_, a, b, l := connect(t)
	l.Close()
	b.Close()
	if !receives(a, 10*time.Second) {
		t.Fatal("the connection stayed open")
	}
	if _, err := net.Dial("tcp4", a.RemoteAddr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("got %v, want a refusal", err)
	}
}
