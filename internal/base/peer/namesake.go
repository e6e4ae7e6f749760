package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"

	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// A greeting with no start is an inquiry, from level 3. It replaces no process. The node answers with
// what it knows of the sender's name, and hangs up.

// A Holder is the process that has a name, as far as some node knows.
type Holder struct {
	Addr    string
	Started int64 // as it has announced, or 0
}

// A Presence is what was found at a holder's address.
type Presence int

// The presences.
const (
	Absent Presence = iota // nothing listens there, or a node of another name
	Silent
	Present
)

func (t *Transport) answerInquiry(ch channel) {
	defer ch.tls.Close()
	var h Holder
	if t.holder != nil {
		h = t.holder(ch.remote.name)
	}
	_, _ = ch.tls.Write(wire.Int(wire.Bytes(nil, h.Addr), h.Started)) // the sender asks others too
}

// Namesake looks for another process under c's name. It goes by the first of the nodes at those addresses that knows of one.
func Namesake(ctx context.Context, c Config, addrs []string) (Holder, Presence) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &Transport{name: c.Identity.name, cluster: c.Cluster, level: cmp.Or(c.Level, level.NewTracker(level.Own.Range)), tls: c.Identity.TLS()}
	told := make(chan Holder, len(addrs))
	for _, addr := range addrs {
		go func() {
			_, h, _ := t.inquire(ctx, addr) // the others may answer
			told <- h
		}()
	}
	for range addrs {
		h := <-told
		if h.Addr == "" {
			continue
		}
		switch name, _, err := t.inquire(ctx, h.Addr); {
		case name == t.name:
			return h, Present
		case name != "" || errors.Is(err, syscall.ECONNREFUSED):
			return h, Absent
		}
		return h, Silent
	}
	return Holder{}, Absent
}

// inquire returns the name of the node at an address, and its answer.
func (t *Transport) inquire(ctx context.Context, addr string) (name string, none Holder, _ error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return "", none, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	ch, err := t.handshake(ctx, raw, tls.Client, mainLane)
	if err != nil {
		return "", none, err
	}
	b, _ := io.ReadAll(io.LimitReader(ch.tls, 1024)) // one that is cut short doesn't parse
	r := wire.NewReader(b)
	if h := (Holder{r.Text(), r.Int()}); r.Err() == nil {
		return ch.remote.name, h, nil
	}
	return ch.remote.name, none, r.Err()
}
