package damage_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/damage"
	"paddock/internal/worker/keys"
)

func TestADamagedHeadIsKnownFromWhenItIsMetUntilItIsMended(t *testing.T) {
	key := keys.Record{Name: keys.NameOf("acme", crypt.KeyID{1}), Wrapped: []byte("wrapped")}
	mended := map[string]lease.Head{"acme": {}, key.Name: key.Head(), storage.DeletedName("acme", 1): {Deleted: true}}
	for way, meet := range map[string]func(context.Context, storage.Storage, string) error{
		"read": func(ctx context.Context, s storage.Storage, name string) error {
			_, err := s.Read(ctx, name)
			return err
		},
		"claim": func(ctx context.Context, s storage.Storage, name string) error {
			_, err := s.Claim(ctx, name, lease.Number(time.Now().Hour()+1))
			return err
		},
		"list": func(ctx context.Context, s storage.Storage, name string) error {
			_, err := s.List(ctx, storage.Query{Prefix: name, Limit: 1})
			return err
		},
	} {
		for name, sound := range mended {
			t.Run(way+" "+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := memory.New()
					watch := damage.NewWatch(s)
					go watch.Run(t.Context())
					step := func(err error, want ...string) {
						t.Helper()
						time.Sleep(time.Hour)
						if got := slices.Collect(maps.Keys(watch.Found())); err != nil || !slices.Equal(got, want) {
							t.Fatalf("it knows of %q, and not of %q (%v)", got, want, err)
						}
					}
					head := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}}
					head.Settings = []byte{0xff}
					step(s.Publish(t.Context(), name, head))
					step(meet(t.Context(), watch, name), name)
					sound.Version = lease.Version{Lease: 2, Seq: 1}
					step(s.Publish(t.Context(), name, sound))
					step(meet(t.Context(), watch, name))
				})
			})
		}
	}
}

// spoilt lists one head as a bucket does whose checksum fails.
type spoilt struct{ storage.Storage }

func (spoilt) List(_ context.Context, q storage.Query) (storage.Page, error) {
	if !q.KeepUnreadable {
		return storage.Page{}, storage.ErrDamaged
	}
	return storage.Page{Entries: []storage.Entry{{Name: "acme", Unreadable: true}}}, nil
}

func TestAHeadThatFailsAListingIsKnown(t *testing.T) {
	watch := damage.NewWatch(spoilt{})
	page, err := watch.List(t.Context(), storage.Query{Limit: 1})
	if err == nil || len(page.Entries) > 0 || watch.Found()["acme"] == "" {
		t.Errorf("the listing gave %v and %v, and the watch has %v", page, err, watch.Found())
	}
}
