package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/wire"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/tenant/lifecycle"
)

// A ledger stands in for a tenant's database on its writer: a list of postings, one for each txid,
// with a real receipt book. A checkpoint is the list itself, in the head's manifest.
type ledger struct {
	worker   *worker
	tenure   *protocol.Tenure
	postings []uint64
	book     *receipt.Book
	sections map[string][]byte
	life     life
	turn     turn

	openedAt, usedAt time.Duration
	saving, stopped  bool
}

func openLedger(k *worker, t *protocol.Tenure) *ledger {
	w := k.world
	l := &ledger{worker: k, tenure: t, openedAt: w.now, usedAt: w.now, sections: map[string][]byte{}}
	l.life.Free = func() { l.life.freed = true }
	if !w.Orderly {
		l.open(func(error) {})
	}
	l.tend()
	return l
}

// read opens the checkpoint, and replays the log after it.
func (l *ledger) read() (err error) {
	if l.stopped {
		return protocol.ErrStopped
	}
	k, t, head := l.worker, l.tenure, l.tenure.Head()
	source := func(_ context.Context, section string) ([]byte, error) { return l.sections[section], nil }
	l.book = receipt.NewBook(source)
	if head.Manifest != nil {
		r := wire.NewReader(head.Manifest)
		l.sections = k.world.files[r.Uint()]
		for r.More() {
			l.postings = append(l.postings, r.Uint())
		}
		l.book, err = receipt.OpenBook(context.Background(), source)
	}
	refs, refsErr := t.Refs(head.TXID, t.Last())
	if err = errors.Join(err, refsErr); err != nil {
		k.world.fail("%s opens %s: %v", k.name, t.Tenant(), err)
	}
	for _, ref := range refs {
		l.apply(protocol.Payload(k.disk.mustRead(ref)))
	}
	l.life.loaded = true
	return nil
}

func (l *ledger) time() receipt.Time {
	w := l.worker.world
	return receipt.Time{Open: (w.now - l.openedAt).Milliseconds(), Wall: w.now.Milliseconds(), Passed: w.now.Milliseconds()}
}

func (l *ledger) txid() lease.TXID { return lease.TXID(len(l.postings)) }

func (l *ledger) apply(record []byte) {
	r := wire.NewReader(record)
	l.postings = append(l.postings, r.Uint())
	r.Bytes()
	l.book.Add(l.txid(), receipt.Read(r), l.time())
}

// serve runs one attempt at an operation. It answers with the list as the operation left it, and with
// a condition if the sender is a worker that must finish the wait, or a proxy that has offered to.
func (l *ledger) serve(op *operation, sender string, offer lease.Offer, answer func([]uint64, lease.Condition, error)) {
	class := lifecycle.Statement
	if op.commits {
		class = lifecycle.Transaction
	}
	visit, _ := l.life.Admit(class)
	if l.worker.world.Orderly && !l.life.State().Delegates() {
		sender, offer = "", lease.Offer{}
	}
	l.usedAt = l.worker.world.now
	upTo := l.txid()
	if op.posting != 0 {
		var err error
		l.tenure.Favour(offer)
		if upTo, err = l.post(op, sender); err != nil {
			visit.Exit()
			answer(nil, lease.Condition{}, err)
			return
		}
	} else if op.client%4 != 0 { // the others read the latest version, as a transaction does
		upTo = l.tenure.Earliest()
	}
	postings := l.postings[:upTo]
	var condition lease.Condition
	done := func(err error) {
		visit.Exit()
		answer(postings, condition, err)
	}
	op.history.hint(l.tenure.Head())
	l.tenure.Hold(protocol.Recipient{Worker: sender, Offer: offer, Statement: op.statement}, upTo, op.posting == 0, &condition, done)
}

// post returns the txid of the operation's posting, which it makes unless there is a receipt.
func (l *ledger) post(op *operation, sender string) (lease.TXID, error) {
	r, found, err := l.book.Find(context.Background(), op.key, l.time())
	if err != nil {
		return 0, err
	}
	if found {
		first, err := r.Answer(receipt.Print{})
		return lease.TXID(binary.LittleEndian.Uint64(first)), err
	}
	txid := l.txid() + 1
	var padding []byte
	if l.worker.world.LargeRecords && op.posting%4 == 0 {
		padding = make([]byte, 70<<10)
	}
	record := receipt.New(op.key, receipt.Print{}, wire.Fixed(nil, txid), nil).Append(wire.Bytes(wire.Uint(nil, op.posting), padding))
	if op.posting%8 == 7 { // as if it were a migration, which a read then waits for
		sender = protocol.Nobody
	}
	if err := l.tenure.AppendFor(sender, txid, record); err != nil {
		return 0, err
	}
	l.apply(record)
	return txid, nil
}

// A checkpoint has the ledger up to some txid.
type checkpoint struct {
	lease.Content
	published func()
}

func (l *ledger) cut() checkpoint {
	w, txid := l.worker.world, l.txid()
	saving, err := l.book.Save(context.Background(), txid, l.time())
	if err != nil {
		w.fail("%s saves receipts: %v", l.worker.name, err)
		return checkpoint{}
	}
	sections := maps.Clone(l.sections)
	maps.Copy(sections, saving.Sections)
	content := lease.Content{TXID: txid, Manifest: wire.Len(nil, len(w.files))}
	w.files = append(w.files, sections)
	for _, posting := range l.postings {
		content.Manifest = wire.Uint(content.Manifest, posting)
	}
	return checkpoint{content, func() {
		l.sections = sections
		saving.Done()
	}}
}

// agree says whether one list continues the other.
func agree(a, b []uint64) bool {
	n := min(len(a), len(b))
	return slices.Equal(a[:n], b[:n])
}
