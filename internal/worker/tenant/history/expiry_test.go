package history

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
)

func TestAReminderLastsUntilItsBranchIsDeleted(t *testing.T) {
	t.Parallel()
	s := memory.New()
	cache, err := pages.NewCache(pages.Config{Storage: s, Dir: t.TempDir(), MemoryBytes: 32 << 20, DiskBytes: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		visits := map[string]int{}
		j := &Janitor{Storage: s, Cache: cache, Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }, Logger: slog.New(slog.DiscardHandler)}
		j.Expire = func(_ context.Context, name string, _ time.Time) (bool, error) {
			mu.Lock()
			defer mu.Unlock()
			if visits[name]++; visits[name] == 2 {
				return false, errors.New("its writer is down")
			}
			return name == "slow" && visits[name] > 2, nil // at first it is still being made
		}
		for _, name := range []string{"slow", "never-made"} {
			if err := Remind(t.Context(), s, name, time.Now().Add(time.Hour).Unix()); err != nil {
				t.Fatal(err)
			}
		}
		pass := func(minutes int) {
			for range minutes {
				time.Sleep(time.Minute)
				j.Round(t.Context())
			}
		}
		if pass(59); len(visits) > 0 {
			t.Errorf("early visits: %v", visits)
		}
		pass(3 * 24 * 60)
		due, err := s.Due(t.Context(), 1<<60, 10)
		if visits["slow"] != 3 || visits["never-made"] > 25 || len(due) > 0 || err != nil {
			t.Errorf("the visits were %v, and %v are left (%v)", visits, due, err)
		}
	})
}
