//go:build faults

package disk

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"paddock/internal/base/fault"
)

func TestAFailedFsyncOfAHoleFailsTheDisk(t *testing.T) {
	d, err := Open(t.TempDir(), "owner", slog.New(slog.DiscardHandler))
	must(t, err)
	defer d.Close()
	d.stopHoles()
	must(t, d.PutFile("key", []byte("data")))
	d.DeleteFile("key", 0)
	fault.Set(fault.Plan{SyncFails: true})
	defer fault.Set(fault.Plan{})
	if d.makeHoles(t.Context()) == nil || !errors.Is(d.Err(), syscall.EIO) {
		t.Errorf("the disk's error is %v", d.Err())
	}
}
