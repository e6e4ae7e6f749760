package tenant

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
)

func TestALargeWriteWaitsForStorageOutsideTheWriteTurn(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	uploading, ended := make(chan struct{}), make(chan error)
	f.storage.beforePut.Store(new(sync.OnceFunc(func() { close(uploading) })))
	f.storage.hangs.Store(true)
	f.storage.hidesHeads.Store(true)
	go func() {
		large := request("a", call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (randomblob(1500000))"))
		large.Patience = time.Minute
		_, err := f.send(large)
		ended <- err
	}()
	<-uploading
	f.expect("a", "INSERT INTO t VALUES ('small')", "")
	f.storage.hangs.Store(false)
	f.storage.hidesHeads.Store(false)
	if err := <-ended; err != nil {
		t.Errorf("once storage was back, the large write got %v", err)
	}
	f.expect("a", "SELECT group_concat(length(n)) = '5,1500000' FROM t", "1")
}

func TestAConcurrentInsertWaitsForStorageWithoutTheRowIDs(t *testing.T) {
	f := newFleet(t, 3, Config{Cluster: stub{concurrent: true}})
	f.create("a")
	f.expect("a", "CREATE TABLE cold AS SELECT randomblob(3000) v FROM generate_series(1, 8000)", "")
	f.kill(0) // so that a worker which lacks those pages takes over
	f.expect("a", "INSERT INTO t VALUES ('small')", "")
	f.settle("a")
	f.storage.hangs.Store(true)
	f.storage.unreadable.Store(true)
	f.storage.hidesHeads.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	var stalled sync.WaitGroup
	stalled.Go(func() {
		req := request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE", "INSERT INTO t SELECT 1 UNION ALL SELECT sum(length(v)) FROM cold"))
		req.Patience = time.Minute
		if _, err := f.workers[2].router.Serve(ctx, req); err == nil {
			t.Error("it needed no storage")
		}
	})
	f.eventually("storage counts as down", func() bool {
		f.expect("a", "INSERT INTO t VALUES ('small')", "")
		return t.Failed() || slices.ContainsFunc(f.workers, func(w *worker) bool {
			held := w.lookup("a")
			return held != nil && held.outage.down()
		})
	})
	cancel()
	stalled.Wait()
	f.storage.hangs.Store(false)
	f.storage.unreadable.Store(false)
	f.storage.hidesHeads.Store(false)
	f.expect("a", "SELECT group_concat(DISTINCT n) FROM t", "small")
}

func TestStorageThatIsOnlySlowDoesNotCountAsDownAgainAndAgain(t *testing.T) {
	for latency, want := range map[time.Duration]int{time.Second: 0, 2500 * time.Millisecond: 1, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			var o outage
			probe := func(ctx context.Context) error {
				ctxtime.Sleep(ctx, latency)
				return ctx.Err()
			}
			end, outages, was := make(chan struct{}), 0, false
			for range 9 * time.Second / lookEvery {
				o.suspect(probe, end)
				time.Sleep(lookEvery)
				synctest.Wait()
				if !was && o.down() {
					outages++
				}
				was = o.down()
			}
			if outages != want || was != (latency == time.Hour) {
				t.Errorf("storage that takes %v was down %d times, and at the end: %v", latency, outages, was)
			}
			close(end)
			time.Sleep(time.Minute) // for the probe to end
		})
	}
}
