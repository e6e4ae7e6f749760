package replay_test

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/settings"
)

// takeOver returns the backed-up head under a new lease.
func (b *backedUp) takeOver() replay.Source {
	head, err := storage.Update(b.Context(), b.writer.Storage, "acme", func(lease.Number, lease.Head) (lease.Head, error) { return b.head, nil })
	b.check(err)
	return replay.Source{
		Name: "acme", Head: head, Log: record.After(head.TXID, b.records), Lease: func() lease.Number { return head.Lease },
		Early: func(context.Context) (pages.CheckpointOptions, error) {
			return pages.CheckpointOptions{Retention: replay.Forever}, nil
		},
	}
}

// replayInSteps goes through the log in random steps, and is short of memory for receipts at random records.
func (b *backedUp) replayInSteps(dice *rand.Rand) lease.Head {
	source, last := b.takeOver(), lease.TXID(len(b.records))
	source.Crowded = func(int) bool { return dice.IntN(8) == 0 }
	s, err := replay.Open(b.Context(), b.cache(), source, lease.TXID(dice.Uint64N(uint64(last))))
	b.check(err)
	for s.DB.TXID() < last {
		b.check(s.Advance(b.Context(), min(s.DB.TXID()+1+lease.TXID(dice.Uint64N(uint64(last/2))), last)))
	}
	head := source.Head
	head.Content, err = s.Checkpoint(b.Context(), pages.CheckpointOptions{Retention: replay.Forever})
	b.check(err)
	head.Settings = s.Settings.Encode()
	return head
}

func TestEveryWayThroughALogGivesTheWritersTenantAndItsHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		b, dice := newBackedUp(t), rand.New(rand.NewPCG(seed, 0))
		want := settings.Settings{Usage: api.Usage{Requests: 7}}
		b.head.Settings = want.Encode()
		answers, changes := map[receipt.Key][]byte{}, map[lease.TXID][]byte{}
		for txid := lease.TXID(1); txid <= 60; txid++ {
			if dice.IntN(4) == 0 && txid > 1 {
				b.log(receipt.Receipt{})
			} else {
				b.write(1 + dice.IntN(150<<10))
			}
			r, err := record.Decode(b.records[txid-1], nil)
			if b.check(err); len(r.Change) > 0 {
				changes[txid] = r.Change
			}
			if dice.IntN(2) == 0 {
				key := receipt.Key{Class: receipt.Plain, ID: [16]byte(b.noise(16)), Stamp: 1}
				answers[key] = b.noise(20)
				r.Receipt = receipt.New(key, receipt.Print{}, answers[key], nil)
			}
			if dice.IntN(5) == 0 {
				want.Epoch++
				r.Settings = &settings.Settings{Epoch: want.Epoch}
			}
			b.records[txid-1] = record.Encode(r, nil)
		}
		for way, head := range map[string]lease.Head{"a fold": b.restore(), "steps": b.replayInSteps(dice)} {
			cache := b.cache()
			s, err := replay.Open(t.Context(), cache, replay.Source{Name: "acme", Head: head}, head.TXID)
			if b.check(err); head.TXID != 60 || s.Settings != want {
				t.Errorf("seed %d, %s: txid %d has the settings %+v", seed, way, head.TXID, s.Settings)
			}
			for key, want := range answers {
				r, _, err := s.Book.Find(t.Context(), key, s.Now())
				if answer, _ := r.Answer(receipt.Print{}); err != nil || !bytes.Equal(answer, want) {
					t.Errorf("seed %d, %s: a key has lost its answer (%v)", seed, way, err)
				}
			}
			h, err := replay.HistoryOf(cache, "acme", head)
			b.check(err)
			for _, txid := range slices.Sorted(maps.Keys(changes)) {
				from, _, err := h.Around(t.Context(), txid)
				b.check(err)
				db, err := replay.At(t.Context(), cache, "acme", head, from, txid, h.Log(t.Context()))
				b.check(err)
				if got, err := pagestest.Bytes(t.Context(), db); err != nil || !bytes.Equal(got, b.contents[txid]) {
					t.Errorf("seed %d, %s: txid %d has other content (%v)", seed, way, txid, err)
				}
				db.Close()
			}
			after, upTo, read := lease.TXID(dice.Uint64N(uint64(head.TXID/2))), head.TXID/2+lease.TXID(dice.Uint64N(uint64(head.TXID))), map[lease.TXID][]byte{}
			b.check(h.Log(t.Context())(after, upTo, func(txid lease.TXID, change []byte) error {
				read[txid] = bytes.Clone(change)
				return nil
			}))
			within := maps.Clone(changes)
			if maps.DeleteFunc(within, func(txid lease.TXID, _ []byte) bool { return txid <= after || txid > upTo }); !maps.EqualFunc(read, within, bytes.Equal) {
				t.Errorf("seed %d, %s: after %d and up to %d are %d changes, and not %d", seed, way, after, upTo, len(read), len(within))
			}
		}
	}
}
