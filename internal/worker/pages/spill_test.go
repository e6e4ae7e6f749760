//go:build faults

package pages

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/room"
	"paddock/internal/worker/pages/pagefile"
)

func TestASpillThatHangsIsGivenUpAndOverwritesNoLaterPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := openSpillFile(filepath.Join(t.TempDir(), "spill"), 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		disk := &room.Disk{Free: func() int64 { return 1 << 40 }}
		room.SetLocal(disk)
		defer room.SetLocal(nil)
		fault.Set(fault.Plan{WriteDelay: time.Hour})
		defer fault.Set(fault.Plan{})
		hung := make(chan error)
		go func() {
			_, err := s.write(&page{1})
			hung <- err
		}()
		synctest.Wait()
		probe := disk.Begin()
		disk.Look(time.Minute)
		if err := <-hung; !errors.Is(err, room.ErrHung) {
			t.Fatalf("the write that hangs gave %v", err)
		}

		probe.End()
		fault.Set(fault.Plan{})
		later := &page{2}
		if _, err := s.write(later); !errors.Is(err, room.ErrHung) {
			t.Fatalf("a write to the same slot gave %v", err)
		}
		if disk.Look(time.Second) {
			t.Fatal("the disk still counts as hung")
		}
		if _, err := s.write(later); !errors.Is(err, room.ErrHung) {
			t.Fatalf("with the first still under way, it gave %v", err)
		}

		time.Sleep(2 * time.Hour)
		slot, err := s.write(later)
		if err := errors.Join(err, s.read(slot, pagefile.Hash(later), new(page))); err != nil {
			t.Fatalf("once the first had returned: %v", err)
		}
	})
}
