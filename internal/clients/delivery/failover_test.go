package delivery

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/timing"
)

type fakeWorkers func(url string) error

func (f fakeWorkers) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := f("http://" + r.URL.Host); err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}},
		ContentLength: -1, Body: io.NopCloser(strings.NewReader(`{"results":[]}`)),
	}, nil
}

func TestAFailedWorkersRequestsGoToItsStandbyAFewAtATime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const crowd = 1000
		// No port has such a number, so the health checks dial nothing.
		const writer, standby, other = "http://127.0.0.1:70001", "http://127.0.0.1:70002", "http://127.0.0.1:70003"
		s, _ := New(Config{URLs: []string{writer, standby, other}, RetryFor: timing.Hold, MaxConns: crowd / 4})
		var mu sync.Mutex
		arrivals, byTime := map[string]int{}, map[time.Duration]int{}
		failsAt := time.Now().Add(100 * time.Millisecond)
		s.http.Transport = fakeWorkers(func(url string) error {
			if url == writer {
				time.Sleep(time.Until(failsAt))
				return io.ErrUnexpectedEOF
			}
			mu.Lock()
			defer mu.Unlock()
			arrivals[url]++
			byTime[time.Since(failsAt).Truncate(10*time.Millisecond)]++
			return nil
		})
		s.workers.Worker(standby).Answered()
		s.workers.Worker(other).Answered()
		send := func() {
			r := &Request{Kind: Pipeline, Method: http.MethodPost, Tenant: "acme", Writer: writer, Lease: 1}
			r.Standbys[0].way = &s.waysTo(s.workers.Worker(standby)).direct
			if _, err := s.Send(t.Context(), r); err != nil {
				t.Error(err)
			}
		}
		var requests sync.WaitGroup
		for range crowd {
			requests.Go(send)
		}
		requests.Wait()
		if took := time.Since(failsAt); took > time.Second {
			t.Errorf("the last went on after %v", took)
		}
		if send(); arrivals[standby] != crowd+1 {
			t.Errorf("they, and one that came later, went to %v", arrivals)
		}
		for at, n := range byTime {
			if n > crowd/10 {
				t.Errorf("%d arrived within 10 ms, at %v", n, at)
			}
		}
		time.Sleep(time.Minute)
	})
}
