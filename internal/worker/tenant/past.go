package tenant

import (
	"context"
	"slices"
	"sync"
	"time"
)

// pasts are the reads of a tenant's history that are under way.
type pasts struct {
	reading sync.Mutex
	cutoffs []time.Duration // where the history began for each, by the host's clock
}

// pinPast keeps the history that is within the retention now, until unpin. The tenant doesn't go cold meanwhile,
// since the janitor knows of no readers.
func (s *saver) pinPast() (unpin func()) {
	cutoff := s.t.host.now() - s.t.host.cfg.Cluster.Retention()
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

// confirmRetention is like retention, but misses no change from before the call.
func (s *saver) confirmRetention(ctx context.Context) (time.Duration, error) {
	if err := s.t.host.cfg.Cluster.Reread(ctx); err != nil {
		return 0, err
	}
	return s.retention(), nil
}

// retention returns how much history must stay.
func (s *saver) retention() time.Duration {
	retention := s.t.host.cfg.Cluster.Retention()
	s.reading.Lock()
	defer s.reading.Unlock()
	for _, cutoff := range s.cutoffs {
		retention = max(retention, s.t.host.now()-cutoff)
	}
	return retention
}
