package peer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// A greeting with no start is an inquiry. It replaces no process. The node answers with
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
	Unheard // no node that answered knows of the name
)

func (t *Transport) answerInquiry(ch channel) {
	defer ch.tls.Close()
	var h Holder
	if t.holder != nil {
		h = t.holder(ch.remote.name)
	}
	_, _ = ch.tls.Write(wire.Int(wire.Bytes(nil, h.Addr), h.Started)) // the sender asks others too
}

// namesakeWait is how long nodes that are silent can delay a search.
const namesakeWait = time.Second

// An inquirer greets with no start.
type inquirer struct {
	*Transport
	own uint64 // the start of this process, if it listens already
}

var errSelf = errors.New("this process has that address")

func newInquirer(c Config) inquirer {
	return inquirer{Transport: &Transport{name: c.Identity.name, cluster: c.Cluster, level: cmp.Or(c.Level, level.NewTracker(level.Own.Range)), tls: c.Identity.TLS()}}
}

// Namesake looks for another process under c's name. It goes by the first of the nodes at those addresses that knows of one.
func Namesake(ctx context.Context, c Config, addrs []string) (Holder, Presence) {
	return newInquirer(c).search(ctx, addrs)
}

func (q inquirer) search(ctx context.Context, addrs []string) (Holder, Presence) {
	ctx, cancel := context.WithTimeout(ctx, namesakeWait)
	defer cancel()
	told := make(chan Holder, len(addrs))
	for _, addr := range addrs {
		go func() {
			_, h, _ := q.inquire(ctx, addr) // the others may answer
			told <- h
		}()
	}
	for range addrs {
		if h := <-told; h.Addr != "" {
			return h, q.visit(ctx, h)
		}
	}
	return Holder{}, Unheard
}

func (q inquirer) visit(ctx context.Context, h Holder) Presence {
	switch name, _, err := q.inquire(ctx, h.Addr); {
	case name == q.name:
		return Present
	case name != "" || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errSelf):
		return Absent
	}
	return Silent
}

// CheckFits returns nil if nothing listens at an address, or a node that can work with this release.
// Its error is [ErrOtherEdition] for a node that can't, and any other leaves that open.
func CheckFits(ctx context.Context, c Config, addr string) error {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	} else if err != nil {
		return err
	}
	defer raw.Close()
	q := newInquirer(c)
	ch, err := q.handshake(ctx, raw, addr, mainLane)
	if err == nil && max(ch.remote.level.Level, ch.remote.levels.Oldest) < q.level.Oldest { // it knows no level, so it acts at its oldest
		return ErrOtherEdition
	}
	return err
}

// inquire returns the name of the node at an address, and its answer.
func (q inquirer) inquire(ctx context.Context, addr string) (name string, none Holder, _ error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return "", none, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	ch, err := q.handshake(ctx, raw, addr, mainLane)
	if err != nil {
		return "", none, err
	}
	if ch.remote.start == q.own {
		return "", none, errSelf
	}
	b, _ := io.ReadAll(io.LimitReader(ch.tls, 1024)) // one that is cut short doesn't parse
	r := wire.NewReader(b)
	if h := (Holder{r.Text(), r.Int()}); r.Err() == nil {
		return ch.remote.name, h, nil
	}
	return ch.remote.name, none, r.Err()
}
