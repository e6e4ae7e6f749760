package tenant

import (
	"context"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/tags"
)

// pasts are the reads of a tenant's history that are under way.
type pasts struct {
	reading sync.Mutex
	cutoffs []time.Duration // where the history began for each, by the host's clock
}

// pinPast keeps the history that is no older than span now, until unpin. The tenant doesn't go cold meanwhile,
// since the janitor knows of no readers.
func (s *saver) pinPast(span time.Duration) (unpin func()) {
	cutoff := s.t.host.now() - span
	visit := s.t.life.work()
	s.reading.Lock()
	defer s.reading.Unlock()
	s.cutoffs = append(s.cutoffs, cutoff)
	return sync.OnceFunc(func() {
		visit.Exit()
		s.reading.Lock()
		defer s.reading.Unlock()
		i := slices.Index(s.cutoffs, cutoff)
		s.cutoffs = slices.Delete(s.cutoffs, i, i+1)
	})
}

// keeping returns what the cluster record asks the tenant to keep, as far as this worker knows.
func (t *tenant) keeping() cluster.Keeping {
	return t.host.cfg.Cluster.Record().Keeping(t.name, t.member.Group, t.member.Branch)
}

// permit is for an operator's order, or a change of the tags.
func (t *tenant) permit(ctx context.Context, head lease.Head) (tags.Permit, error) {
	cfg := &t.host.cfg
	return tags.Authority{Passed: cfg.Clock.Passed, Reread: cfg.Cluster.Verify, Record: cfg.Cluster.Record}.Permit(ctx, func(r *cluster.Record) (tags.Tenant, error) {
		return tags.Of(t.name, head, r)
	})
}

// confirmRetention is like retention, but misses no change from before the call.
func (s *saver) confirmRetention(ctx context.Context) (time.Duration, error) {
	if err := s.t.host.cfg.Cluster.Reread(ctx); err != nil {
		return 0, err
	}
	return s.retention(), nil
}

// retention returns how much history must stay.
func (s *saver) retention() time.Duration {
	retention := s.t.tagging.judge(s.t).span
	s.reading.Lock()
	defer s.reading.Unlock()
	for _, cutoff := range s.cutoffs {
		retention = max(retention, min(s.t.host.now()-cutoff, cluster.Forever))
	}
	return retention
}
