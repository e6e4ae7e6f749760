package store

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// uploadTogether sends many uploads at once to a group that takes a second to give each the same answer.
func uploadTogether(ctx context.Context, answer error) (errs [100]error, took time.Duration) {
	c, began := newClient(nil, first), time.Now()
	var uploads sync.WaitGroup
	for i := range errs {
		uploads.Go(func() {
			errs[i] = c.upload(ctx, &request{op: opPut, name: tenant(i)}, func(context.Context, []string, time.Duration) error {
				time.Sleep(time.Second)
				return answer
			})
		})
	}
	uploads.Wait()
	return errs, time.Since(began)
}

func TestNoUploadFailsForWaitingBehindOthersThatAreStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errs, took := uploadTogether(t.Context(), nil)
		if must(t, errors.Join(errs[:]...)); took < 2*callTimeout {
			t.Errorf("they took only %v, so none has waited for long", took)
		}
	})
}

func TestUploadsToAGroupThatStoresNoneFailInACallsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errs, took := uploadTogether(t.Context(), errUnavailable)
		for i, err := range errs {
			if !errors.Is(err, context.DeadlineExceeded) || took > callTimeout+time.Second {
				t.Fatalf("upload %d got %v, and they took %v", i, err, took)
			}
		}
	})
}

func TestAnUploadWaitsNoLongerThanItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = callTimeout + 20*time.Second
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		if errs, took := uploadTogether(ctx, nil); errors.Join(errs[:]...) == nil || took > wait+time.Second {
			t.Errorf("they took %v", took)
		}
	})
}
