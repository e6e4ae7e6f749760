// A bare proxy with no retries, limits or TLS: on gnet, or on a blocking epoll loop.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"github.com/panjf2000/gnet/v2"
	"golang.org/x/sys/unix"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

type conn struct {
	fd      int
	g       gnet.Conn
	in, out []byte
	dirty   bool
	url     string
	slots   []call
	free    []int
}
type call struct {
	from   *conn
	tenant string
}

var (
	workers = map[string]*conn{}
	first   *conn
	routes  = map[string]*conn{}
	dirty   []*conn
	key     = []byte(rand.Text())
	n       uint64
	urls    []string
	add     func(net.Conn, *conn)
)

func get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
func between(b []byte, f, t string) []byte {
	_, b, _ = bytes.Cut(b, []byte(f))
	b, _, _ = bytes.Cut(b, []byte(t))
	return b
}
func touch(c *conn) {
	if !c.dirty {
		c.dirty = true
		dirty = append(dirty, c)
	}
}
func str(b, v []byte) []byte { return append(binary.AppendUvarint(b, uint64(len(v))), v...) }
func feed(c *conn, b []byte) {
	if len(c.in) > 0 {
		b = append(c.in, b...)
	}
	for u := 1; u > 0; b = b[u:] {
		if c.url != "" {
			u = fromWorker(c, b)
		} else {
			u = fromHTTP(c, b)
		}
	}
	c.in = append(c.in[:0], b...)
}
func fromHTTP(c *conn, b []byte) int {
	end := bytes.Index(b, []byte("\r\n\r\n")) + 4
	if end < 4 {
		return 0
	}
	h := b[:end]
	if h[0] != 'P' {
		c.out = append(c.out, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"...)
		touch(c)
		return end
	}
	l, _ := strconv.Atoi(string(between(h, "ontent-length: ", "\r")))
	if len(b) < end+l {
		return 0
	}
	tenant, token := between(h, "/db/", "/"), between(h, "Bearer ", "\r")
	if first == nil {
		for _, u := range urls {
			s := get(net.Dial("tcp", u[7:]))
			fmt.Fprintf(s, "GET /v1/mux HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: paddock-mux/1\r\nAuthorization: Bearer %s\r\n\r\n", token)
			get(http.ReadResponse(bufio.NewReader(s), nil))
			first = &conn{url: u}
			workers[u] = first
			add(s, first)
		}
	}
	w := routes[string(tenant)]
	if w == nil {
		w = first
	}
	if len(w.free) == 0 {
		w.free = append(w.free, len(w.slots))
		w.slots = append(w.slots, call{})
	}
	slot, at := w.free[len(w.free)-1], len(w.out)
	w.free = w.free[:len(w.free)-1]
	w.slots[slot] = call{c, string(tenant)}
	n++
	key = strconv.AppendUint(key[:26], n, 36)
	var st [20]byte
	w.out = append(str(str(str(str(append(w.out, 1, 0, 0, byte(slot), byte(slot>>8)), tenant), token), key), strconv.AppendInt(st[:0], time.Now().UnixMilli(), 10)), b[end:end+l]...)
	binary.LittleEndian.PutUint16(w.out[at+1:], uint16(len(w.out)-at-5))
	touch(w)
	return end + l
}
func fromWorker(w *conn, b []byte) int {
	if len(b) < 5 || len(b) < 5+int(binary.LittleEndian.Uint16(b[1:])) {
		return 0
	}
	n, slot := 5+int(binary.LittleEndian.Uint16(b[1:])), int(binary.LittleEndian.Uint16(b[3:]))
	k := w.slots[slot]
	c := k.from
	r := b[5:n]
	if b[0] == 3 {
		parts[c] = append(parts[c], r...)
		return n
	}
	if b[0] != 4 {
		return n
	}
	if len(parts) > 0 && parts[c] != nil {
		r = append(parts[c], r...)
		delete(parts, c)
	}
	w.free = append(w.free, slot)
	u := func() uint64 { v, n := binary.Uvarint(r); r = r[n:]; return v }
	s := func() []byte { n := u(); v := r[:n]; r = r[n:]; return v }
	status := u() / 2
	u()
	u()
	u()
	name, url := s(), s()
	if string(url) != w.url && len(url) > 0 {
		routes[k.tenant] = workers[string(url)]
	}
	o := strconv.AppendUint(append(c.out, "HTTP/1.1 "...), status, 10)
	o = strconv.AppendInt(append(append(append(o, " OK\r\nContent-Type: application/json\r\nPaddock-Writer: "...), name...), "\r\nContent-Length: "...), int64(len(r)), 10)
	c.out = append(append(o, "\r\n\r\n"...), r...)
	touch(c)
	return n
}

var parts = map[*conn][]byte{}

type h struct {
	gnet.BuiltinEventEngine
	due  bool
	loop gnet.EventLoop
}

func (x *h) OnOpen(g gnet.Conn) ([]byte, gnet.Action) {
	x.loop = g.EventLoop()
	c, _ := g.Context().(*conn)
	if c == nil {
		c = new(conn)
		g.SetContext(c)
	}
	c.g = g
	o := c.out
	c.out = nil
	return o, 0
}
func (x *h) Run(context.Context) error {
	x.due = false
	for _, c := range dirty {
		c.dirty = false
		if c.g != nil {
			c.g.Write(c.out)
			c.out = c.out[:0]
		}
	}
	dirty = dirty[:0]
	return nil
}
func (x *h) OnTraffic(g gnet.Conn) gnet.Action {
	b, _ := g.Next(-1)
	feed(g.Context().(*conn), b)
	if direct {
		x.Run(nil)
	} else if !x.due {
		x.due = true
		x.loop.Execute(context.Background(), x)
	}
	return 0
}

var direct = os.Getenv("MODE") == "gnetdirect"

func main() {
	var listen string
	a := strings.Fields(strings.ReplaceAll(strings.Join(os.Args, " "), "=", " "))
	for i, s := range a {
		if s == "--url" {
			urls = strings.Split(a[i+1], ",")
		}
		if s == "--listen" {
			listen = a[i+1]
		}
	}
	if os.Getenv("MODE") != "" {
		x := new(h)
		add = func(s net.Conn, c *conn) { get(x.loop.Enroll(gnet.NewContext(context.Background(), c), s)) }
		panic(gnet.Run(x, "tcp://"+listen, gnet.WithReuseAddr(true), gnet.WithTCPNoDelay(gnet.TCPNoDelay)))
	}
	ep := get(unix.EpollCreate1(0))
	conns := map[int32]*conn{}
	reg := func(fd int, c *conn) {
		c.fd = fd
		unix.SetsockoptInt(fd, 6, unix.TCP_NODELAY, 1)
		unix.EpollCtl(ep, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
		conns[int32(fd)] = c
	}
	add = func(s net.Conn, c *conn) {
		f := get(s.(*net.TCPConn).File())
		reg(get(unix.Dup(int(f.Fd()))), c)
		s.Close()
		f.Close()
	}
	l := get(net.Listen("tcp", listen))
	ln := get(unix.Dup(int(get(l.(*net.TCPListener).File()).Fd())))
	reg(ln, new(conn))
	ev, buf := make([]unix.EpollEvent, 128), make([]byte, 256<<10)
	for {
		n, _, e := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(ep), uintptr(unsafe.Pointer(&ev[0])), 128, ^uintptr(0), 0, 0)
		if e != 0 {
			runtime.Gosched()
			continue
		}
		for _, x := range ev[:n] {
			c := conns[x.Fd]
			if c.fd == ln {
				fd, _, _ := unix.Accept(ln)
				reg(fd, new(conn))
				continue
			}
			got, _, e := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)), unix.MSG_DONTWAIT, 0, 0)
			if got == 0 || e != 0 {
				unix.Close(c.fd)
				c.fd = -1
				continue
			}
			feed(c, buf[:got])
		}
		for _, c := range dirty {
			unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.fd), uintptr(unsafe.Pointer(&c.out[0])), uintptr(len(c.out)), unix.MSG_NOSIGNAL, 0, 0)
			c.out, c.dirty = c.out[:0], false
		}
		dirty = dirty[:0]
	}
}
