package oldcopy

import (
	"context"
	"math/rand/v2"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/statefile"
	"paddock/internal/storage/oldcopy/watermark"
)

const (
	spreadEvery = time.Second
	relayEvery  = spreadEvery / 4 // so that each level of the tree adds half a second at most
)

// answer replies to another worker with this one's summary, and takes that one's news.
func (g *Guard) answer(r *peer.Request) error {
	if told, counts := g.decode(r.Body); counts {
		g.hear(told, min(told.Clock, g.cfg.Peers.Now())) // the call may have waited, and that must make no mark younger
		if len(told.Frontier) > 0 {
			g.keepMirror(r.From, told.Frontier)
		}
	}
	return r.Reply(statefile.Encode(g.report(g.summary(), 0)))
}

// exchange trades news with another worker. It returns that one's reply, or the zero report if there is none that counts.
func (g *Guard) exchange(ctx context.Context, worker string) watermark.Report {
	asked := g.cfg.Peers.Now()
	ahead, known := g.clocks.Load(worker)
	if !known {
		ahead = -asked // as if it had only just started
	}
	body, err := g.cfg.Peers.Call(ctx, worker, peer.Mark, statefile.Encode(g.report(watermark.Summary{}, ahead.(time.Duration))))
	if err != nil {
		return watermark.Report{}
	}
	reply, counts := g.decode(body)
	if !counts {
		return watermark.Report{}
	}
	g.clocks.Store(worker, reply.Clock-g.cfg.Peers.Now())
	g.hear(reply, asked)
	return reply
}

func (g *Guard) decode(body []byte) (r watermark.Report, counts bool) {
	err := statefile.Decode("a worker's mark", body, &r)
	return r, err == nil && r.Counts(g.cfg.Cluster.GivenUp())
}

// report adds the news to a summary, dated by a clock that is so far ahead of this worker's.
func (g *Guard) report(s watermark.Summary, ahead time.Duration) watermark.Report {
	now := g.cfg.Peers.Now()
	r := watermark.Report{Summary: s, Clock: now + ahead}
	r.Gossip = g.marks.Gossip(now)
	if wrong := g.wrong.Load(); wrong != nil {
		r.Missing = wrong.Missing
	}
	if !g.passed.Load() { // last, so that it covers no mark of this start
		r.Era = g.era
	}
	return r
}

// hear leaves it to this worker's next call or round to look for a mark that the other one has missed.
func (g *Guard) hear(told watermark.Report, asOf time.Duration) {
	g.marks.Hear(told.Gossip, asOf)
	if told.Missing.Name != "" {
		g.marks.DoubtIfRoom(told.Missing)
	}
}

// exchangeAll returns the zero report for each worker that doesn't answer in time.
func (g *Guard) exchangeAll(ctx context.Context, workers []string, wait time.Duration) []watermark.Report {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return parallel.Map(workers, func(worker string) watermark.Report { return g.exchange(ctx, worker) })
}

// drawNeighbours returns up to so many, at random.
func (g *Guard) drawNeighbours(most int) (names []string) {
	all := g.cfg.Cluster.Topology().Neighbours
	for _, i := range rand.Perm(len(all))[:min(len(all), most)] {
		names = append(names, all[i])
	}
	return names
}

// askNeighbours returns the versions of enrolments that are known, with those of up to so many neighbours, and their replies.
func (g *Guard) askNeighbours(ctx context.Context, most int) (map[string]lease.Version, []watermark.Report) {
	others := g.drawNeighbours(most)
	replies := g.exchangeAll(ctx, others, briefWait)
	all := g.enrolments.all()
	for i, worker := range others {
		if replies[i].Compare(all[worker]) > 0 {
			all[worker] = replies[i].Version
		}
	}
	return all, replies
}

// spread trades news along the tree of all workers. While a parent is silent, the news spreads by the rounds of the watch.
func (g *Guard) spread() {
	for pause := spreadEvery; ctxtime.Sleep(g.ctx, pause); {
		g.tellParent(g.ctx)
		if pause = spreadEvery; g.cfg.Cluster.Topology().Relays {
			pause = relayEvery
		}
	}
}

func (g *Guard) tellParent(ctx context.Context) {
	if parent := g.cfg.Cluster.Topology().Parent; parent != "" {
		g.exchangeAll(ctx, []string{parent}, briefWait)
	}
}
