package deleted_test

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
)

// goBack gives the name an earlier head, and leaves the records, as a loss of stores can.
func (s *story) goBack(to lease.Head) {
	_, err := storage.Update(s.Context(), s.storage, name, func(lease.Number, lease.Head) (lease.Head, error) { return to, nil })
	s.must(err)
	s.alive = &life{id: to.Tenant}
}

func TestRecordsOfALostHistoryHarmNoLaterDeletion(t *testing.T) {
	for _, sameTenant := range []bool{true, false} {
		for _, age := range []time.Duration{retention / 2, 2 * retention} {
			synctest.Test(t, func(t *testing.T) {
				s := newStory(t)
				s.write()
				first, err := s.storage.Read(s.Context(), name)
				s.must(err)
				for range 2 {
					s.write()
					s.delete(true)
					s.records()
				}
				s.pass(age)
				back := lease.Head{Tenant: lease.NewTenantID(), Born: first.Head.Born}
				if sameTenant {
					back.Tenant = first.Head.Tenant
				}
				s.goBack(back)
				s.write()
				s.delete(true)
				for _, wait := range []time.Duration{time.Minute, retention * 3 / 4} {
					s.pass(wait)
					records := s.records()
					if len(records) == 0 {
						t.Fatal("the deleted tenant isn't kept")
					}
					s.holds(records[len(records)-1].Head, s.marks)
				}
			})
		}
	}
}

func TestAnEndedRecordErasesNoFileOfAKeptOne(t *testing.T) {
	s := newStory(t)
	s.write()
	s.delete(true)
	s.must(deleted.Keep(s.Context(), s.storage, name, lease.Head{Version: lease.Version{Lease: 99}, Tenant: lease.NewTenantID(), Born: 2, Deleted: true}, time.Now()))
	key := deleted.Tenant{Name: name, Head: lease.Head{Born: 2}}.Key()
	state, err := s.storage.Read(s.Context(), key)
	s.must(err)
	stale, err := deleted.Read(key, state.Head)
	s.must(err)
	if deleted.Erase(s.Context(), s.storage, stale) == nil {
		t.Error("it didn't wait for the tombstone's record")
	}
	s.pass(0)
	kept := s.records()[0]
	s.must(deleted.Erase(s.Context(), s.storage, stale))
	s.holds(kept.Head, s.marks)
}

func TestTheRecordOfAPurgeThatStorageHasUndoneIsLeftForLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.write()
		first, err := s.storage.Read(s.Context(), name)
		s.must(err)
		s.delete(true)
		s.purgeOldest()
		s.goBack(first.Head)
		s.pass(time.Minute)
		if due, err := s.storage.Due(s.Context(), time.Now().Add(time.Minute).Unix(), 10); err != nil || len(due) > 0 {
			t.Errorf("%v are still due: %v", due, err)
		}
		s.holds(first.Head, s.marks)
	})
}

func TestRecordsThatCantBeTidiedHoldUpNoPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.janitor.Logger = slog.New(slog.DiscardHandler)
		for i := range 2100 {
			damaged := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Content: lease.Content{SweepAt: 1}}
			s.must(s.storage.Publish(s.Context(), deleted.Tenant{Name: fmt.Sprint("t", i)}.Key(), damaged))
		}
		s.write()
		s.delete(false)
		for range 3 {
			s.pass(time.Second)
		}
		if files, err := s.storage.ListFiles(s.Context(), name); err != nil || len(files) > 0 {
			t.Errorf("the purged tenant has %v: %v", files, err)
		}
	})
}

func TestAnUndeleteThatWasKilledLeavesTheJanitorNothingToFailAt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.write()
		s.delete(true)
		kept := s.records()[0]
		tombstone, err := storage.Update(s.Context(), s.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
			head.SweepAt = time.Now().Add(time.Hour).Unix()
			return head, nil
		})
		s.must(err)
		s.must(deleted.Outlast(s.Context(), s.storage, name, tombstone, time.Now()))
		s.pass(time.Second)
		if due, err := s.storage.Due(s.Context(), time.Now().Unix(), 10); err != nil || len(due) > 0 {
			t.Errorf("%v are still due: %v", due, err)
		}
		s.holds(kept.Head, s.marks)
	})
}

func TestALostRecordCanBePutBack(t *testing.T) {
	for _, janitorFirst := range []bool{false, true} {
		tell(t, func(s *story) {
			s.delete(true)
			var pending lease.Head
			_, err := storage.Update(s.Context(), s.storage, name, func(n lease.Number, head lease.Head) (lease.Head, error) {
				pending = head
				pending.Lease = n
				return deleted.Emptied(name, head), nil // as if the record had been made
			})
			s.must(err)
			if janitorFirst {
				s.wait(time.Minute)
			}
			s.write()
			s.wait(time.Minute)
			s.delete(false)
			s.wait(time.Minute)
			s.must(deleted.Keep(s.Context(), s.storage, name, pending, time.Now()))
			s.check()
		})
	}
}
