package backup

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"paddock/internal/base/lease"
)

func TestATenantThatIsRenamedDuringARunIsUnderItsNewName(t *testing.T) {
	asIfLarge(t)
	for _, first := range []bool{true, false} {
		r, names := newRig(t), someNames(2*namesAtOnce)
		if !first {
			r.touch("zzz-old")
			r.mustRun()
		}
		r.touch(append(names, "zzz-old")...)
		rename := sync.OnceFunc(func() {
			r.touch("0-new")
			r.remove("zzz-old")
		})
		r.place.before.Store(new(func(key string) error {
			if strings.HasPrefix(key, filesFolder) {
				rename()
			}
			return t.Context().Err()
		}))
		s, err := Load(t.Context(), r.place, r.mustRun().Snapshot)
		r.must(err)
		_, old := s.find(t.Context(), r.place, "zzz-old")
		if _, err := s.find(t.Context(), r.place, "0-new"); err != nil && old != nil {
			t.Errorf("the snapshot has neither name: %v", err)
		}
	}
}

func TestARestoreNamesTheTenantsThatMayHaveBeenDeletedAfterItsMoment(t *testing.T) {
	r := newRig(t)
	r.touch("early", "late", "reused", "stays")
	r.mustRun()
	r.remove("early")
	r.mustRun()
	r.ahead.Add(1e9)
	r.remove("late")
	r.remove("reused")
	r.touch("reused")
	s, err := Load(t.Context(), r.place, r.mustRun().Snapshot)
	r.must(err)
	view, err := viewOf(t.Context(), r.place, s)
	r.must(err)
	dropped, err := view.droppedSince(t.Context(), s.Cut().Until)
	if err != nil || len(dropped) != 2 || dropped[0].Name != "late" || dropped[0].Replaced || dropped[1].Name != "reused" || !dropped[1].Replaced {
		t.Errorf("it names %v: %v", dropped, err)
	}
}

func TestATenantThatIsArchivedDuringAnyScanIsUnderOneOfItsNames(t *testing.T) {
	for archivings := 1; archivings <= int(lastRescan)+1; archivings++ {
		r := newRig(t)
		r.touch("gone", "m1", "m2", "m3", "zeta")
		r.mustRun()
		r.remove("gone")
		var mu sync.Mutex
		var archived []lease.TenantID
		r.listing.Store(func(after string) { // between two pages
			mu.Lock()
			defer mu.Unlock()
			if after != "" && after < "zeta" && len(archived) < archivings && r.scans.Load() == int64(len(archived))+1 {
				r.touch(fmt.Sprint("a", len(archived)))
				archived = append(archived, r.tenants["zeta"].id)
				r.remove("zeta")
				r.touch("zeta")
			}
		})
		s, err := Load(t.Context(), r.place, r.mustRun().Snapshot)
		r.must(err)
		zeta, err := s.find(t.Context(), r.place, "zeta")
		if r.must(err); len(archived) != archivings {
			t.Fatalf("it was archived %d times, and not %d", len(archived), archivings)
		}
		for i, id := range archived {
			if _, err := s.find(t.Context(), r.place, fmt.Sprint("a", i)); err != nil && zeta.head.Tenant != id {
				t.Errorf("of %d, archive %d is under neither name: %v", archivings, i, err)
			}
		}
	}
}

func TestATipKeepsARenamedTenantUntilItsForkIsCopied(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("old", 1)
	c.sleep("old")
	c.catchUp()
	c.snapshot()
	has := func(name string) bool {
		s, err := Load(t.Context(), c.place, "")
		c.must(err)
		_, err = s.find(t.Context(), c.place, name)
		return err == nil
	}
	copying := make(chan struct{})
	release := sync.OnceFunc(func() { close(copying) })
	defer release()
	c.place.before.Store(new(func(key string) error {
		if strings.HasPrefix(key, filesFolder) {
			<-copying
		}
		return t.Context().Err()
	}))
	c.commits("new", 1)
	c.sleep("new")
	c.mu.Lock()
	c.delete("old", c.worker())
	c.mu.Unlock()
	f := c.followers[0]
	c.roundsUntil(func() bool { // the deletion has been fetched
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.deletions) > 0 || !f.copies["old"].exists()
	})
	for range 3 {
		if c.round(); !has("old") || has("new") {
			t.Fatalf("while the fork is being copied, the tip has the old name: %t, and the new: %t", has("old"), has("new"))
		}
	}
	release()
	if c.catchUp(); has("old") || !has("new") {
		t.Errorf("afterwards it has the old name: %t, and the new: %t", has("old"), has("new"))
	}
}
