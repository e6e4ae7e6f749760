package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"

	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// A greeting with no start is an inquiry, from level 3. It replaces no process. The node answers with
// the address that it has for the sender's name, and hangs up.

func (t *Transport) answerInquiry(ch channel) {
	defer ch.tls.Close()
	addr, _ := t.resolve(ch.remote.name)
	_, _ = ch.tls.Write(wire.Bytes(nil, addr)) // the sender asks others too
}

// Namesake returns the address at which another process runs under c's name, or "".
// It goes by the first of the nodes at those addresses that answers.
func Namesake(ctx context.Context, c Config, addrs []string) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &Transport{name: c.Identity.name, cluster: c.Cluster, level: cmp.Or(c.Level, level.NewTracker(level.Own.Range)), tls: c.Identity.TLS()}
	told := make(chan string, len(addrs))
	for _, addr := range addrs {
		go func() { told <- t.inquire(ctx, addr).addr }()
	}
	for range addrs {
		if addr := <-told; addr != "" {
			if t.inquire(ctx, addr).name == t.name {
				return addr
			}
			break
		}
	}
	return ""
}

type inquiryAnswer struct{ name, addr string }

// inquire returns the zero value if there is no answer.
func (t *Transport) inquire(ctx context.Context, addr string) (none inquiryAnswer) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return none
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	ch, err := t.handshake(ctx, raw, tls.Client, mainLane)
	if err != nil {
		return none
	}
	b, _ := io.ReadAll(io.LimitReader(ch.tls, 1024)) // one that is cut short doesn't parse
	r := wire.NewReader(b)
	if answer := (inquiryAnswer{ch.remote.name, r.Text()}); r.Err() == nil {
		return answer
	}
	return none
}
