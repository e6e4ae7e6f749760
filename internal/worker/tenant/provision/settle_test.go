package provision_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/tenant/provision"
)

// lagging reads from the stores that an opening's head never reached.
type lagging struct{ storage.Storage }

func (s lagging) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := s.Storage.Read(ctx, name, opts...)
	state.Head = lease.Head{Version: lease.Version{Lease: 1, Seq: 1}}
	return state, err
}

func TestSettlingShowsAWriterThatOnlyItsClaimFinds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := lagging{memory.New()}
		if err := s.Publish(t.Context(), "acme", lease.Head{Version: lease.Version{Lease: 2, Seq: 1}, Members: []lease.Member{{Node: "writer"}}}); err != nil {
			t.Fatal(err)
		}
		if head, err := provision.New(s, nil, "", nil).Settled(t.Context(), "acme"); !errors.Is(err, provision.ErrUnsettled) || head.Cold() {
			t.Errorf("got %+v and %v", head, err)
		}
	})
}
