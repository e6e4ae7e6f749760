package tenant

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/settings"
)

// This file is the writer's part in reading a tenant's commits.

// tailBytes of records end a tail.
const tailBytes = 256 << 10

var errTailFull = errors.New("the tail has enough records")

// tail carries out a call.Tail request. Like any answer, it leaves only once all that it has is committed.
func (a *attempt) tail(ctx context.Context) (call.Answer, error) {
	ask, err := commits.ParseAsk(a.Body)
	if err != nil {
		return call.Answer{}, call.Refuse(api.BadRequest, "the body isn't a txid: %v", err)
	}
	if !a.t.tenure.Inherited() {
		defer a.t.sleepSoonIfUnused()
	}
	if ask.Migrating > 0 && a.host.migrationDue(a.Tenant, a.t.settings.Load()) {
		ctx, cancel := context.WithTimeout(ctx, ask.Migrating)
		_ = a.t.migrate(ctx, nil) // if it isn't done, the tail is of the tenant as it stands
		cancel()
	}
	if ask.Dated {
		if err := a.d.awaitDated(ctx); err != nil {
			return call.Answer{}, err
		}
	}
	for {
		head := a.t.tenure.Head()
		t := commits.Tail{Name: a.Tenant, Head: head, Last: a.t.tenure.Last(), After: max(ask.After, head.TXID)}
		if a.t.tenure.Head().Version != head.Version { // replicas rely on those two being of one moment
			continue
		}
		t.Facts = a.host.facts(a.d.settingsApplied())
		err := a.t.fill(&t)
		if err == nil || errors.Is(err, errTailFull) {
			return call.Answer{TXID: t.Last, Route: a.t.tenure.Route(), Body: t.Append(nil)}, nil
		}
		if a.t.tenure.Head().TXID == head.TXID { // or else a checkpoint has taken the records
			return call.Answer{}, err
		}
	}
}

func (t *tenant) fill(tail *commits.Tail) error {
	var size int
	return t.tenure.Records(tail.After, tail.Last, func(_ lease.TXID, b []byte) error {
		b = bytes.Clone(b)
		r, err := record.Outline(b)
		tail.Records = append(tail.Records, commits.Record{Bytes: b, Change: r.Change})
		if size += record.Size(b); err == nil && size >= tailBytes {
			return errTailFull
		}
		return err
	})
}

// Facts returns what readers of a cold tenant's commits need of its settings.
func (h *Host) Facts(head lease.Head) (commits.Facts, error) {
	settings, err := settings.Read(head.Settings)
	return h.facts(&settings), err
}

// MigrationDue says whether a cold tenant would run a migration if it woke.
func (h *Host) MigrationDue(name string, head lease.Head) bool {
	settings, err := settings.Read(head.Settings)
	return err == nil && h.migrationDue(name, &settings)
}

func (h *Host) migrationDue(name string, s *Settings) bool {
	_, due := h.group(s.Group).plan.Load().For(name).Next(s.Migration)
	return due && !s.Branch
}

func (h *Host) facts(s *Settings) commits.Facts {
	limits := s.EngineLimits(h.group(s.Group).plan.Load().Limits).WithDefaults()
	return commits.Facts{Epoch: s.Epoch, Revoked: s.Revoked, ResultBytes: limits.ResultBytes, Restores: s.Migration.Restores()}
}

// AwaitRecord waits until the log of a tenant that is written here goes beyond a txid. That doesn't keep it from sleeping or moving.
func (h *Host) AwaitRecord(ctx context.Context, w commits.Wait) commits.News {
	for w.Cold {
		rung := h.opened.of(w.Name).listen()
		if h.lookup(w.Name) != nil {
			break
		}
		select {
		case <-rung:
		case <-ctx.Done():
			return commits.Quiet
		}
	}
	t := h.lookup(w.Name)
	if t == nil {
		return commits.Gone
	}
	if rung := t.appended.listen(); t.tenure.Last() == w.Last {
		select {
		case <-rung:
		case <-t.tenure.Done():
			return commits.Gone
		case <-ctx.Done():
			return commits.Quiet
		}
	}
	return commits.Appended
}

// A broadcast wakes those who listen. While nobody does, that costs one load.
type broadcast struct{ next atomic.Pointer[chan struct{}] }

// broadcasts has one for any name, which it shares with others.
type broadcasts [4096]broadcast

func (b *broadcasts) of(name string) *broadcast { return &b[xxh3.HashString(name)%uint64(len(b))] }

func (b *broadcast) listen() <-chan struct{} {
	for {
		if next := b.next.Load(); next != nil {
			return *next
		}
		b.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// ring is for one goroutine at a time.
func (b *broadcast) ring() {
	if b.next.Load() != nil {
		close(*b.next.Swap(nil))
	}
}
