package dns

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func listen(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket, netip.MustParseAddrPort(socket.LocalAddr().String())
}

func TestASilentServersQueryIsAnsweredByAnotherAndNotByAStranger(t *testing.T) {
	_, silent := listen(t)
	second, other := listen(t)
	stranger, _ := listen(t)
	go func() {
		question := make([]byte, 100)
		if n, from, err := second.ReadFromUDPAddrPort(question); err == nil {
			_, _ = stranger.WriteToUDPAddrPort([]byte("forged"), from)
			_, _ = second.WriteToUDPAddrPort(append(question[:n], "!"...), from)
		}
	}()
	conn, err := racing(func() []netip.AddrPort { return []netip.AddrPort{silent, other} }).Dial(t.Context(), "udp", silent.String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, datagrams := conn.(net.PacketConn); !datagrams {
		t.Error("Go's resolver would frame its questions as on TCP")
	}
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = conn.Write([]byte("question"))
	answer := make([]byte, 100)
	if n, err := conn.Read(answer); err != nil || string(answer[:n]) != "question!" {
		t.Errorf("got %q, %v", answer[:n], err)
	}
}

func FuzzServersIn(f *testing.F) {
	const conf = "# nameserver 192.0.2.9\r\nnameserver 192.0.2.1 # first\r\nnameserver\nnameserver\t2001:db8::1"
	want := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53"), netip.MustParseAddrPort("[2001:db8::1]:53")}
	f.Add("options timeout:1")
	f.Fuzz(func(t *testing.T, more string) {
		if got := serversIn(conf + "\n" + more); len(got) < 2 || !slices.Equal(got[:2], want) {
			t.Errorf("got %v", got)
		}
	})
}
