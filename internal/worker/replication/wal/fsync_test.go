//go:build faults

package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"paddock/internal/base/fault"
)

func TestWhatAStartFindsAfterAFailedFsyncSurvivesAPowerCut(t *testing.T) {
	for _, restarts := range []int{0, 1, 2} {
		dir, r := t.TempDir(), rand.New(rand.NewPCG(9, 10))
		l := openLog(t, dir)
		want := l.add(r, 5, 1000)
		l.sync()
		failed := make(chan error)
		l.cfg.Failed = func(err error) { failed <- err }
		fault.Set(fault.Plan{SyncFails: true})
		l.add(r, 1, 30_000)
		if err := <-failed; !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		l.mustClose()
		fault.Set(fault.Plan{})

		for range restarts {
			l = openLog(t, dir)
			want = slices.Concat(l.found, l.add(r, 1, 1000))
			l.mustClose()
		}
		if err := fault.PowerCut(dir); err != nil {
			t.Fatal(err)
		}
		l = openLog(t, dir)
		if !slices.EqualFunc(l.found, want, stored.equal) {
			t.Errorf("after %d restarts and a power cut, the log has %d entries, want %d", restarts, len(l.found), len(want))
		}
		l.mustClose()
	}
}
