package feed_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
)

func TestOnlyASyncThatNeverCatchesUpFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, d := newRig(t, nil), new(device)
		r.exec("CREATE TABLE t(v)")
		commit := func() { r.exec("INSERT INTO t VALUES (1)"); time.Sleep(250 * time.Millisecond) }
		sync := func() {
			for done := false; !done; {
				done = must(d.askFrames(r))
			}
			if !bytes.Equal(essence(d.file), r.essence()) {
				t.Fatal("a sync has ended without the last commit")
			}
		}
		for range 60 {
			commit()
			sync()
		}
		var err error
		began := time.Now()
		for i := 1; i < 80 && err == nil; i++ {
			if commit(); i%15 == 0 {
				r.checkpoint(time.Hour)
			}
			_, err = d.askFrames(r)
		}
		if took := time.Since(began); api.CodeOf(err) != api.Unavailable || took < 10*time.Second {
			t.Fatalf("after %v, the sync has got %v", took, err)
		}
		for range 6 {
			if _, err := d.askFrames(r); err == nil {
				t.Fatal("one of libSQL's own retries lets the sync go on")
			}
		}
		sync()
	})
}
