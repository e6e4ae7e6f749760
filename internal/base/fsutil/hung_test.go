//go:build faults

package fsutil

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/room"
)

func TestAReadOfATemporaryFileThatAloneHangsIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &room.Disk{Free: func() int64 { return 1 << 40 }}
		room.SetLocal(disk)
		defer room.SetLocal(nil)
		f, err := CreateTemp(t.TempDir(), "test")
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(f.Truncate(tempBlock), f.file.Close()); err != nil { // closed, so that the kernel's cache can't answer
			t.Fatal(err)
		}
		fault.Set(fault.Plan{ReadDelay: time.Hour})
		defer fault.Set(fault.Plan{})
		result := make(chan error, 1)
		go func() {
			_, err := f.ReadAt(make([]byte, 1), 0)
			result <- err
		}()
		synctest.Wait()
		for range 10 {
			disk.Look(time.Second)
		}
		if synctest.Wait(); !disk.Hung() || len(result) == 0 || !errors.Is(<-result, ErrTempFile) {
			t.Errorf("the read wasn't given up, and hung is %v", disk.Hung())
		}
		if time.Sleep(2 * time.Hour); disk.Look(time.Second) {
			t.Error("the disk still counts as hung after the read has returned")
		}
	})
}
