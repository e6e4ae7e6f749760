package tenant

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/pages"
)

// This file keeps the receipts that are in memory within their pool. A checkpoint frees those of clients' keys.
// Those of workers' keys go with their worker's next requests, or after a minute.

const (
	// receiptStep is the unit in which receipts are claimed. The first one is part of the open tenant.
	receiptStep = 16 << 10
	// receiptWait is how long a write waits for a checkpoint to make room, unless checkpoints are failing.
	receiptWait = 3 * time.Second
	// worthSaving is the least that is worth a checkpoint before the tenant is open.
	worthSaving = 1 << 20
)

func (d *data) receiptBytes(more int) int64 {
	unsaved, made := d.book.Memory()
	return int64(unsaved+made+more) / receiptStep * receiptStep
}

// countReceipts brings the claim up to date. The caller holds appending.
func (d *data) countReceipts() {
	if bytes := d.receiptBytes(0); bytes != d.receipts.Bytes() && !d.closed {
		d.receipts.Force(bytes)
	}
}

// recountReceipts follows whatever may have freed some, and returns how many bytes a checkpoint would free.
func (d *data) recountReceipts() (unsaved int) {
	d.appending.Lock()
	defer d.appending.Unlock()
	d.countReceipts()
	unsaved, _ = d.book.Memory()
	return unsaved
}

func (d *data) claimReceipts(more int) error {
	d.appending.Lock()
	defer d.appending.Unlock()
	if d.closed {
		return pages.ErrClosed
	}
	return d.receipts.Share(d.receiptBytes(more))
}

func (d *data) releaseReceipts() {
	d.appending.Lock()
	defer d.appending.Unlock()
	d.closed = true
	d.receipts.Release()
}

// makeRoomFor claims the memory for a request's receipt.
func (a *attempt) makeRoomFor(ctx context.Context, r receipt.Receipt) error {
	err := a.d.claimReceipts(r.Size())
	if err == nil {
		return nil
	}
	a.t.hurry()
	start := time.Now()
	for err != nil && a.t.retry.get() == 0 && !ended(a.t.tenure) && ctx.Err() == nil && time.Since(start) < min(receiptWait, a.patience()/2) {
		ctxtime.Sleep(ctx, 10*time.Millisecond)
		err = a.d.claimReceipts(r.Size())
	}
	return err
}

// relieveReceipts frees what it can, once a quarter of the pool is in use: so a tenant is checkpointed at half of its share.
func (h *Host) relieveReceipts(tenants []*tenant) {
	if h.receipts.Used() <= h.cfg.ReceiptMemory/4 {
		return
	}
	relieve(tenants, func(d *data) float64 {
		d.book.Prune(d.now())
		return float64(d.recountReceipts() / receiptStep)
	})
}

// readReceipts opens the checkpoint's book, and adds the receipts of the log up to last. It shows each record to see.
// The writer before may have had more room, so whatever doesn't fit is stored on the way.
func (t *tenant) readReceipts(ctx context.Context, d *data, last lease.TXID, see func(record)) (err error) {
	d.book = receipt.NewBook(d.db.ReadSection)
	if slices.Contains(d.db.Sections(), receipt.IndexSection) {
		if d.book, err = receipt.OpenBook(ctx, d.db.ReadSection); err != nil {
			return err
		}
	}
	err = t.records(d.booked, last, func(txid lease.TXID, r record) error {
		see(r)
		d.book.Add(txid, r.receipt, d.now())
		if unsaved, _ := d.book.Memory(); unsaved < worthSaving || d.claimReceipts(0) == nil {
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
// and is never published. The next one builds on it.
func (t *tenant) storeEarly(ctx context.Context, db *pages.DB, sections map[string][]byte) error {
	if err := t.tenure.AwaitClaim(ctx); err != nil {
		return err
	}
	t.due.set(t.host.now())
	_, err := db.Checkpoint(ctx, pages.CheckpointOptions{
		Retention: t.host.cfg.Retention(), Busy: true,
		Sections: func(lease.TXID) (map[string][]byte, error) { return sections, nil },
	})
	return err
}
