//go:build faults

package store

import (
	"strings"
	"testing"

	"paddock/internal/base/fault"
	"paddock/internal/store/disk"
)

// The plan is the whole process's, so this test runs alone.
func TestAnIdleStoreWhoseFsyncsHangIsNotUp(t *testing.T) {
	r := newRig(t, first)
	fault.Set(fault.Plan{SyncDelay: disk.StallAfter * 5 / 4})
	defer fault.Set(fault.Plan{})
	r.await("the status to name the disk", func() bool {
		all, err := r.Status(t.Context())
		must(t, err)
		return all[0].State != Up && strings.Contains(all[0].Detail, "fsyncs") && all[0].Remedy != ""
	})
}
