package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"paddock/internal/base/clock"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
)

const (
	voteEvery   = 2 * time.Second
	voteTimeout = 500 * time.Millisecond
	maxVoters   = 4
	// aloneFor is how long a node must be the cluster's only one before its own clock counts twice.
	aloneFor = time.Hour
)

func tellTime(r *peer.Request) error { return r.Reply(wire.Int(nil, fault.Now().UnixMicro())) }

// FollowTime returns a clock that follows the other nodes' until the node is closed. It has had its
// first vote, if any other node answers.
func (n *Node) FollowTime() *clock.Clock {
	c := &n.clock
	n.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_clock_error_seconds",
		Help: "How far this machine's clock is ahead of the time that other machines agree on, to the nearest second.",
	}, func() float64 { return fault.Now().Sub(c.Now()).Round(time.Second).Seconds() }))
	n.vote(c)
	n.tasks.Go(func() {
		for inCompany := time.Now(); ctxtime.Sleep(n.ctx, votePause(c)); n.vote(c) {
			if view := n.View(); !view.Live || len(view.Members) > 1 {
				inCompany = time.Now()
			}
			if time.Since(inCompany) > aloneFor {
				c.Vote(fault.Now(), fault.Now())
			}
		}
	})
	return c
}

func votePause(c *clock.Clock) time.Duration {
	if c.Passed().IsZero() {
		return voteEvery / 10
	}
	return voteEvery
}

func (n *Node) vote(c *clock.Clock) {
	ctx, cancel := context.WithTimeout(n.ctx, voteTimeout)
	defer cancel()
	type answer struct{ told, asked, heard time.Time }
	var mu sync.Mutex
	var answers []answer
	parallel.Do(voters(n.View(), n.config.Name), func(voter string) {
		asked := time.Now()
		reply, err := n.peers.Call(ctx, voter, peer.Time)
		r := wire.NewReader(reply)
		a := answer{time.UnixMicro(r.Int()), asked, time.Now()}
		if err == nil && r.Close() == nil && a.heard.Sub(asked) < voteTimeout { // this process may have been paused
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, a)
		}
	})
	var others []time.Time
	instant, own := time.Now(), fault.Now()
	for _, a := range answers {
		others = append(others, clock.Heard(own, a.told, instant.Sub(a.heard), time.Since(a.asked)))
	}
	c.Vote(own, others...)
}

// voters returns the nodes that self asks for the time, which are the same while they are up. Nodes
// in one failure domain may share a clock, so each domain has one vote, unless there is only one.
func voters(view *View, self string) (names []string) {
	me, _ := view.Member(self)
	oneDomain := !slices.ContainsFunc(view.Members, func(m Member) bool { return m.Domain != me.Domain })
	seed := xxh3.HashString(self)
	candidates := slices.DeleteFunc(slices.Clone(view.Members), func(m Member) bool { return m.Name == self || !m.Up() })
	slices.SortFunc(candidates, func(a, b Member) int {
		return cmp.Compare(xxh3.HashStringSeed(a.Name, seed), xxh3.HashStringSeed(b.Name, seed))
	})
	voted := map[string]bool{me.Domain: true}
	for _, m := range candidates {
		if len(names) < maxVoters && (oneDomain || !voted[m.Domain]) {
			names, voted[m.Domain] = append(names, m.Name), true
		}
	}
	return names
}
