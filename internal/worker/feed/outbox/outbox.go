// Package outbox keeps, for each follower of a continuous backup, the records that a worker has appended and the heads
// that it has published since that follower last asked.
//
// Nothing waits for a follower. When memory runs short the records are dropped, and only the news of them is kept. A
// follower that stays away loses its box, and is told so.
package outbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// keepFor is how long a box outlasts its follower's last question.
const keepFor = time.Minute

// A Log is one spell of this worker writing a tenant.
type Log interface {
	Tenant() string
	Head() lease.Head
	// End returns the position of the last record, unless the spell is over.
	End() (_ lease.Pos, ok bool)
	// Committed calls done once, with nil if the txid is committed within that time. done doesn't block.
	Committed(txid lease.TXID, within time.Duration, done func(error))
}

// Logs are a worker's open tenants.
type Logs interface {
	Log(name string) (_ Log, ok bool)
	Logs() []Log
}

// An Outbox is safe for concurrent use. While nobody follows, a record costs it one load.
type Outbox struct {
	room    atomic.Int64 // bytes
	mu      sync.Mutex   // to replace boxes
	boxes   atomic.Pointer[[]*box]
	sending sync.Map // has a *time.Time as the key for each head that is being published
}

// New returns an outbox that keeps so many bytes of records.
func New(bytes int64) *Outbox {
	o := new(Outbox)
	o.room.Store(bytes)
	o.boxes.Store(new([]*box))
	return o
}

// Appended takes a record before anyone can hear of its commit. It copies the bytes.
func (o *Outbox) Appended(log Log, end lease.Pos, record []byte) {
	boxes := *o.boxes.Load()
	if len(boxes) == 0 {
		return
	}
	hash := Hash(log.Tenant())
	for _, b := range boxes {
		if b.Covers(hash) {
			b.addRecord(log, end, record)
		}
	}
}

// Watch returns s, with each head that is sent through it noted before its caller hears the outcome. Even one that fails may have won.
func (o *Outbox) Watch(s storage.Storage) storage.Storage { return watched{s, o} }

type watched struct {
	storage.Storage
	outbox *Outbox
}

func (w watched) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	defer w.outbox.publish(name, head)()
	err := w.Storage.Publish(ctx, name, head, opts...)
	if err == nil && head.Deleted {
		for _, b := range *w.outbox.boxes.Load() {
			b.addTombstone(head)
		}
	}
	return err
}

func (w watched) Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error {
	defer w.outbox.publish(name, head)()
	return w.Storage.Reopen(ctx, name, cold, head)
}

func (o *Outbox) publish(name string, head lease.Head) (done func()) {
	began := new(time.Now())
	o.sending.Store(began, nil)
	return func() {
		o.published(name, head)
		o.sending.Delete(began)
	}
}

func (o *Outbox) busy() (longest time.Duration) {
	for began := range o.sending.Range {
		longest = max(longest, time.Since(*began.(*time.Time)))
	}
	return longest
}

func (o *Outbox) published(name string, head lease.Head) {
	for _, b := range *o.boxes.Load() {
		if b.Has(name) && lease.ValidName(name) || storage.IsTemplate(name) {
			b.addHead(name, head)
		}
	}
}

var errTooMany = errors.New("too many backups follow this worker")

// Answer returns a [Page] for a [Question].
func (o *Outbox) Answer(question []byte, open Logs) ([]byte, error) {
	q, err := readQuestion(question)
	if err != nil {
		return nil, err
	}
	if q.Box == 0 {
		if len(*o.boxes.Load()) >= 4*MaxParts {
			return nil, errTooMany
		}
		return o.open(q, open).page(0, open), nil
	}
	for _, b := range *o.boxes.Load() {
		if b.id == q.Box {
			return b.page(q.Page, open), nil
		}
	}
	return lost(), nil
}

func lost() []byte { return beginPage(0, 0, false, 0) }

// open returns a new box, in place of the follower's last. Its first news is of all the tenants that are open.
func (o *Outbox) open(q Question, open Logs) *box {
	b := &box{Share: q.Share, follower: q.Follower, id: rand.Uint64() | 1, outbox: o, news: newNews()}
	b.expiry = time.AfterFunc(keepFor, func() { o.replace(func(other *box) bool { return other == b }) })
	o.replace(func(other *box) bool { return other.follower == q.Follower }, b)
	for _, log := range open.Logs() {
		if b.Has(log.Tenant()) {
			b.addHead(log.Tenant(), log.Head())
		}
	}
	return b
}

func (o *Outbox) replace(ends func(*box) bool, added ...*box) {
	o.mu.Lock()
	defer o.mu.Unlock()
	boxes := slices.Clone(*o.boxes.Load())
	for _, b := range boxes {
		if ends(b) {
			b.close() // first, so that it gives no page once it may have missed anything
		}
	}
	boxes = append(slices.DeleteFunc(boxes, ends), added...)
	o.boxes.Store(&boxes)
}
