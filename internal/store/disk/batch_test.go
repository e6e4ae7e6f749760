package disk

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestItemsThatComeTogetherShareTheirWorkAndItsFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var b batcher[time.Duration]
		var all sync.WaitGroup
		sizes := make(chan int, 3)
		for _, at := range []time.Duration{0, Linger - 1, Linger + 1} { // the last comes while the work for the others runs
			all.Go(func() {
				time.Sleep(at)
				err := b.do(at, func(items []time.Duration) error {
					sizes <- len(items)
					if time.Sleep(time.Second); slices.Contains(items, 0) {
						return io.ErrShortWrite
					}
					return nil
				})
				if errors.Is(err, io.ErrShortWrite) != (at < Linger) {
					t.Errorf("the item that came at %v got %v", at, err)
				}
			})
		}
		all.Wait()
		if got := [2]int{<-sizes, <-sizes}; got != [2]int{2, 1} {
			t.Errorf("the batches had %v items", got)
		}
	})
}
