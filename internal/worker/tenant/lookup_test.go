package tenant

import (
	"context"
	"slices"
	"testing"

	"paddock/internal/base/pace"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// optionsSeen keeps those of its last read.
type optionsSeen struct {
	storage.Storage
	opts []storage.ReadOption
}

func (s *optionsSeen) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	s.opts = opts
	return s.Storage.Read(ctx, name, opts...)
}

func TestALookAtAWaitingTenantsHeadMayBePutOff(t *testing.T) {
	watched := &optionsSeen{Storage: memory.New()}
	h := &Host{cfg: Config{Storage: watched}, arrivals: newArrivals(1)}
	if h.lookUp(t.Context(), pace.Wake, "a"); !slices.Contains(watched.opts, storage.Deferrable) {
		t.Error("it passes its group's gate")
	}
}
