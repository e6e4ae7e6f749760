package backup

import (
	"runtime"
	"testing"
)

func TestANameCanBeFoundFromALockedThread(t *testing.T) {
	r := newRig(t)
	r.touch("acme")
	view, err := OpenView(t.Context(), r.place, Cut{Snapshot: r.mustRun().Snapshot})
	r.must(err)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, ok, err := view.Find(t.Context(), "acme"); !ok {
		t.Errorf("it isn't found: %v", err)
	}
}
