package tenant

import (
	"context"
	"fmt"
	"math"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/squeeze"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/settings"
)

// A Tail yields the log records that follow a checkpoint, in order. The caller may keep their bytes.
type Tail func(ctx context.Context, visit func(lease.TXID, []byte) error) error

func (tail Tail) changes(ctx context.Context) pages.Log {
	return func(after, upTo lease.TXID, visit func(lease.TXID, []byte) error) error {
		return tail(ctx, func(txid lease.TXID, raw []byte) error {
			r, err := readRecord(raw)
			if err != nil || txid <= after || txid > upTo {
				return err
			}
			return visit(txid, r.change)
		})
	}
}

// Fold makes a checkpoint of a head and the records after it, with their receipts, settings and history, as the tenant's
// writer would have. It stores files under the number that claim returns, and calls that only once it has some.
func Fold(ctx context.Context, cache *pages.Cache, name string, head lease.Head, tail Tail, claim func() (lease.Number, error)) (lease.Content, error) {
	uploaded, err := tail.changes(ctx).LastUploaded(head.TXID, math.MaxUint64)
	if err != nil {
		return head.Content, err
	}
	var batch []record
	var bytes int
	flush := func() (err error) {
		if len(batch) > 0 {
			head.Content, err = fold(ctx, cache, name, head, batch, claim)
		}
		batch, bytes = nil, 0
		return err
	}
	err = tail(ctx, func(txid lease.TXID, raw []byte) error {
		if next := head.TXID + lease.TXID(len(batch)) + 1; txid != next {
			return fmt.Errorf("%w: record %d of %s comes in place of %d", pages.ErrCorrupt, txid, name, next)
		}
		r, err := readRecord(raw)
		batch, bytes = append(batch, r), bytes+squeeze.Len(raw)
		// Only a change has a date. A checkpoint at any other record would get today's, ahead of the commits after it.
		if err != nil || bytes < checkpointBytes || txid < uploaded || len(r.change) == 0 {
			return err
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	return head.Content, err
}

func fold(ctx context.Context, cache *pages.Cache, name string, head lease.Head, batch []record, claim func() (lease.Number, error)) (none lease.Content, _ error) {
	settings, err := settings.Read(head.Settings)
	if err != nil {
		return none, err
	}
	var n lease.Number
	checkpoint := func(ctx context.Context, db *pages.DB, sections map[string][]byte) (_ lease.Content, err error) {
		if n, err = claim(); err != nil {
			return none, err
		}
		return db.Checkpoint(ctx, pages.CheckpointOptions{
			Retention: history.AnyAge, Sections: func(lease.TXID) (map[string][]byte, error) { return sections, nil },
		})
	}
	last := head.TXID + lease.TXID(len(batch))
	db, err := cache.Open(ctx, pages.Source{
		Name: name, Head: head, Last: last, Lease: func() lease.Number { return n },
		Log: func(after, upTo lease.TXID, visit func(lease.TXID, []byte) error) (err error) {
			for txid := after + 1; txid <= min(upTo, last) && err == nil; txid++ {
				err = visit(txid, batch[txid-head.TXID-1].change)
			}
			return err
		},
		Store: func(ctx context.Context, db *pages.DB) error {
			_, err := checkpoint(ctx, db, nil)
			return err
		},
	})
	if err != nil {
		return none, err
	}
	defer db.Close()
	book, err := openBook(ctx, db)
	if err != nil {
		return none, err
	}
	now, usage := (&data{opened: time.Now(), clock: cache.Clock()}).now(), settings.Usage
	for i, r := range batch {
		if book.Add(head.TXID+lease.TXID(i)+1, r.receipt, now); r.settings != nil {
			settings = *r.settings
		}
	}
	receipts, err := book.Save(ctx, last, now)
	if err != nil {
		return none, err
	}
	content, err := checkpoint(ctx, db, receipts.Sections)
	settings.Usage = usage
	content.Settings = settings.Encode()
	return content, err
}
