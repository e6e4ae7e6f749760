package admin

import (
	"context"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/store"
)

const (
	// A call that has failed after explainAfter has run out of time. Any sooner refusal has its reason, and must stay quick.
	explainAfter = 2 * time.Second
	// explainWait still lets the answer come within the promise of 10 s.
	explainWait = 300 * time.Millisecond
)

// Explain adds to the error of a call that has timed out which stores are full, if any are. Whoever met their refusal is
// often another worker, and is still trying.
func (f *Fleet) Explain(ctx context.Context, failure error, took time.Duration) error {
	if failure == nil || took < explainAfter || f == nil || f.Stores == nil {
		return failure
	}
	refusal := call.AsRefusal(failure)
	if refusal.Code != api.Unavailable && refusal.Code != api.OutcomeUnknown || refusal.Message == api.Late {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, explainWait)
	defer cancel()
	stores, _ := f.Stores.Status(ctx) // those that have answered will do
	var full []string
	for _, s := range stores {
		if s.Detail == store.DiskFull {
			full = append(full, s.Name)
		}
	}
	if len(full) == 0 {
		return failure
	}
	return &api.Error{Code: refusal.Code, Message: fmt.Sprintf("%s. These stores' disks are full: %s. See `paddock status`", refusal.Message, names(full))}
}
