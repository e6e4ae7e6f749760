package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/internal/base/rawconn"
)

const (
	maxIdleTime  = 45 * time.Second // less than a worker's, so that it never closes one under us
	answerWithin = 15 * time.Second // a worker promises 10
	redialAfter  = 250 * time.Millisecond
)

var errNotSent = errors.New("got no connection")

// A connPool holds a bounded number of HTTP connections to one worker or proxy. Unlike a library's client,
// it writes the headers exactly as Node's fetch does, and never sends a request again by itself.
type connPool struct {
	host, address string
	dial          func(ctx context.Context, network, address string) (net.Conn, error)
	inUse         chan struct{} // holds a token for each

	mu        sync.Mutex
	idle      []*conn // the last is the latest
	dialError error
	dialed    time.Time // when dialError came
}

type conn struct {
	net.Conn
	answers *bufio.Reader
	request []byte
	used    time.Time
}

func newConnPool(to string, config *tls.Config, size int) (*connPool, error) {
	u, err := url.Parse(to)
	if err != nil {
		return nil, err
	}
	dialer := &net.Dialer{Timeout: answerWithin, KeepAlive: -1}
	p := &connPool{
		host: u.Host, address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)),
		dial: dialer.DialContext, inUse: make(chan struct{}, size),
	}
	if u.Scheme == "https" {
		p.dial = (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext
	}
	return p, nil
}

// exchange sends one pipeline request, once a connection is free, and reads its answer.
// It gives up when ctx ends.
func (p *connPool) exchange(ctx context.Context, t *Tenant, headers string, body []byte, answer *fasthttp.Response) error {
	select {
	case p.inUse <- struct{}{}:
		defer func() { <-p.inUse }()
	case <-ctx.Done():
		return errNotSent
	}
	c, err := p.take(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	}

	stop := func() bool { return true }
	if ctx.Done() != nil {
		stop = context.AfterFunc(ctx, func() { c.Close() })
	}
	c.used = time.Now()
	if err = c.SetDeadline(c.used.Add(answerWithin)); err == nil {
		_, err = c.Write(p.format(c, t, headers, body))
	}
	if err == nil {
		err = answer.Read(c.answers)
	}
	if stop() && err == nil && !answer.ConnectionClose() {
		p.keep(c)
		return nil
	}
	c.Close()
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		p.close()                              // the others most likely broke too
		return cmp.Or(context.Cause(ctx), err) // fasthttp reports our own closing as the server's
	}
	return err
}

func (p *connPool) format(c *conn, t *Tenant, headers string, body []byte) []byte {
	c.request = c.request[:0]
	for _, part := range [...]string{
		"POST /db/", t.Name, "/v2/pipeline HTTP/1.1\r\nhost: ", p.host,
		"\r\nconnection: keep-alive\r\ncontent-type: application/json\r\nauthorization: Bearer ", t.token, "\r\n", headers,
		"accept: */*\r\naccept-language: *\r\nsec-fetch-mode: cors\r\nuser-agent: node\r\naccept-encoding: gzip, deflate\r\n",
		"content-length: ", strconv.Itoa(len(body)), "\r\n\r\n",
	} {
		c.request = append(c.request, part...)
	}
	c.request = append(c.request, body...)
	return c.request
}

func (p *connPool) take(ctx context.Context) (*conn, error) {
	if c, err := p.reuse(); c != nil || err != nil {
		return c, err
	}
	socket, err := p.dial(ctx, "tcp", p.address)
	if err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dialError, p.dialed = err, time.Now()
		return nil, err
	}
	socket = rawconn.Wrap(socket)
	return &conn{Conn: socket, answers: bufio.NewReader(socket)}, nil
}

// reuse returns an idle connection, or else the error of a dial that has just failed, or neither.
func (p *connPool) reuse() (*conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 && time.Since(p.idle[0].used) > maxIdleTime {
		p.idle[0].Close()
		p.idle = p.idle[1:]
	}
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = p.idle[:last]
		return c, nil
	}
	if time.Since(p.dialed) < redialAfter {
		return nil, p.dialError
	}
	return nil, nil
}

func (p *connPool) keep(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
}

func (p *connPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		c.Close()
	}
	p.idle = nil
}
