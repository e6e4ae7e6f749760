//go:build faults

package store

import (
	"errors"
	"testing"

	"paddock/internal/base/fault"
	"paddock/internal/storage"
)

// It can't be parallel, since every disk in the process is full.
func TestAnUploadToFullStoresEndsWithThatReason(t *testing.T) {
	r := newRig(t, first)
	fault.Set(fault.Plan{DiskFull: true})
	defer fault.Set(fault.Plan{})
	if err := r.PutFile(t.Context(), "acme", 1, "1-a", content(1)); !errors.Is(err, storage.ErrFull) {
		t.Errorf("it gave %v", err)
	}
}
