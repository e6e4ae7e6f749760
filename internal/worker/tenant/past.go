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
func (t *tenant) pinPast() (unpin func()) {
	cutoff := t.host.now() - t.host.cfg.Retention()
	visit := t.life.work()
	t.reading.Lock()
	defer t.reading.Unlock()
	t.cutoffs = append(t.cutoffs, cutoff)
	return sync.OnceFunc(func() {
		visit.Exit()
		t.reading.Lock()
		defer t.reading.Unlock()
		i := slices.Index(t.cutoffs, cutoff)
		t.cutoffs = slices.Delete(t.cutoffs, i, i+1)
	})
}

// confirmRetention is like retention, but misses no change from before the call.
func (t *tenant) confirmRetention(ctx context.Context) (time.Duration, error) {
	if reread := t.host.cfg.Reread; reread != nil {
		if err := reread(ctx); err != nil {
			return 0, err
		}
	}
	return t.retention(), nil
}

// retention returns how much history must stay.
func (t *tenant) retention() time.Duration {
	retention := t.host.cfg.Retention()
	t.reading.Lock()
	defer t.reading.Unlock()
	for _, cutoff := range t.cutoffs {
		retention = max(retention, t.host.now()-cutoff)
	}
	return retention
}
