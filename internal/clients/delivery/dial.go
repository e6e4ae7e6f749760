package delivery

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"time"

	"paddock/internal/base/rawconn"
	"paddock/internal/base/timing"
)

// A machine that loses power closes no connection, and may be answering health checks again within
// seconds. Only a packet on the old connection then shows that its request is lost, and not running.
var dialer = net.Dialer{
	Timeout:         15 * time.Second,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 15},
}

// dialSocket returns a connection whose close discards what it hasn't delivered. The kernel would otherwise go on
// sending for minutes, and a BEGIN that arrived after a partition would hold the write turn for nobody.
func dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		_ = socket.(*net.TCPConn).SetLinger(0) // it fails only if the connection has closed
		breakAfter(socket, timing.DeadLink)
	}
	return socket, err
}

func breakAfter(socket net.Conn, limit time.Duration) {
	rawconn.BreakAfter(socket.(*net.TCPConn), limit)
}

// A webConn is a connection that net/http has.
type webConn struct {
	net.Conn
	socket net.Conn
}

func dial(ctx context.Context, _, address string) (net.Conn, error) {
	socket, err := dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	return &webConn{rawconn.Wrap(socket), socket}, nil
}

// A requestSocket is the socket of one HTTP request, once it has one.
type requestSocket struct{ socket net.Conn }

// follow gives the request's connection the limit that suits it. Only SQL that can be sent again gains by an early end.
// An upload may rightly go unread for long, which the kernel counts too.
func (c *requestSocket) follow(ctx context.Context, r *Request) context.Context {
	var limit time.Duration
	if r.Kind.sql() && r.Upload == nil {
		limit = timing.DeadLink
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secure, ok := got.Conn.(*tls.Conn); ok {
			got.Conn = secure.NetConn()
		}
		if conn, ok := got.Conn.(*webConn); ok {
			c.socket = conn.socket
			breakAfter(c.socket, limit)
		}
	}})
}

// bePatient is for an answer that streams, and so can't be asked for again.
func (c *requestSocket) bePatient() {
	if c.socket != nil {
		breakAfter(c.socket, 0)
	}
}
