package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
)

func shed(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(api.Overloaded.Status())
	_ = json.NewEncoder(w).Encode(&api.Error{Code: api.Overloaded, Message: "no", Shed: true})
}

func TestAShedCallGoesToItsWriterAgain(t *testing.T) {
	writer := startWorker(t, shed, shed, answer(executed))
	other := startWorker(t, answer(executed, api.HeaderWriter, "w", api.HeaderWriterURL, writer.URL))
	db := connect(t, 0, other.URL).Tenant("a")
	for range 2 {
		if _, err := db.Exec(t.Context(), "x"); err != nil {
			t.Fatal(err)
		}
	}
	if direct, forwarded := writer.sent(api.HeaderThrottled), other.sent(api.HeaderKey); len(direct) != 3 || direct[0] == "" || len(forwarded) != 1 {
		t.Errorf("the writer got %q, and the other worker %q", direct, forwarded)
	}
}

// callAtOnce makes so many calls in each of so many goroutines, and returns how many were refused for overload.
func callAtOnce(t *testing.T, w *worker, callers, each int) int {
	c, err := New(Config{URLs: []string{w.URL}, MaxConns: 8})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var refused atomic.Int64
	var running sync.WaitGroup
	for i := range callers {
		running.Go(func() {
			for range each {
				switch _, err := c.Tenant(fmt.Sprint("t", i%10)).Exec(t.Context(), "x"); {
				case Code(err) == api.Overloaded:
					refused.Add(1)
				case err != nil:
					t.Error(err)
				}
			}
		})
	}
	running.Wait()
	return int(refused.Load())
}

func TestABatchJobOnASaturatedWorkerGetsNoError(t *testing.T) {
	t.Parallel()
	var sends atomic.Int64
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * time.Millisecond)
		if sends.Add(1)%5 == 0 {
			shed(w, r)
		} else {
			answer(executed)(w, r)
		}
	})
	if refused := callAtOnce(t, w, 64, 15); refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}

func TestAFloodIsRefusedByTheClient(t *testing.T) {
	t.Parallel()
	const calls = 10_000
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(20 * time.Millisecond)
		shed(w, r)
	})
	if refused, sends := callAtOnce(t, w, calls, 1), len(w.sent(api.HeaderKey)); refused != calls || sends > calls/10 {
		t.Errorf("of %d calls, %d were refused, after %d sends", calls, refused, sends)
	}
}

// No call ends for seconds, so nothing but the calls that wait shows that the flood goes on.
// It doesn't run beside the other floods: for every 2 s that its calls take to start, another 512 get a place.
func TestTheCallsOfAFloodThatHasEndedAreNotRetriedForLong(t *testing.T) {
	const calls = 10_000
	release := make(chan struct{})
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		<-release
		answer(executed)(w, r)
	})
	c, _ := New(Config{URLs: []string{w.URL}, RetryFor: time.Hour})
	defer c.Close()
	var running sync.WaitGroup
	defer running.Wait()
	defer close(release)
	refused := make(chan struct{}, calls)
	for range calls {
		running.Go(func() {
			if _, err := c.Tenant("a").Exec(t.Context(), "x"); Code(err) == api.Overloaded {
				refused <- struct{}{}
			}
		})
	}
	for n, late := 0, time.After(time.Minute); n < calls*3/4; n++ {
		select {
		case <-refused:
		case <-late:
			t.Fatalf("after a minute, only %d calls have been refused", n)
		}
	}
}
