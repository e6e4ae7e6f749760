package keys

import (
	"context"
	"errors"
	"maps"
	"slices"
)

// This file tells operators which keys can't be had.

// maxTroubles keeps a worker's report small when a key service is down.
const maxTroubles = 100

// Probe asks the key service for a record's key, even one that is in memory, and doesn't keep it. Its errors are as those of [Ring.Key].
func (r *Ring) Probe(ctx context.Context, record Record) error {
	_, err := r.services.unwrap(ctx, &record, forTenants)
	return err
}

// Troubles says, for the first few tenants by name, why a key service has failed to give their keys in about the last minute.
func (r *Ring) Troubles() map[string]string {
	all := map[string]string{}
	r.mu.RLock()
	for _, f := range r.failures {
		if failed, is := errors.AsType[serviceError](f.err); is && !errors.Is(failed.cause, errRate) {
			all[failed.tenant] = failed.answer.Message
		}
	}
	r.mu.RUnlock()
	for _, tenant := range slices.Sorted(maps.Keys(all))[min(len(all), maxTroubles):] {
		delete(all, tenant)
	}
	return all
}
