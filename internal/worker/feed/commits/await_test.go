package commits

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func TestAColdTenantsFollowersSeldomReadItsHead(t *testing.T) {
	t.Parallel()
	for news, most := range map[News]int32{Quiet: 5, Gone: 40, Appended: 40} { // its home is sound, down, or a superseded writer
		synctest.Test(t, func(t *testing.T) {
			var reads atomic.Int32
			h := &History{
				Storage: storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
					reads.Add(1)
					return run(ctx)
				}),
				Home: func(string) string { return "home" },
				Listen: func(_ context.Context, _ string, _ Wait, most time.Duration) News {
					if news == Quiet {
						time.Sleep(most)
					}
					return news
				},
			}
			var followers sync.WaitGroup
			for range 100 {
				followers.Go(func() {
					tail := &Tail{Name: "acme"}
					for began := time.Now(); time.Since(began) < 10*time.Second; {
						if next, err := h.Await(t.Context(), tail, 2*time.Second); next != tail || err != nil {
							t.Errorf("got %v and %v", next, err)
							return
						}
					}
				})
			}
			if followers.Wait(); reads.Load() == 0 || reads.Load() > most {
				t.Errorf("with news %d, 100 followers read it %d times in 10 s", news, reads.Load())
			}
		})
	}
}
