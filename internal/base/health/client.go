package health

import (
	"time"

	"paddock/internal/base/timing"
)

// A client's table knows workers by their URLs, and only from the outside: by what becomes of requests and
// of health checks.

const (
	// ClientSilence is how long a worker goes unheard before it is left for one that answers. Its standbys take over just then.
	ClientSilence = timing.Silence
	// Lately is how recently a worker must have been heard, for it to count as one that answers.
	Lately = ClientSilence - timing.Heartbeat
	// clientPatience is how long a worker goes unheard before it is left even if none answers.
	clientPatience = timing.Promise * 3 / 2
)

// outside is what only a client notes of a worker.
type outside struct {
	servedAt, sheddingAt time.Duration
	leftAt               time.Duration // by a request, for its silence
	watchedAt            time.Duration // by a request that might leave it
	watchedFor           time.Duration // since it was heard, without the time in which the client stood still
	missedFor            time.Duration // the same, but with none of the time between two looks that were far apart
	crawls               bool          // as another worker says
	crawledAt            time.Duration // when that was learned
	lapsed               bool          // its present silence has been counted
}

// hearing is what a client notes of all workers together.
type hearing struct {
	heardAt time.Duration // from any
	wokeAt  time.Duration // when one was heard after all had been silent
}

// Heard notes that the worker has sent something, even a refusal.
func (t *Table) Heard(node string, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.heardAt >= Lately {
		t.wokeAt = now
	}
	p := t.peer(node)
	p.reach, p.answeredAt, t.heardAt = reachable, now, now
	p.watchedAt, p.watchedFor, p.missedFor, p.lapsed = now, 0, 0, false
}

// Served notes that the worker has brought an answer from a tenant's writer, which makes up for any failed call.
func (t *Table) Served(node string, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.servedAt, p.failedAt = now, longAgo
}

// Lost notes that a request has had no answer from the worker. That begins a recovery.
func (t *Table) Lost(node string, now time.Duration) {
	t.DialFailed(node)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.beginRecovery(now)
}

// Shedding notes that the worker has refused a request for having too many.
func (t *Table) Shedding(node string, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(node).sheddingAt = now
}

// SetCrawls notes whether another worker says that this one is so slow that its tenants are taken from it.
func (t *Table) SetCrawls(node string, crawls bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	if crawls && !p.crawls {
		p.crawledAt = now
	}
	p.crawls = crawls
}

// News says how a node seems, and how long ago each thing was last noted of it.
type News struct {
	Reachable, Ready, Crawls                 bool
	Recovering                               bool // from the loss of any worker
	Heard, Served, Shedding, Failed, Crawled time.Duration
}

// News returns the latest of a node.
func (t *Table) News(node string, now time.Duration) News {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	return News{
		Reachable: p.reach == reachable, Ready: !p.unready && !p.lapses.flapping(now), Crawls: p.crawls, Crawled: now - p.crawledAt,
		Heard: now - p.answeredAt, Served: now - p.servedAt, Shedding: now - p.sheddingAt, Failed: now - p.failedAt, Recovering: now < t.recoveredAt,
	}
}

// Quiet returns how long ago any worker was last heard.
func (t *Table) Quiet(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now - t.heardAt
}

// Leave says whether a request that has waited so long should leave its worker for saying nothing. While
// all are silent it stays: the trouble may be the client's, and new connections would add to a cluster's load.
// Its patience then counts only the time in which it keeps asking, and so no pause of the client.
func (t *Table) Leave(node string, waited, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	if gap := now - p.watchedAt; gap > 0 {
		p.watchedAt, p.watchedFor = now, p.watchedFor+min(gap, ownStall)
		if gap <= ownStall {
			p.missedFor += gap
		}
	}
	// After a stall that they all shared, one worker has to answer first. The others get a moment to follow.
	silence, limit := p.watchedFor, clientPatience
	if now-t.heardAt < Lately && now-t.wokeAt >= timing.Heartbeat {
		silence, limit = now-p.answeredAt, ClientSilence
		if !p.lapsed && p.missedFor >= lapse && now-t.heardAt < lapse/2 {
			p.lapsed = true
			p.lapses.note(now)
		}
		// A worker that flaps is heard in between, but a connection that has backed off may miss each of those moments.
		if p.lapses.flapping(now) {
			limit = lapse
		}
	}
	if silence < limit {
		return false
	}
	if waited >= limit {
		p.leftAt = now
	}
	return now-p.leftAt < waited // the requests behind the first needn't each find that out
}
