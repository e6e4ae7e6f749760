package parallel_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
)

var errFailed = errors.New("failed")

func TestResultsKeepTheItemsOrderHoweverTheCallsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, waits := time.Now(), []time.Duration{3, 1, 2}
		got := parallel.Map(waits, func(d time.Duration) time.Duration { time.Sleep(d); return d })
		if !slices.Equal(got, waits) || time.Since(start) != 3 {
			t.Errorf("got %v after %v", got, time.Since(start))
		}
	})
}

func TestACallThatFailsGivesNoAnswer(t *testing.T) {
	got := parallel.Answers([]string{"up", "down"}, func(node string) (int, error) {
		return len(node), map[string]error{"down": errFailed}[node]
	})
	if !maps.Equal(got, map[string]int{"up": 2}) {
		t.Errorf("got %v", got)
	}
}

func TestEachKeepsItsLimitAndGoesOnAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := parallel.Each(2, []error{errFailed, nil, nil, nil, nil}, func(err error) error { time.Sleep(time.Second); return err })
		if !errors.Is(err, errFailed) || time.Since(start) != 3*time.Second {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}

func TestAFailureEndsTheOtherTries(t *testing.T) {
	err := parallel.Try(t.Context(), parallel.All, []bool{false, true}, func(ctx context.Context, fails bool) error {
		if fails {
			return errFailed
		}
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(err, errFailed) {
		t.Errorf("got %v", err)
	}
}

func TestSharedWorkOutlastsTheCallerThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flights singleflight.Group
		var runs atomic.Int64
		work := func() (int64, error) { ctxtime.Sleep(t.Context(), time.Minute); return runs.Add(1), nil }
		short, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := parallel.Share(short, &flights, "", work); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the first caller got %v", err)
		}
		if got, err := parallel.Share(t.Context(), &flights, "", work); got != 1 || err != nil {
			t.Errorf("the second caller got run %d, %v", got, err)
		}
	})
}
