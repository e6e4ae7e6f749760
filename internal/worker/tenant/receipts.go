package tenant

import (
	"context"
	"time"

	"paddock/internal/base/ctxtime"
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
	a.t.saver.hurry()
	start := time.Now()
	for err != nil && a.t.saver.retry.get() == 0 && !ended(a.t.tenure) && ctx.Err() == nil && time.Since(start) < min(receiptWait, a.patience()/2) {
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
				d.book.Prune(d.state.Now())
				d.recountReceipts()
			}
		}
	}
}

// readKeysAhead lets the tenant commit keyed writes when storage is down.
func (d *data) readKeysAhead() {
	if ended(d.t.tenure) {
		return
	}
	ctx, cancel := context.WithTimeout(d.t.host.ctx, time.Minute)
	defer cancel()
	if d.book.ReadAhead(ctx, d.state.Now()) != nil {
		d.keysDue.set(d.t.host.now() + readAheadRetry)
	}
}
