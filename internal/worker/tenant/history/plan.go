package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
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

func termsOf(r *cluster.Record) terms { return terms{r.ClusterRetention(), r.Lowerings} }

// A plan is how far one janitor has checked the sweep times against its terms.
type plan struct {
	terms
	stored terms     // in the head storage.JanitorName
	left   []stretch // to go over

	mu     sync.Mutex
	failed []string // names that have been passed over
}

// maxFailed names stop a pass until some of them succeed, since it is then storage that fails.
const maxFailed = 100_000

func (p *plan) failures() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.failed)
}

// A stretch is the names with a prefix after one, and up to another unless that is "".
type stretch struct{ prefix, after, upTo string }

// begin takes new terms. The deleted tenants are few, so each new janitor checks those. A pass over
// the others goes on from where the last one is, so that the last names get their turn however often the terms change.
func (p *plan) begin(now, stored terms) {
	from := ""
	if i := slices.IndexFunc(p.left, func(s stretch) bool { return s.prefix == "" }); i >= 0 {
		from = p.left[i].after
	}
	p.terms, p.stored, p.left, p.failed = now, stored, []stretch{{prefix: deleted.Prefix}}, nil
	if stored.retention == 0 || stored.retention > now.retention || stored.lowerings != now.lowerings {
		if p.left = append(p.left, stretch{after: from}); from != "" {
			p.left = append(p.left, stretch{upTo: from})
		}
	}
}

// replan returns once all heads have been checked, or the terms have changed.
func (j *Janitor) replan(ctx context.Context) error {
	p, record := &j.plan, j.Record()
	if now := termsOf(record); p.terms != now {
		stored, err := j.readPlan(ctx)
		if err != nil {
			return err
		}
		p.begin(now, stored)
	}
	if err := j.checkHeads(ctx, record); err != nil || len(p.left) > 0 || p.stored == p.terms {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	_, err := storage.Update(ctx, j.Storage, storage.JanitorName, func(lease.Number, lease.Head) (lease.Head, error) {
		return lease.Head{Content: lease.Content{Settings: wire.Uint(wire.Int([]byte{planFormat}, p.retention), p.lowerings)}}, nil
	})
	if err == nil {
		p.stored = p.terms
	}
	return err
}

// checkHeads hands out the names whose sweep times may be too late. Where a listing leaves the heads unread, that is all of them.
func (j *Janitor) checkHeads(ctx context.Context, record *cluster.Record) error {
	p := &j.plan
	var checking sync.WaitGroup
	var failure error
	check := func(name string) {
		done := func(_ []byte, err error) {
			defer checking.Done()
			p.mu.Lock()
			defer p.mu.Unlock()
			if err != nil {
				p.failed, failure = append(p.failed, name), fmt.Errorf("%s: %w", name, err)
			}
		}
		checking.Add(1)
		if err := j.checks.Go(ctx, wire.Bytes(wire.Uint(nil, record.Version), name), done); err != nil {
			done(nil, err)
		}
	}
	again := p.failed
	p.failed = nil
	for _, name := range again {
		check(name)
	}
	var err error
	for len(p.left) > 0 && p.failures() < maxFailed && termsOf(j.Record()) == p.terms {
		s := &p.left[0]
		var page storage.Page
		if page, err = j.list(ctx, *s); err != nil {
			break
		}
		for _, e := range page.Entries {
			if (s.upTo == "" || e.Name <= s.upTo) && (e.Known || e.Unreadable || sooner(e.Name, e.Head, record) != 0) {
				check(e.Name)
			}
		}
		if s.after = page.Next; s.after == "" || s.upTo != "" && s.after >= s.upTo {
			p.left = p.left[1:]
		}
	}
	checking.Wait()
	return cmp.Or(err, failure)
}

func (j *Janitor) list(ctx context.Context, s stretch) (storage.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	return j.Storage.List(ctx, storage.Query{Prefix: s.prefix, After: s.after, Limit: janitorBatch - 1, KeepUnreadable: true, AllKnown: true})
}

// check is one piece of a plan, on any worker. It goes by a record at least as late as the plan's.
func (j *Janitor) check(ctx context.Context, piece []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(pace.WithRank(ctx, pace.Background), tidyTimeout)
	defer cancel()
	r := wire.NewReader(piece)
	version, name := r.Uint(), r.Text()
	err := r.Close()
	if err == nil && j.Record().Version < version {
		err = j.reread(ctx)
	}
	if err != nil {
		return nil, err
	}
	return nil, j.advance(ctx, name, j.Record())
}

// readPlan returns no retention if no janitor has gone over the heads yet.
func (j *Janitor) readPlan(ctx context.Context) (terms, error) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	state, err := j.Storage.Read(ctx, storage.JanitorName)
	if err != nil || len(state.Head.Settings) == 0 {
		return terms{}, err
	}
	r := wire.NewReader(state.Head.Settings)
	r.Version("the janitor's plan", planFormat)
	return terms{time.Duration(r.Int()), r.Uint()}, r.Close()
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
	t, err := tenantIn(name, head, record)
	switch {
	case errors.Is(err, errNoTenant):
		return 0
	case err != nil || t.DeletedAt.IsZero():
		return lease.SweepNow
	case !t.OnlyTags:
		return Earlier(max(t.DeletedAt.Add(t.Keeping.Span()).Unix()+1, 1), t.DueAt())
	}
	return t.DueAt()
}

// Earlier returns the first of two sweep times, either of which may be 0 for none.
func Earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
