package tenant

import (
	"cmp"
	"context"
	"sync"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/migrate"
)

// A scratch has the buffers for one commit's record.
type scratch struct {
	packed []byte // the receipt's answer
	author []byte
	record.Encoder
}

var scratches = sync.Pool{New: func() any { return &scratch{packed: make([]byte, 4<<10)} }}

// commit appends a record of w's draft and the request's receipt, and applies it here. It doesn't
// wait for any disk (C1). The caller has the write turn. After an error nothing is applied.
func (d *data) commit(ctx context.Context, w *pages.Writer, by *attempt, answer []byte, pagesAt lease.TXID) (lease.TXID, error) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	var r receipt.Receipt
	if by != nil && by.Key.Class != receipt.None {
		if r = receipt.New(by.Key, by.hash, answer, s.packed); !w.Drafted() {
			r = r.Showing(pagesAt)
		}
		if err := by.makeRoomFor(ctx, r); err != nil {
			return 0, err
		}
	}
	if d.t.pin.Load() != 0 && by != nil && w.Drafted() {
		return d.commitFirst(ctx, w, by, r)
	}
	d.dating.step()
	defer d.dating.step()
	s.author = by.appendAuthor(s.author[:0])
	w.Sign(s.author)
	encoded, err := s.EncodeDraft(ctx, r, w)
	if err != nil {
		return 0, err
	}
	return d.append(encoded, r, by, w.Apply)
}

// commitFirst commits the first write of a tenant's own SQL, with the pin of the list of migrations that it had before.
func (d *data) commitFirst(ctx context.Context, w *pages.Writer, by *attempt, r receipt.Receipt) (lease.TXID, error) {
	at := d.t.settings.Load().Migration.Pinned(d.t.pin.Load())
	if d.sql.SawDump() {
		at = d.t.currentPlan().Loaded(at)
	}
	txid, err := d.commitProgress(ctx, w, by, r, at.Since)
	if err == nil {
		d.t.pin.Store(0)
	}
	return txid, err
}

// commitProgress is like commit, for a draft that changes what the tenant has of the migrations. The receipt is
// empty unless there is a request.
func (d *data) commitProgress(ctx context.Context, w *pages.Writer, by *attempt, r receipt.Receipt, at func(lease.TXID) migrate.Progress) (lease.TXID, error) {
	d.dating.step()
	defer d.dating.step()
	w.Sign(by.appendAuthor(nil))
	change, err := w.Seal(ctx, nil)
	if err != nil {
		return 0, err
	}
	d.appending.Lock()
	defer d.appending.Unlock()
	sender, err := by.mayAppend()
	if err != nil {
		return 0, err
	}
	settings := *d.t.settings.Load()
	settings.Migration = at(d.t.tenure.Last() + 1)
	encoded := record.Encode(record.Record{Receipt: r, Settings: &settings, Change: change}, d.db.Key())
	return d.appendLocked(encoded, r, sender, func(txid lease.TXID) {
		d.configure(func(s *Settings) { *s = settings })
		w.Apply(txid)
	})
}

// settingsApplied returns the settings in force, at a moment when the pages have all the records that they reflect.
func (d *data) settingsApplied() *Settings {
	d.appending.Lock()
	defer d.appending.Unlock()
	return d.t.settings.Load()
}

// note appends a record that holds only a receipt. It needs no write turn, so it neither waits for
// an open transaction nor ends one. It recalls a loan, whose borrower would go on naming the txid before.
func (d *data) note(ctx context.Context, r receipt.Receipt) (txid lease.TXID, err error) {
	err = d.t.do(ctx, lifecycle.Append, func() (err error) {
		defer d.sql.Recall()()
		txid, err = d.append(record.Encode(record.Record{Receipt: r}, d.db.Key()), r, nil, d.db.Advance)
		return err
	})
	return txid, err
}

// reconfigure is like note, for a record that also changes the settings.
func (d *data) reconfigure(ctx context.Context, r receipt.Receipt, change func(*Settings)) error {
	return d.t.do(ctx, lifecycle.Configure, func() error { return d.appendSettings(r, change) })
}

// appendSettings appends a record that changes the settings, and puts them in force.
func (d *data) appendSettings(r receipt.Receipt, change func(*Settings)) error {
	defer d.sql.Recall()()
	d.appending.Lock()
	defer d.appending.Unlock()
	settings := *d.t.settings.Load()
	change(&settings)
	_, err := d.appendLocked(record.Encode(record.Record{Receipt: r, Settings: &settings}, d.db.Key()), r, replication.Recipient{}, func(txid lease.TXID) {
		d.configure(func(s *Settings) { *s = settings }) // before any later record, and before any read shows this one
		d.db.Advance(txid)
	})
	return err
}

// append refuses a request's record if the settings that it ran under are no longer in force.
func (d *data) append(encoded []byte, r receipt.Receipt, by *attempt, apply func(lease.TXID)) (lease.TXID, error) {
	d.appending.Lock()
	defer d.appending.Unlock()
	sender, err := by.mayAppend()
	if err != nil {
		return 0, err
	}
	return d.appendLocked(encoded, r, sender, apply)
}

// mayAppend also returns whoever waits for the request's record. A nil request is the writer's own.
func (a *attempt) mayAppend() (replication.Recipient, error) {
	if a == nil {
		return replication.Recipient{Worker: replication.Nobody}, nil
	}
	return a.recipient(), cmp.Or(a.recheck(), a.mayWrite())
}

func (d *data) appendLocked(encoded []byte, r receipt.Receipt, sender replication.Recipient, apply func(lease.TXID)) (lease.TXID, error) {
	if err := d.db.Err(); err != nil {
		return 0, err
	}
	txid := d.t.tenure.Last() + 1
	if err := d.t.tenure.AppendFor(sender, txid, encoded); err != nil {
		return 0, err
	}
	d.book.Add(txid, r, d.state.Now()) // first, since a checkpoint may begin at any txid that is applied
	d.countReceipts()
	apply(txid)
	d.t.commits.Add(1)
	d.t.host.metrics.commits.Inc()
	d.t.host.metrics.logBytes.Add(float64(len(encoded)))
	d.t.saver.changed(record.Size(encoded)) // which is what a replay costs
	d.t.appended.ring()
	return txid, nil
}

// configure puts changed settings in force. The next checkpoint publishes them.
func (d *data) configure(change func(*Settings)) {
	d.t.mu.Lock()
	defer d.t.mu.Unlock()
	old := d.t.settings.Load()
	settings := *old
	change(&settings)
	if settings != *old {
		d.sql.SetLimits(settings.EngineLimits(*d.t.defaults())) // first, so that whoever sees the settings runs under them
		d.t.settings.Store(&settings)
		d.t.saver.changed(0)
	}
}
