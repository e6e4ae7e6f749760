package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"paddock/internal/base/rawconn"
	"paddock/internal/base/wire"
)

const protocolVersion = 2

// A hello is the first thing that each end sends inside TLS.
type hello struct {
	lane    lane
	start   uint64 // random for each start of a process
	cluster uint64 // see [Config]
	name    string
}

var errOtherCluster = errors.New("the two workers' directories belong to different storage, one has not reached its own yet, or their releases can't work together")

// An OtherClusterError says that a peer runs, and has another [Config.Cluster].
type OtherClusterError struct{ Ours, Theirs uint64 }

func (OtherClusterError) Error() string { return errOtherCluster.Error() }

func (h hello) encode() []byte {
	b := wire.Bytes(wire.Fixed(wire.Fixed([]byte{0, protocolVersion, byte(h.lane)}, h.start), h.cluster), h.name)
	b[0] = byte(len(b) - 1)
	return b
}

func readHello(from io.Reader) (h hello, err error) {
	var size [1]byte
	if _, err := io.ReadFull(from, size[:]); err != nil {
		return h, err
	}
	b := make([]byte, size[0])
	if _, err := io.ReadFull(from, b); err != nil {
		return h, err
	}
	r := wire.NewReader(b)
	r.Version("the peer protocol", protocolVersion)
	h = hello{lane(r.Byte()), r.Fixed(), r.Fixed(), r.Text()}
	if h.lane >= laneCount {
		r.Fail(wire.ErrMalformed)
	}
	return h, r.Close()
}

// A channel is an authenticated connection to a peer.
type channel struct {
	socket        *socket
	tls           *tls.Conn
	local, remote hello
	began         time.Time // the peer has proved that it was alive after this
}

// handshake runs TLS in the given role and exchanges hellos. It closes raw if that fails.
func (t *Transport) handshake(ctx context.Context, raw net.Conn, role func(net.Conn, *tls.Config) *tls.Conn, l lane) (ch channel, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { raw.Close() })

	ch.socket, ch.began = &socket{Conn: rawconn.WrapThrifty(raw), raw: raw}, time.Now()
	ch.tls = role(ch.socket, t.tls)
	ch.local = hello{l, t.start, t.cluster.Load(), t.name}
	if _, err = ch.tls.Write(ch.local.encode()); err == nil {
		ch.remote, err = readHello(ch.tls)
	}
	if err == nil {
		err = checkName(ch.tls.ConnectionState().PeerCertificates[0], ch.remote.name)
	}
	if err == nil && ch.local.cluster != ch.remote.cluster && min(ch.local.cluster, ch.remote.cluster) != 0 {
		err = OtherClusterError{ch.local.cluster, ch.remote.cluster}
	}
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return ch, fmt.Errorf("handshake with %s: %w", raw.RemoteAddr(), err)
	}
	return ch, nil
}

// Peek returns the start of the process that listens at addr under the node's name, or 0 if none answers. It sends no
// hello and admits nobody, so neither end takes the other for a namesake's replacement.
func (t *Transport) Peek(ctx context.Context, node, addr string) (start uint64) {
	raw, err := t.dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return 0
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	secure := tls.Client(raw, t.tls)
	remote, err := readHello(secure)
	if err != nil || remote.name != node || checkName(secure.ConnectionState().PeerCertificates[0], node) != nil {
		return 0
	}
	return remote.start
}

// write sends b with one system call for each corkSize bytes, where TLS alone would make one for
// each record of 16 KiB.
func (ch channel) write(b []byte) error {
	const recordSize, corkSize = 16 << 10, 256 << 10
	for len(b) > recordSize {
		n := min(len(b), corkSize)
		ch.socket.cork()
		_, err := ch.tls.Write(b[:n])
		if err == nil {
			err = ch.socket.uncork()
		}
		if err != nil {
			return err
		}
		b = b[n:]
	}
	_, err := ch.tls.Write(b)
	return err
}

// A socket can hold back what is written to it.
type socket struct {
	net.Conn
	raw  net.Conn
	mu   sync.Mutex // TLS also writes from the reading goroutine, for alerts
	held *[]byte
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(b)
	}
	*s.held = append(*s.held, b...)
	return len(b), nil
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = newBuffer()
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return nil
	}
	_, err := s.Conn.Write(*s.held)
	freeBuffer(s.held)
	s.held = nil
	return err
}
