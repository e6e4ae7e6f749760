package proxy

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/httpconn"
	"paddock/internal/clients/delivery"
)

// A proxy that is stopping may serve for seconds more. It makes brief the calls that would not end by themselves,
// so that they neither hold it up nor go without their news.

// lastFeed is how long a change feed lasts then.
const lastFeed = 200 * time.Millisecond

// briefPull, at the end of a replica's pull, overrides its wait for a commit with 100 ms. It is field 4 in protobuf.
var briefPull = []byte{4 << 3, 100}

// endFeed returns the feed, which is cut short once the proxy stops.
func (p *Proxy) endFeed(feed io.ReadCloser) io.ReadCloser {
	end := sync.OnceValue(feed.Close)
	spare := context.AfterFunc(p.running, func() { time.Sleep(lastFeed); _ = end() })
	return httpconn.ReadCloser(feed, closer(func() error { spare(); return end() }))
}

// pull is Send for a replica's pull, which may wait for minutes before its answer begins.
func (p *Proxy) pull(ctx context.Context, r *delivery.Request) (delivery.Reply, error) {
	brief := *r
	waiting, cancel := context.WithCancel(ctx)
	spare := context.AfterFunc(p.running, cancel)
	reply, err := p.sender.Send(waiting, r)
	answer := reply.Open()
	end := closer(func() error { defer cancel(); return answer.Close() })
	switch {
	case !spare():
		_ = end()
		brief.Body = slices.Concat(brief.Body, briefPull)
		return p.sender.Send(ctx, &brief)
	case reply.Stream == nil:
		_ = end()
	default:
		reply.Stream = httpconn.ReadCloser(answer, end)
	}
	return reply, err
}

type closer func() error

func (c closer) Close() error { return c() }
