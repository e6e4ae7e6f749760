package room

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneCallThatNeverEndsIsAHangAndManyThatDoAreNot(t *testing.T) {
	var d Disk
	work := func(length time.Duration) (hung bool) {
		for range length / time.Second {
			call := d.Begin()
			hung = d.Look(time.Second)
			call.End()
		}
		return hung
	}
	if work(3 * hungAfter) {
		t.Fatal("a busy disk counts as hung")
	}
	stuck := d.Begin()
	if work(hungAfter) || !work(2*time.Second) || !errors.Is(d.Fits(0), ErrHung) {
		t.Fatal("the hang wasn't noticed at its time")
	}
	stuck.End()
	if work(time.Second) || d.Hung() {
		t.Fatal("the disk is well again")
	}
}

func TestAwaitGivesUpOnlyOnAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Disk
		returns, result := make(chan error), make(chan error, 1)
		defer close(returns)
		go func() { result <- d.Await(func() error { return <-returns }) }()
		synctest.Wait()
		d.Look(hungAfter)
		if synctest.Wait(); len(result) > 0 {
			t.Fatal(<-result)
		}
		d.Begin()
		d.Look(hungAfter)
		d.Look(hungAfter)
		if err := <-result; !errors.Is(err, ErrHung) {
			t.Fatal(err)
		}
	})
}
