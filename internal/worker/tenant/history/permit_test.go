package history_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/damage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/tags"
)

func (s *tagged) withTaggedHistory() {
	s.write(receipt.Stamped, 0, 16*pages.PageSize)
	s.tag("closed")
	s.checkpoint(false)
	s.write(receipt.Stamped, 0, 16*pages.PageSize)
	s.checkpoint(true)
}

func (s *tagged) edit(name string, change func(*lease.Head)) {
	_, err := storage.Update(s.Context(), s.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		change(&head)
		return head, nil
	})
	must(s.T, err)
}

func TestNothingOfADeletedTenantIsErasedWhileItsRecordIsDamaged(t *testing.T) {
	for name, spoil := range map[string]func(*lease.Head){
		"manifest": func(h *lease.Head) { h.Manifest = h.Manifest[:len(h.Manifest)/2] },
		"record":   func(h *lease.Head) { h.Settings = h.Settings[:1] },
		"settings": func(h *lease.Head) { h.Settings = append(h.Settings[:len(h.Settings)-1:len(h.Settings)-1], 1, 0xff) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newTagged(t)
				s.withTaggedHistory()
				s.pass(10 * time.Second)
				s.delete()
				s.pass(10 * time.Second)
				kept, err := deleted.Named(t.Context(), s.storage, "books")
				must(t, err)
				var sound lease.Content
				s.edit(kept[0].Key(), func(h *lease.Head) { sound = h.Content; spoil(h) })

				watch := damage.NewWatch(s.storage)
				j := s.janitorOn(watch)
				for range 3 {
					time.Sleep(time.Hour)
					j.Round(t.Context())
				}
				must(t, j.Cache.Close())
				if named := watch.Found(); named[kept[0].Key()] == "" {
					t.Errorf("the janitor reports %v", named)
				}
				s.edit(kept[0].Key(), func(h *lease.Head) { h.Content = sound })
				s.pass(time.Hour)
				s.wantTags(true)
			})
		})
	}
}

func TestNothingExpiresUntilTheRecordIsConfirmed(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newTagged(t)
			s.withTaggedHistory()
			if s.pass(10 * time.Second); isDeleted {
				s.delete()
			}
			s.change(func(r *cluster.Record) { r.Tags = nil; r.NoteOldCopy() }) // so the tag ends by its own time
			s.pass(1000 * time.Hour)
			source := s.source()
			if s.wantTags(true); source.OnlyTags || source.Manifest.Oldest.Number != 0 {
				t.Errorf("history has expired: %+v", source.Manifest)
			}
			must(t, source.Cache.Close())

			s.change((*cluster.Record).Confirm)
			s.pass(time.Hour)
			if !isDeleted {
				s.wantOnlyThePresent()
			} else if left := s.stored(); len(left) > 0 {
				t.Errorf("%d bytes are left", len(left))
			}
		})
	}
}

func TestAPurgeErasesTagsThatDamageHidesOnlyIfItSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTagged(t)
		s.withTaggedHistory()
		s.pass(10 * time.Second)
		source := s.source()
		defer source.Cache.Close()
		lostTable, lostHead := source, source
		lostTable.Cache, lostHead.Keeping.Damage = pagestest.NewCache(t, memory.New()), errors.New("damaged")
		defer lostTable.Cache.Close()
		for _, tenant := range []history.Source{lostTable, lostHead} {
			purge := func(named ...string) api.Code {
				return api.CodeOf(history.CheckPurge(t.Context(), tenant.Cache, tags.Permit{Tenant: tenant.Tenant, AsOf: time.Now()}, named))
			}
			if unasked, asked := purge("closed"), purge("closed", api.UnreadableTags); unasked != api.Kept || asked != "" {
				t.Errorf("a purge gets %q, and with consent %q", unasked, asked)
			}
			if tenant.Keeping.Hold = new(api.LegalHold); purge("closed", api.UnreadableTags) != api.Kept {
				t.Error("consent overrides a hold")
			}
		}
	})
}
