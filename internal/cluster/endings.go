package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/statefile"
	"paddock/internal/cluster/token"
)

// Storage may be out of reach, or go back to a copy. So every node also keeps the endings of tokens that it has heard of.
// Unlike a record, those can be taken from anyone, since they hold in every history.

const (
	maxEndings         = 4096 // of sources, and as many of tenants
	maxEndingsInRecord = 128
	tradeWait          = time.Second
	tradeEvery         = 2 * time.Second
)

type endings struct {
	statefile.Saver
	sources, tenants feed[[]token.Ending]
}

// endingsNote is what a node saves, and what nodes tell each other.
type endingsNote struct {
	Cluster uint64         `json:"cluster,omitempty"` // only on the disk
	Sources []token.Ending `json:"sources,omitempty"`
	Tenants []token.Ending `json:"tenants,omitempty"`

	Digest       uint64 `json:"digest,omitempty"` // of the sender's sources, which a reply leaves out if they are the asker's
	WantsTenants bool   `json:"wants_tenants,omitempty"`
}

func (n *Node) keepEndings() {
	e, file := &n.endings, n.cache("endings")
	var saved endingsNote
	if !file.Load(&saved) || saved.Cluster != n.config.Cluster.Number {
		saved = endingsNote{}
	}
	e.sources.publish(&saved.Sources)
	e.tenants.publish(&saved.Tenants)
	e.Save = func() {
		file.Save(endingsNote{Cluster: n.config.Cluster.Number, Sources: n.Endings(), Tenants: *e.tenants.current()})
	}
	n.peers.Handle(peer.Endings, func(r *peer.Request) error {
		var told, reply endingsNote
		if err := decode("the endings of tokens", r.Body, &told); err != nil {
			return err
		}
		if e.take(told) {
			e.Await(r.Context())
		}
		if reply.Digest = e.digest(); reply.Digest != told.Digest {
			reply.Sources = n.Endings()
		}
		if told.WantsTenants {
			reply.Tenants = *e.tenants.current()
		}
		return r.Reply(encode(reply))
	})
}

func (e *endings) digest() uint64 { return xxh3.Hash(encode(e.sources.current())) }

// take says whether the note had any news, and if so begins to save that.
func (e *endings) take(note endingsNote) (news bool) {
	add := func(to *feed[[]token.Ending], more []token.Ending) {
		to.update(func(old *[]token.Ending) *[]token.Ending {
			all := token.Latest(maxEndings, *old, more)
			if slices.Equal(all, *old) {
				return old
			}
			news = true
			return &all
		})
	}
	add(&e.sources, note.Sources)
	if add(&e.tenants, note.Tenants); news {
		e.Ask()
	}
	return news
}

// Endings returns those that this node knows of named tokens, keys and admin tokens.
func (n *Node) Endings() []token.Ending { return *n.endings.sources.current() }

// OnEndings calls notify now, and then after each change of [Node.Endings].
func (n *Node) OnEndings(notify func()) {
	n.endings.sources.subscribe(func(*[]token.Ending) { notify() })
}

// keepers returns the nodes that are told of every ending. One of them is likely to be left when workers and storage are not.
func (n *Node) keepers() []string { return slices.Concat(n.config.Coordinators, n.config.Stores) }

// SpreadEndings tells the keepers that answer of [Node.Endings], and of these tenants'.
func (n *Node) SpreadEndings(ctx context.Context, tenants ...token.Ending) {
	note := endingsNote{Tenants: tenants}
	n.endings.take(note)
	n.tradeEndings(ctx, tradeWait, n.keepers(), note)
	n.endings.Await(ctx)
}

// GatherEndings takes in those of every worker and keeper that answers, and returns the tenants'.
func (n *Node) GatherEndings(ctx context.Context) []token.Ending {
	nodes := n.keepers()
	for _, m := range n.View().Workers() {
		if m.Up() && m.Name != n.config.Name {
			nodes = append(nodes, m.Name)
		}
	}
	n.tradeEndings(ctx, 2*tradeWait, nodes, endingsNote{WantsTenants: true})
	return *n.endings.tenants.current()
}

// tradeEndings leaves this node and each that answers with the sources' endings of both.
func (n *Node) tradeEndings(ctx context.Context, wait time.Duration, nodes []string, first endingsNote) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	agrees := func(node string, note endingsNote) bool {
		var heard endingsNote
		note.Digest = n.endings.digest()
		reply, err := n.peers.Call(ctx, node, peer.Endings, encode(note))
		if err != nil || decode("the endings of tokens", reply, &heard) != nil {
			return true // as far as can be helped
		}
		n.endings.take(heard)
		return heard.Digest == n.endings.digest()
	}
	parallel.Do(nodes, func(node string) {
		if !agrees(node, first) {
			agrees(node, endingsNote{Sources: n.Endings()})
		}
	})
}

// takeEndings reads etcd's. That may be the operator's own, and all that a worker reaches while its term is renewed.
func (s *session) takeEndings(value []byte) error {
	var note endingsNote
	err := decode("the endings of tokens", value, &note)
	s.ended = note.Sources
	s.node.endings.take(endingsNote{Sources: note.Sources})
	return err
}

// shareEndings gives etcd the latest, if it lacks any. The node that has changed the record does so at once. In case
// that can't, so do about two others in each round.
func (s *session) shareEndings(ctx context.Context, wrote bool) error {
	known := s.node.Endings()
	latest := known[max(len(known)-maxEndingsInRecord, 0):]
	if slices.Equal(latest, s.ended) || !wrote && rand.IntN(len(s.node.View().Members)+1) > 1 {
		return nil
	}
	_, err := s.client.Put(ctx, endedKey, string(encode(endingsNote{Sources: latest})))
	return err
}

// followEndings runs until a worker closes. It asks other nodes until it has enrolled, and then while its record may be behind.
// It also repairs a record that has gone back.
func (r *Records) followEndings() {
	n := r.node
	for enrolled, running := false, true; running; running = ctxtime.Sleep(n.ctx, tradeEvery) {
		if !enrolled || r.failing.Load() || n.announcedRecord.Load() > r.Current().Version {
			enrolled = n.Start() != 0
			n.tradeEndings(n.ctx, tradeWait, append(n.keepers(), n.someCompany(revisited)...), endingsNote{})
		}
		if enrolled && !r.failing.Load() && n.repair(new(*r.Current())) {
			ctx, cancel := context.WithTimeout(n.ctx, readTimeout)
			_, _ = r.Update(ctx, func(*Record) error { return nil }) // the next round tries again
			cancel()
		}
	}
}

// repair gives a record what no copy of storage undoes: the endings, and the level. It says whether the record lacked any.
func (n *Node) repair(r *Record) bool {
	known := n.Level().Stamp()
	behind := known.Level > r.Level.Level
	if behind {
		r.Level = known
	}
	return r.end(n.Endings()) || behind
}

// end applies endings to the record's ring, and says whether that has changed it.
func (r *Record) end(endings []token.Ending) bool {
	ring, err := token.ParseRing(r.Keys)
	if err != nil || !ring.End(endings) {
		return false
	}
	r.Keys, _ = json.Marshal(ring) // a plain struct
	return true
}

// noteEndings adds what a change from those keys has ended.
func (r *Record) noteEndings(keys []byte, c *clock.Clock) {
	if bytes.Equal(keys, r.Keys) {
		return
	}
	before, unread := token.ParseRing(keys)
	if after, err := token.ParseRing(r.Keys); unread == nil && err == nil {
		var cutoff uint64
		if _, most := c.Between(); !most.IsZero() {
			cutoff = call.EpochAt(most)
		}
		r.Ended = token.Latest(maxEndingsInRecord, r.Ended, after.EndedSince(before, r.nextEnding(c), cutoff))
	}
}

// nextEnding dates one after all the others, or a clock that is behind would have it dropped at once.
func (r *Record) nextEnding(c *clock.Clock) int64 {
	at := c.Now().UnixMilli()
	if len(r.Ended) > 0 {
		at = max(at, r.Ended[len(r.Ended)-1].At+1)
	}
	return at
}

// NoteCutoff keeps one for the tenants' tokens of every issuer, even one that is yet to be added.
func (r *Record) NoteCutoff(cutoff uint64, c *clock.Clock) {
	r.Ended = token.Latest(maxEndingsInRecord, r.Ended, []token.Ending{{At: r.nextEnding(c), Kind: call.IssuedToken, Epoch: cutoff}})
}

// LastCutoff returns that of the latest removal of an issuer, or 0.
func (r *Record) LastCutoff() uint64 {
	for _, e := range slices.Backward(r.Ended) {
		if e.Kind == call.IssuedToken {
			return e.Epoch
		}
	}
	return 0
}

// CutoffOf returns the one for an issuer that is being added, so that no token comes back that has been ended. It is now,
// unless the record and the other endings are known to have every removal. A backup has none.
func (r *Record) CutoffOf(i api.Issuer, others []token.Ending, now uint64) uint64 {
	if r.FromBackup() || r.Unconfirmed() || len(r.Ended) >= maxEndingsInRecord {
		return now
	}
	return min(token.CutoffOf(i, slices.Concat(r.Ended, others), now), now)
}
