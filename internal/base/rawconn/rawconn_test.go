//go:build linux

package rawconn_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"

	"paddock/internal/base/rawconn"
)

const segmentSize = 1460 // as on an ordinary network

func connect(t *testing.T) (near, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer l.Close()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize)) })
	}}
	dialled, err := dialer.Dial("tcp", l.Addr().String())
	must(t, err)
	near = dialled.(*net.TCPConn)
	far, err = l.AcceptTCP()
	must(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBehavesAsAnyConnection(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{"plain": rawconn.Wrap, "thrifty": rawconn.WrapThrifty} {
		t.Run(name, func(t *testing.T) {
			nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
				near, far := connect(t)
				return wrap(near), wrap(far), func() { near.Close(); far.Close() }, nil
			})
		})
	}
}

func TestThriftyReadsOfAnySizeLoseNothingAndNeverStall(t *testing.T) {
	near, far := connect(t)
	seed := rand.NewChaCha8([32]byte{1})
	sent := make([]byte, 16<<20)
	_, _ = seed.Read(sent)
	go func() {
		defer near.Close()
		for rest, random := sent, rand.New(rand.NewPCG(1, 1)); len(rest) > 0; {
			n, _ := near.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(20)))])
			rest = rest[max(n, 1):]
		}
	}()
	reader, random := rawconn.WrapThrifty(far), rand.New(seed)
	must(t, reader.SetDeadline(time.Now().Add(time.Minute)))
	var got []byte
	for buf := make([]byte, 1<<17); ; {
		if random.IntN(50) == 0 {
			rawconn.SetBusy(reader, random.IntN(4) == 0)
		}
		n, err := reader.Read(buf[:1+random.IntN(1<<random.IntN(17))])
		got = append(got, buf[:n]...)
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
	}
	if !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes that differ from the %d sent", len(got), len(sent))
	}
}

func TestAKeptByteHidesNoEnd(t *testing.T) {
	for want, end := range map[error]func(net.Conn, *net.TCPConn) error{
		io.EOF:             func(c net.Conn, _ *net.TCPConn) error { return c.Close() },
		syscall.ECONNRESET: func(_ net.Conn, raw *net.TCPConn) error { return raw.Close() }, // as a crash does
	} {
		near, far := connect(t)
		a, b := rawconn.WrapThrifty(near), rawconn.WrapThrifty(far)
		pass(t, a, b, 100)
		pass(t, b, a, 100)
		must(t, end(a, near))
		if _, err := b.Read(make([]byte, 10)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func pass(t *testing.T, from, to net.Conn, size int) {
	b := make([]byte, 4<<10)
	_, err := from.Write(b[:size])
	must(t, err)
	_, err = io.ReadAtLeast(to, b, size)
	must(t, err)
	must(t, to.SetReadDeadline(time.Now().Add(500*time.Microsecond)))
	_, _ = to.Read(b) // it waits for more, as a reader does
	must(t, to.SetReadDeadline(time.Time{}))
}

// Two workers take turns to send a record, and each gets a short reply.
func TestThriftySavesBareAcknowledgements(t *testing.T) {
	bare := func(wrap func(net.Conn) net.Conn) uint32 {
		near, far := connect(t)
		a, b := wrap(near), wrap(far)
		pass(t, a, b, 1400)
		pass(t, b, a, 1400)
		for i := range 200 {
			pass(t, a, b, 300+i)
			pass(t, b, a, 60)
			a, b = b, a
		}
		sent := info(t, near)
		return sent.Segs_out - sent.Data_segs_out
	}
	if plain, thrifty := bare(rawconn.Wrap), bare(rawconn.WrapThrifty); thrifty > max(plain/3, 20) {
		t.Errorf("%d bare acknowledgements, against %d", thrifty, plain)
	}
}

// A reader that is late for a burst leaves its last byte in a buffer that holds all of it.
func TestAKeptByteNeverClosesTheWindow(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 15 {
		near, far := connect(t)
		must(t, far.SetReadBuffer(8<<10<<random.IntN(5)))
		reader, buf := rawconn.WrapThrifty(far), make([]byte, 64<<10)
		for range 20 {
			sizes, total := make([]int, 1+random.IntN(40)), 0
			for i := range sizes {
				sizes[i] = 1 + random.IntN(1<<(6+random.IntN(10)))
				total += sizes[i]
			}
			go func() {
				for _, size := range sizes {
					_, _ = near.Write(make([]byte, size)) // the reader notices a failure
				}
			}()
			must(t, far.SetDeadline(time.Now().Add(3*time.Second)))
			for total > 0 {
				n, err := reader.Read(buf[:1<<(9+random.IntN(8))])
				must(t, err)
				total -= n
			}
		}
	}
}

// A sender may have only ten segments unacknowledged, and nothing here ever replies.
func TestARunOfSmallMessagesIsAcknowledged(t *testing.T) {
	near, far := connect(t)
	a, b := rawconn.WrapThrifty(near), rawconn.WrapThrifty(far)
	for range 30 { // past a new connection's eager acknowledgements
		pass(t, a, b, 1400)
		pass(t, b, a, 60)
	}
	for i := range 12 {
		pass(t, a, b, 20+i)
		if unacked := info(t, near).Unacked; unacked > 6 {
			t.Fatalf("%d segments are unacknowledged", unacked)
		}
	}
}

func info(t *testing.T, c *net.TCPConn) (info *unix.TCPInfo) {
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	must(t, err)
	return info
}
