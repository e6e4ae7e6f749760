package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/statefile"
	"paddock/internal/storage"
)

const (
	// The record is polled as well as announced, since whoever changed it may die before announcing.
	pollEvery       = 10 * time.Second
	pollAloneEvery  = 2 * time.Second // while the coordinator is out of reach
	readTimeout     = 5 * time.Second
	cachedReadLimit = time.Second // how long to wait for storage if there may be a way without it
)

// RecentFor is how long after a change [Records.Recent] has it on every worker, even one that wasn't told.
const RecentFor = 2 * time.Second

var recordRetries = backoff.Policy{First: 100 * time.Millisecond, Last: 500 * time.Millisecond}

// ErrRemoved means that the operator has removed this node from the cluster for good.
var ErrRemoved = errors.New("this node was removed from the cluster: start it under a new name, with an empty directory")

// Records follows the cluster record. It only ever shows settled versions, and never an earlier one.
type Records struct {
	node    *Node
	storage storage.Storage
	record  feed[Record]

	enrolled chan struct{}

	turn     chan struct{} // held while reading storage
	reads    atomic.Uint64 // started so far
	lastGood uint64        // the last read that succeeded; guarded by turn

	readAt  atomic.Pointer[time.Time] // when that read began
	failing atomic.Bool               // the latest poll failed
}

// OpenRecord reads the record from storage, or from the node's cache if storage is slow to answer.
// With neither it waits. It fails with [ErrRemoved] if the record says so.
func (n *Node) OpenRecord(ctx context.Context, s storage.Storage) (*Records, error) {
	r := &Records{node: n, storage: s, turn: make(chan struct{}, 1), enrolled: make(chan struct{})}
	record := &Record{}
	cached := n.cache("record").Load(record)
	r.record.publish(record)
	if err := r.firstRead(ctx, cached); err != nil {
		return nil, err
	}
	n.config.Level.Learn(n.levelOf(r.Current()))
	if slices.Contains(r.Current().Removed, n.config.Name) {
		return nil, ErrRemoved
	}
	n.records.Store(r)
	r.OnChange(func(record *Record) {
		n.endings.take(endingsNote{Sources: record.Ended})
		parallel.Signal(n.changed)
	})
	n.rebuild()
	n.tasks.Go(r.follow)
	if n.config.Role == Worker {
		n.tasks.Go(r.enrol)
		n.tasks.Go(r.keepTerm)
		n.tasks.Go(r.followEndings)
		r.reportBackups(n.config.Metrics)
	}
	return r, nil
}

func (r *Records) firstRead(ctx context.Context, cached bool) error {
	limit := readTimeout
	if cached {
		limit = cachedReadLimit
	}
	var err error
	for range recordRetries.Tries(ctx) {
		err = r.refreshWithin(ctx, limit)
		if err == nil || cached {
			return nil
		}
		r.node.config.Logger.Warn("waiting for storage, to read the cluster record", "error", err)
	}
	return fmt.Errorf("reading the cluster record: %w", errors.Join(err, ctx.Err()))
}

// Current returns the latest record that this node knows.
func (r *Records) Current() *Record { return r.record.current() }

// OnChange calls notify now, and then after each change, never concurrently.
func (r *Records) OnChange(notify func(*Record)) { r.record.subscribe(notify) }

// Refresh returns a record that has every change that succeeded before the call. Callers that arrive
// during one read of storage share the next.
func (r *Records) Refresh(ctx context.Context) (*Record, error) {
	before := r.reads.Load()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if r.lastGood <= before {
		read, began := r.reads.Add(1), time.Now()
		if err := r.read(ctx); err != nil {
			return nil, fmt.Errorf("reading the cluster record: %w", err)
		}
		r.lastGood = read
		r.readAt.Store(&began)
	}
	return r.Current(), nil
}

// Recent is [Records.Refresh] for calls that come by the thousand. It may lack the changes of the last [RecentFor].
func (r *Records) Recent(ctx context.Context) (*Record, error) {
	if began := r.readAt.Load(); began != nil && time.Since(*began) < RecentFor-RecentFor/16 { // clocks run at different rates
		return r.Current(), nil
	}
	return r.Refresh(ctx)
}

// CatchUp returns once OnChange has shown every change that succeeded before the given moment. It reads storage
// only if no read has begun since. If storage doesn't answer, it takes the coordinators' word that nothing is new.
func (r *Records) CatchUp(ctx context.Context, moment time.Time) (err error) {
	since := func(t *time.Time) bool { return t != nil && t.After(moment) }
	limit := cachedReadLimit
	for range recordRetries.Tries(ctx) {
		if since(r.readAt.Load()) {
			err = nil
		} else {
			err = r.refreshWithin(ctx, limit)
		}
		if err == nil || since(r.node.followedAt.Load()) && r.node.announcedRecord.Load() <= r.Current().Version {
			r.record.update(func(same *Record) *Record { return same }) // waits for subscribers that are being told
			return nil
		}
		limit = readTimeout
	}
	return err
}

// Reread is for whoever erases by the record, and can as well do so later. Once it succeeds, Current has every change
// that succeeded before the call. While the polls fail it fails at once, so that an outage holds up no other work.
func (r *Records) Reread(ctx context.Context) error {
	if r.failing.Load() {
		return errors.New("the cluster record can't be read at present")
	}
	return r.refreshWithin(ctx, readTimeout)
}

func (r *Records) refreshWithin(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := r.Refresh(ctx)
	return err
}

// read adopts the record in storage, first settling it (S3) unless its writer has said that it is.
func (r *Records) read(ctx context.Context) error {
	for try := 0; ; try++ {
		state, err := r.storage.Read(ctx, storage.RecordName)
		if err != nil {
			return err
		}
		version := uint64(state.Head.Lease)
		if version != 0 && version == r.Current().Version && r.lastGood == 0 {
			return r.replaceCached(state.Head)
		}
		if version != 0 && version <= r.Current().Version {
			return nil
		}
		if version != 0 && version != r.node.announcedRecord.Load() {
			err = r.storage.Publish(ctx, storage.RecordName, state.Head, storage.Settling)
		}
		switch {
		case err == nil:
			return r.adopt(state.Head)
		case !errors.Is(err, storage.ErrStale):
			return err
		case try == 2: // whoever claimed the record hasn't finished, and may never
			_, err = r.Update(ctx, func(*Record) error { return nil })
			return err
		}
		ctxtime.Sleep(ctx, recordRetries.Pause(try+1))
	}
}

// replaceCached takes storage's word for the version that came from the disk. A lost history may have had another of that number.
func (r *Records) replaceCached(head lease.Head) error {
	record, err := readRecord(head)
	if err != nil {
		return err
	}
	r.record.update(func(old *Record) *Record {
		if old.Version != record.Version || bytes.Equal(encode(old), encode(record)) {
			return old
		}
		return record
	})
	return nil
}

func (r *Records) adopt(head lease.Head) error {
	record, err := readRecord(head)
	if err != nil {
		return err
	}
	r.Learn(record)
	return nil
}

// Learn takes a settled record, such as another worker's current one. When it returns, OnChange has shown
// that version or a later one.
func (r *Records) Learn(record *Record) {
	r.node.config.Level.Learn(r.node.levelOf(record))
	r.record.update(func(old *Record) *Record {
		if record.Version <= old.Version {
			return old
		}
		return record
	})
}

// Update applies change to a copy of the latest record, and stores the result. If a rival gets in
// between, change runs again, and may be shown its own earlier result.
func (r *Records) Update(ctx context.Context, change func(*Record) error) (*Record, error) {
	return r.update(ctx, func(storage.State) error { return nil }, change)
}

// update shows check the record's state before each claim, and stops at its error.
func (r *Records) update(ctx context.Context, check func(storage.State) error, change func(*Record) error) (*Record, error) {
	var refusal error
	checked := func(state storage.State) (bool, error) { return false, check(state) }
	head, err := storage.UpdateUnless(ctx, r.storage, storage.RecordName, checked, func(n lease.Number, head lease.Head) (lease.Head, error) {
		record, err := readRecord(head)
		if err != nil {
			return head, err
		}
		r.node.repair(record)
		keys := record.Keys
		// A claim with no publish would keep readers from settling the old head, so a refused change
		// publishes that again.
		refusal = change(record)
		record.noteEndings(keys, &r.node.clock)
		record.Version = uint64(n)
		changed := encode(record)
		if refusal = cmp.Or(refusal, checkGrowth(len(head.Settings), len(changed))); refusal != nil {
			record, _ = readRecord(head)
			record.Version = uint64(n)
			changed = encode(record)
		}
		head.Settings = changed
		return head, nil
	})
	if err == nil {
		err = r.adopt(head)
	}
	if err != nil {
		return nil, fmt.Errorf("changing the cluster record: %w", err)
	}
	r.node.writtenRecord.Store(r.Current().Version)
	parallel.Signal(r.node.session.news)
	if refusal != nil {
		return nil, refusal
	}
	return readRecord(head)
}

func (r *Records) follow() {
	n := r.node
	saver := statefile.Saver{Save: func() { n.cache("record").Save(r.Current()) }}
	defer saver.Close()
	defer saver.Ask() // an earlier one may have failed
	r.OnChange(func(*Record) { saver.Ask() })
	for {
		wait := pollEvery
		if r.failing.Load() || !n.View().Live {
			wait = pollAloneEvery
		}
		select {
		case <-n.ctx.Done():
			return
		case <-n.recordNews:
			if n.announcedRecord.Load() <= r.Current().Version {
				continue
			}
		case <-time.After(wait/2 + rand.N(wait/2)):
		}
		r.failing.Store(r.refreshWithin(n.ctx, readTimeout) != nil)
	}
}
