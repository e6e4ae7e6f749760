package rawconn_test

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"

	"paddock/internal/base/rawconn"
)

func TestBehavesAsAnyConnection(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer l.Close()
		near, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		far, err := l.Accept()
		return rawconn.Wrap(near), rawconn.Wrap(far), func() { near.Close(); far.Close() }, err
	})
}
