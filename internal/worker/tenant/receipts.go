package tenant

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/pages"
)

// This file keeps the receipts that are in memory within their pools. A checkpoint frees those of clients' keys.
// Those of workers' keys go with their worker's next requests, or after a minute.

const (
	// receiptStep is the unit in which receipts are claimed. The first one is part of the open tenant.
	receiptStep = 16 << 10
	// receiptWait is how long a write waits for a checkpoint to make room, unless checkpoints are failing.
	receiptWait = 3 * time.Second
	// madeShare is how many times as large the pool for workers' keys is, since nothing can hurry those.
	madeShare = 2
	// worthSaving is the least that is worth a checkpoint before the tenant is open.
	worthSaving = 1 << 20
	// A tenant that has been open for readAheadAfter reads its stored keys' fingerprints, which a keyed write would
	// otherwise ask of storage. So many tenants do that at once.
	readAheadAfter, readAheadRetry = time.Second, 5 * time.Second
	readAheadWidth                 = 8
)

// receiptClaims are a tenant's parts of the two pools.
type receiptClaims struct{ unsaved, made *admit.Claim }

func steps(bytes int) int64 { return int64(bytes) / receiptStep * receiptStep }

// countReceipts brings the claims up to date, and returns how many bytes a checkpoint would free. The caller holds appending.
func (d *data) countReceipts() int {
	set := func(claim *admit.Claim, bytes int) {
		if steps(bytes) != claim.Bytes() && !d.closed {
			claim.Force(steps(bytes))
		}
	}
	unsaved, made := d.book.Memory()
	set(d.receipts.unsaved, unsaved)
	set(d.receipts.made, made)
	return unsaved
}

// recountReceipts follows whatever may have freed some.
func (d *data) recountReceipts() (unsaved int) {
	d.appending.Lock()
	defer d.appending.Unlock()
	return d.countReceipts()
}

// claimReceipts claims those that the book has of r's kind, and r too.
func (d *data) claimReceipts(r receipt.Receipt) error {
	d.appending.Lock()
	defer d.appending.Unlock()
	switch unsaved, made := d.book.Memory(); {
	case d.closed:
		return pages.ErrClosed
	case r.Key.Class == receipt.Made:
		return d.receipts.made.Share(steps(made + r.Size()))
	default:
		return d.receipts.unsaved.Share(steps(unsaved + r.Size()))
	}
}

func (d *data) releaseReceipts() {
	d.appending.Lock()
	defer d.appending.Unlock()
	d.closed = true
	d.receipts.unsaved.Release()
	d.receipts.made.Release()
}

// makeRoomFor claims the memory for a request's receipt.
func (a *attempt) makeRoomFor(ctx context.Context, r receipt.Receipt) error {
	err := a.d.claimReceipts(r)
	if err == nil || r.Key.Class == receipt.Made {
		return err
	}
	a.t.hurry()
	start := time.Now()
	for err != nil && a.t.retry.get() == 0 && !ended(a.t.tenure) && ctx.Err() == nil && time.Since(start) < min(receiptWait, a.patience()/2) {
		ctxtime.Sleep(ctx, 10*time.Millisecond)
		err = a.d.claimReceipts(r)
	}
	return err
}

// relieveReceipts frees what it can, once a quarter of a pool is in use: so a tenant is checkpointed at half of its share.
func (h *Host) relieveReceipts(tenants []*tenant) {
	if h.receipts.Used() > h.cfg.ReceiptMemory/4 {
		relieve(tenants, func(d *data) float64 { return float64(steps(d.recountReceipts())) })
	}
	if h.madeReceipts.Used() > madeShare*h.cfg.ReceiptMemory/4 {
		for _, t := range tenants {
			if d := t.data.Load(); d != nil {
				d.book.Prune(d.now())
				d.recountReceipts()
			}
		}
	}
}

// openBook returns the receipts in a database's checkpoint.
func openBook(ctx context.Context, db *pages.DB) (*receipt.Book, error) {
	if !slices.Contains(db.Sections(), receipt.IndexSection) {
		return receipt.NewBook(db.ReadSection), nil
	}
	return receipt.OpenBook(ctx, db.ReadSection)
}

// readKeysAhead lets the tenant commit keyed writes when storage is down.
func (t *tenant) readKeysAhead() {
	if ended(t.tenure) {
		return
	}
	ctx, cancel := context.WithTimeout(t.host.ctx, time.Minute)
	defer cancel()
	if d := t.data.Load(); d.book.ReadAhead(ctx, d.now()) != nil {
		d.keysDue.set(t.host.now() + readAheadRetry)
	}
}

// readReceipts opens the checkpoint's book, and adds the receipts of the log up to last. It shows each record to see.
// The writer before may have had more room, so whatever doesn't fit is stored on the way.
func (t *tenant) readReceipts(ctx context.Context, d *data, last lease.TXID, see func(record)) (err error) {
	if d.book, err = openBook(ctx, d.db); err != nil {
		return err
	}
	d.book.KeepWith(t.host.keys.For(t.name))
	if slices.Contains(d.db.Sections(), receipt.IndexSection) {
		d.keysDue.set(t.host.now() + readAheadAfter)
	}
	err = t.records(d.booked, last, func(txid lease.TXID, r record) error {
		see(r)
		d.book.Add(txid, r.receipt, d.now())
		if unsaved, _ := d.book.Memory(); unsaved < worthSaving || d.claimReceipts(receipt.Receipt{}) == nil {
			return nil
		}
		saving, err := d.book.Save(ctx, txid, d.now())
		if err == nil {
			err = t.storeEarly(ctx, d.db, saving.Sections)
		}
		if err == nil {
			saving.Done()
			d.recountReceipts()
		}
		return err
	})
	d.recountReceipts()
	return err
}

// storeEarly uploads a checkpoint while the tenant is being opened, to free memory. It may lack receipts and pages,
// and is never published. The next one builds on it, and takes its place.
func (t *tenant) storeEarly(ctx context.Context, db *pages.DB, sections map[string][]byte) error {
	if err := t.tenure.AwaitClaim(ctx); err != nil {
		return err
	}
	t.due.set(t.host.now())
	_, err := db.Checkpoint(ctx, pages.CheckpointOptions{
		Retention: t.retention(), Confirm: t.confirmRetention, Busy: true, Draft: true,
		Sections: func(lease.TXID) (map[string][]byte, error) { return sections, nil },
	})
	return err
}
