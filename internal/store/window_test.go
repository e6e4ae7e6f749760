package store

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// uploadFor has more uploaders share a window than it can admit, and returns how many uploads began, and the most at once.
func uploadFor(w *window, span, each time.Duration, fail bool) (count, widest int) {
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	var mu sync.Mutex
	running := 0
	note := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		running, count = running+change, count+max(change, 0)
		widest = max(widest, running)
	}
	var uploaders sync.WaitGroup
	for range 2 * widestWindow {
		uploaders.Go(func() {
			for ctx.Err() == nil && w.enter(ctx) == nil {
				began := time.Now()
				note(1)
				time.Sleep(each)
				note(-1)
				w.leave(began, slowAfter, fail)
			}
		})
	}
	uploaders.Wait()
	return count, widest
}

func TestUploadsNarrowUnderCongestionAndWidenAfterIt(t *testing.T) {
	for name, fail := range map[string]bool{"slow": false, "failing": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWindow()
				if _, widest := uploadFor(w, time.Second, 10*time.Millisecond, false); widest != widestWindow || w.patience() != 0 {
					t.Errorf("with prompt stores, %d ran at once, with a patience of %s", widest, w.patience())
				}
				uploadFor(w, 20*time.Second, time.Second, fail)
				if count, widest := uploadFor(w, time.Minute, time.Second, fail); count < 15 || count > 30 || widest != 1 || w.patience() == 0 {
					t.Errorf("in a congested minute, %d began, %d at once, with a patience of %s", count, widest, w.patience())
				}
				if _, widest := uploadFor(w, 5*time.Second, 10*time.Millisecond, false); widest != widestWindow {
					t.Errorf("afterwards only %d ran at once", widest)
				}
				if w.running != 0 || w.waiting.Len() != 0 {
					t.Errorf("%d turns and %d places are left over", w.running, w.waiting.Len())
				}
			})
		})
	}
}
