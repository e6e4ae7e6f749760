package keys

import (
	"context"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/wire"
)

// This file passes keys between workers, over their mutual TLS. A writer gives its key to its standbys, and any other worker
// asks an open tenant's members. So failovers and moves call no key service, and go on while that is down.

const (
	shareFormat = 1
	askWait     = 500 * time.Millisecond
	giveWait    = time.Minute // a standby that is silent for so long has been replaced
	giftsAtOnce = 1000
)

// A message has the keys that its sender gives, and the ids of those that it wants. The answer has the same form.
func (r *Ring) message(giving, wanted []crypt.KeyID) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	giving = slices.DeleteFunc(slices.Clone(giving), func(id crypt.KeyID) bool { return r.held[id] == nil })
	b := wire.Len([]byte{shareFormat}, len(giving))
	for _, id := range giving {
		h := r.held[id]
		b = wire.Uint(h.record.Head().Append(wire.Bytes(wire.Bytes(b, h.key.Secret()), h.record.Name)), h.changes)
	}
	b = wire.Len(b, len(wanted))
	for _, id := range wanted {
		b = append(b, id[:]...)
	}
	return b
}

// take keeps the keys in a message, and returns the ids that it asks for.
func (r *Ring) take(message []byte) (wanted []crypt.KeyID, _ error) {
	in := wire.NewReader(message)
	in.Version("a message with keys", shareFormat)
	for range in.Len() {
		key, keyErr := crypt.KeyOf(in.Bytes())
		record, recordErr := Parse(in.Text(), lease.ReadHead(in))
		changes := in.Uint()
		if in.Err() != nil || keyErr != nil || recordErr != nil || key.ID() != record.ID() {
			return nil, wire.ErrMalformed
		}
		r.keep(key, record, changes)
	}
	for range in.Len() {
		var id crypt.KeyID
		copy(id[:], in.Take(len(id)))
		wanted = append(wanted, id)
	}
	return wanted, in.Close()
}

// Answer takes another worker's message.
func (r *Ring) Answer(message []byte) ([]byte, error) {
	wanted, err := r.take(message)
	return r.message(wanted, nil), err
}

// askHolders returns once the ring has the key, or none of them has given it.
func (r *Ring) askHolders(ctx context.Context, id crypt.KeyID, holders []lease.Member) {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	_ = parallel.Each(parallel.All, holders, func(m lease.Member) error { // the key service is next
		if m.Node == r.cfg.Node {
			return nil
		}
		answer, err := r.cfg.Call(ctx, m.Node, r.message(nil, []crypt.KeyID{id}))
		if err == nil {
			_, err = r.take(answer)
		}
		if r.Held(id) != nil {
			cancel()
		}
		return err
	})
}

// gifts has the keys that wait to go to each worker. A worker has an entry while a goroutine is sending to it.
type gifts struct {
	mu      sync.Mutex
	waiting map[string][]crypt.KeyID
}

// Give sends a key to the other members of its tenant's lease, in the background.
func (r *Ring) Give(key *crypt.Key, members []lease.Member) {
	g := &r.gifts
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting == nil {
		g.waiting = map[string][]crypt.KeyID{}
	}
	for _, m := range members {
		if m.Node == r.cfg.Node {
			continue
		}
		waiting, sending := g.waiting[m.Node]
		if g.waiting[m.Node] = append(waiting, key.ID()); !sending {
			go r.send(m.Node)
		}
	}
}

func (g *gifts) next(node string) []crypt.KeyID {
	g.mu.Lock()
	defer g.mu.Unlock()
	all := g.waiting[node]
	n := min(len(all), giftsAtOnce)
	if g.waiting[node] = all[n:]; n == 0 {
		delete(g.waiting, node)
	}
	return all[:n]
}

func (r *Ring) send(node string) {
	for ids := r.gifts.next(node); len(ids) > 0; ids = r.gifts.next(node) {
		ctx, cancel := context.WithTimeout(context.Background(), giveWait)
		for range (backoff.Policy{First: 20 * time.Millisecond, Last: time.Second}).Tries(ctx) {
			if _, err := r.cfg.Call(ctx, node, r.message(ids, nil)); err == nil {
				break
			}
		}
		cancel()
	}
}
