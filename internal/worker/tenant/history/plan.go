package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// A head's sweep time is planned under the record of its day. So when a retention is lowered, or a group's tag comes or goes, the janitor goes over all the heads.
// The head storage.JanitorName keeps the terms that it has done so for, in case the janitor changes meanwhile.
const planFormat = 1

// terms has the count too, since a retention may come and go between two rounds.
type terms struct {
	retention time.Duration
	lowerings uint64
}

// A plan is how far one janitor has checked the sweep times against its terms.
type plan struct {
	terms
	stored   terms    // in the head storage.JanitorName
	prefixes []string // that are left to go over
	after    string   // in the first of those
	unread   []string // whose heads have been passed over
}

// replan works for a while in each round. The deleted tenants are few, so each new janitor checks those.
func (j *Janitor) replan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	p, record := &j.plan, j.Record()
	retention, lowerings := record.ClusterRetention(), record.Lowerings
	if now := (terms{retention, lowerings}); p.terms != now {
		stored, err := j.readPlan(ctx)
		if err != nil {
			return err
		}
		*p = plan{terms: now, stored: stored, prefixes: []string{deleted.Prefix}}
		if stored.retention == 0 || stored.retention > retention || stored.lowerings != lowerings {
			p.prefixes = append(p.prefixes, "")
		}
	}
	for began := time.Now(); len(p.prefixes) > 0 && time.Since(began) < janitorEvery; {
		page, err := j.Storage.List(ctx, storage.Query{Prefix: p.prefixes[0], After: p.after, Limit: janitorBatch, KeepUnreadable: true})
		if err == nil {
			err = j.advanceAll(ctx, page.Entries, record)
		}
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if e.Unreadable {
				p.unread = append(p.unread, e.Name)
			}
		}
		if p.after = page.Next; p.after == "" {
			p.prefixes = p.prefixes[1:]
		}
	}
	for ; len(p.unread) > 0; p.unread = p.unread[1:] {
		if err := j.advance(ctx, p.unread[0], record); err != nil {
			p.unread = append(p.unread[1:], p.unread[0])
			return err
		}
	}
	if len(p.prefixes) > 0 || p.stored == p.terms {
		return nil
	}
	_, err := storage.Update(ctx, j.Storage, storage.JanitorName, func(lease.Number, lease.Head) (lease.Head, error) {
		return lease.Head{Content: lease.Content{Settings: wire.Uint(wire.Int([]byte{planFormat}, retention), lowerings)}}, nil
	})
	if err == nil {
		p.stored = p.terms
	}
	return err
}

// readPlan returns no retention if no janitor has gone over the heads yet.
func (j *Janitor) readPlan(ctx context.Context) (terms, error) {
	state, err := j.Storage.Read(ctx, storage.JanitorName)
	if err != nil || len(state.Head.Settings) == 0 {
		return terms{}, err
	}
	r := wire.NewReader(state.Head.Settings)
	r.Version("the janitor's plan", planFormat)
	return terms{time.Duration(r.Int()), r.Uint()}, r.Close()
}

func (j *Janitor) advanceAll(ctx context.Context, entries []storage.Entry, record *cluster.Record) error {
	var advancing errgroup.Group
	advancing.SetLimit(int(janitorLimits.Usual))
	for _, e := range entries {
		if sooner(e.Name, e.Head, record) != 0 {
			advancing.Go(func() error { return j.advance(ctx, e.Name, record) })
		}
	}
	return advancing.Wait()
}

func (j *Janitor) advance(ctx context.Context, name string, record *cluster.Record) error {
	needless := func(state storage.State) (bool, error) { return sooner(name, state.Head, record) == 0, nil }
	_, err := storage.UpdateUnless(ctx, j.Storage, name, needless, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		at := sooner(name, head, record)
		if head.SweepAt = at; at == 0 {
			return head, errNotDue
		}
		return head, nil
	})
	if errors.Is(err, errNotDue) {
		return nil
	}
	return err
}

// sooner returns a head's sweep time under a record, or 0 unless that is before the planned one.
func sooner(name string, head lease.Head, record *cluster.Record) int64 {
	if !head.Exists() || !head.Cold() {
		return 0
	}
	if at := plannedVisit(name, head, record); head.SweepAt == 0 || at < head.SweepAt {
		return at
	}
	return 0
}

// plannedVisit returns when a cold or a deleted tenant will have something to expire or to seal, or 0.
// A head that can't be read is left to its visit, which reports that.
func plannedVisit(name string, head lease.Head, record *cluster.Record) int64 {
	if !deleted.IsKey(name) {
		t, err := tags.Of(name, head, record)
		if err != nil || !lease.ValidName(name) {
			return 0
		}
		return Earlier(t.Manifest.ExpiresAt(t.Keeping.Span()), t.DueAt())
	}
	kept, err := deleted.Read(name, head)
	if err != nil {
		return 0
	}
	t, _ := OfDeleted(kept, record) // its retention ends all the same
	switch {
	case kept.At.IsZero():
		return lease.SweepNow
	case !kept.OnlyTags:
		return Earlier(max(kept.Until(t.Keeping.Span()).Unix()+1, 1), t.DueAt())
	}
	return t.DueAt()
}

// Earlier returns the first of two sweep times, either of which may be 0 for none.
func Earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
