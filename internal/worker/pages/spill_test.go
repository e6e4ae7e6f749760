//go:build faults

package pages

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/crypt"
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
		if !disk.Look(time.Second) {
			t.Fatal("the disk counts as well, though the write still hangs")
		}
		room.SetLocal(&room.Disk{Free: disk.Free}) // which knows of no hang, as when it is a hole that is late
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

func TestASpillThatAloneHangsIsNoticedAndSlowOnesAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := openSpillFile(filepath.Join(t.TempDir(), "spill"), 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		disk := &room.Disk{Free: func() int64 { return 1 << 40 }}
		room.SetLocal(disk)
		defer room.SetLocal(nil)
		defer fault.Set(fault.Plan{})
		write := func(takes time.Duration) error {
			fault.Set(fault.Plan{WriteDelay: takes})
			result := make(chan error, 1)
			go func() {
				_, err := s.write(&page{1})
				result <- err
			}()
			for len(result) == 0 {
				time.Sleep(time.Second)
				disk.Look(time.Second)
				synctest.Wait()
			}
			return <-result
		}
		for range 10 {
			if err := write(4 * time.Second); err != nil {
				t.Fatalf("a slow write gave %v", err)
			}
		}
		if err := write(time.Minute); !errors.Is(err, room.ErrHung) {
			t.Errorf("the write that hangs gave %v", err)
		}
		time.Sleep(time.Minute)
	})
}

func TestTheSpillFileIsEncrypted(t *testing.T) {
	t.Cleanup(crypt.EncryptScratch())
	path := filepath.Join(t.TempDir(), "spill")
	s, err := openSpillFile(path, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	var written, read page
	copy(written[:], "DE89370400440532")
	slot, writeErr := s.write(&written)
	disk, diskErr := os.ReadFile(path)
	if err := errors.Join(writeErr, diskErr, s.read(slot, pagefile.Hash(&written), &read)); err != nil || read != written || bytes.Contains(disk, written[:16]) {
		t.Fatalf("the page is in the clear or has changed, or %v", err)
	}
}
