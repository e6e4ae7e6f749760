package backup

import (
	"strings"
	"sync"
	"testing"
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
	r.touch("early", "late", "stays")
	r.mustRun()
	r.remove("early")
	r.mustRun()
	r.ahead.Add(1e9)
	r.remove("late")
	s, err := Load(t.Context(), r.place, r.mustRun().Snapshot)
	r.must(err)
	view, err := viewOf(t.Context(), r.place, s)
	r.must(err)
	dropped, err := view.droppedSince(t.Context(), s.Cut().Until)
	if err != nil || len(dropped) != 1 || dropped[0].Name != "late" {
		t.Errorf("it names %v: %v", dropped, err)
	}
}
