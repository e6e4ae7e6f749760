package tenant

import (
	"context"
	"testing"

	"paddock/internal/base/pace"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func TestALookAtAWaitingTenantsHeadMayBePutOff(t *testing.T) {
	deferrable := false
	watched := storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		deferrable = storage.IsDeferrable(ctx)
		return run(ctx)
	})
	h := &Host{cfg: Config{Storage: watched}, arrivals: newArrivals(1)}
	if h.lookUp(t.Context(), pace.Wake, "a"); !deferrable {
		t.Error("it passes its group's gate")
	}
}
