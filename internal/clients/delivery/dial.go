package delivery

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"time"

	"paddock/internal/base/rawconn"
	"paddock/internal/base/timing"
)

// A machine that loses power closes no connection, and may be answering health checks again within
// seconds. Only a packet on the old connection then shows that its request is lost, and not running.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 15}

const dialTimeout = 15 * time.Second

// dialSocket returns a connection whose close discards what it hasn't delivered. The kernel would otherwise go on
// sending for minutes, and a BEGIN that arrived after a partition would hold the write turn for nobody.
func (c Config) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dial := c.Dial
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	socket, err := dial(ctx, "tcp", address)
	if err != nil && !isDialError(err) {
		err = &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if tcp, is := socket.(*net.TCPConn); is && err == nil {
		// These fail only if the connection has closed.
		_ = tcp.SetKeepAliveConfig(keepAlive)
		_ = tcp.SetLinger(0)
		breakAfter(socket, timing.DeadLink)
	}
	return socket, err
}

// isDialError says whether err shows that there was no connection, so that nothing was sent.
func isDialError(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

func breakAfter(socket net.Conn, limit time.Duration) {
	if tcp, is := socket.(*net.TCPConn); is {
		rawconn.BreakAfter(tcp, limit)
	}
}

// A webConn is a connection that net/http has.
type webConn struct {
	net.Conn
	socket net.Conn
}

func (c Config) dial(ctx context.Context, _, address string) (net.Conn, error) {
	socket, err := c.dialSocket(ctx, address)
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
