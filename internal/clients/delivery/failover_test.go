package delivery

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
)

// No port has such a number, so the health checks dial nothing.
const writer, standby, other = "http://127.0.0.1:70001", "http://127.0.0.1:70002", "http://127.0.0.1:70003"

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
			r := &Request{Kind: Pipeline, Method: http.MethodPost, Tenant: rand.Text(), Writer: writer, Lease: 1}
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
			if n > crowd/8 {
				t.Errorf("%d arrived within 10 ms, at %v", n, at)
			}
		}
		time.Sleep(time.Minute)
	})
}

// A queuedCrowd has waited for places at a writer, which has just failed. None of it has been sent.
type queuedCrowd struct {
	*Sender
	ends recipient

	mu       sync.Mutex
	arrivals map[string][]time.Time
}

const queued, places = 500, 40

func withQueuedCrowd(t *testing.T, answerTakes time.Duration, test func(t *testing.T, c *queuedCrowd, hangUp func())) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := New(Config{URLs: []string{writer, standby, other}, RetryFor: timing.Hold, KeepPromise: true, MaxConns: queued, ShareFrom: 2 * queued})
		c := &queuedCrowd{Sender: s, ends: make(recipient, 2*queued), arrivals: map[string][]time.Time{}}
		s.http.Transport = fakeWorkers(func(url string) error {
			c.mu.Lock()
			c.arrivals[url] = append(c.arrivals[url], time.Now())
			c.mu.Unlock()
			time.Sleep(answerTakes)
			return nil
		})
		s.workers.Worker(standby).Answered()
		s.workers.Worker(other).Answered()
		to := &s.waysTo(s.workers.Worker(writer)).direct
		to.throttle = newThrottle(places, &s.backlog)
		turns := make([]pace.Turn, places)
		for i := range turns {
			turns[i], _ = to.gate.TryEnter()
		}
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		for range queued {
			r := &Request{Kind: Pipeline, Method: http.MethodPost, Tenant: rand.Text(), Writer: writer}
			r.Standbys[0].way = &s.waysTo(s.workers.Worker(standby)).direct
			s.Start(ctx, r, c.ends)
		}
		to.worker.Fail()
		for i := range turns {
			turns[i].End(pace.Unfelt)
		}
		synctest.Wait()
		test(t, c, hangUp)
		time.Sleep(time.Minute)
		if len(c.ends) > 0 || to.gate.UnderWay() > 0 || s.backlog.requests.Load() != 0 {
			t.Errorf("%d ended twice, %d kept their places, and %d count as held up", len(c.ends), to.gate.UnderWay(), s.backlog.requests.Load())
		}
	})
}

// await returns once all have succeeded, each after one attempt.
func (c *queuedCrowd) await(t *testing.T) {
	t.Helper()
	for range queued {
		if err := <-c.ends; err != nil {
			t.Error(err)
		}
	}
	if sent := len(c.arrivals[writer]) + len(c.arrivals[standby]); sent != queued || len(c.arrivals[other]) > 0 {
		t.Errorf("%d requests were sent %d times to their tenant's members, and %d times elsewhere", queued, sent, len(c.arrivals[other]))
	}
}

// densest returns the most requests that came to a worker in less than the span.
func (c *queuedCrowd) densest(url string, span time.Duration) (most int) {
	for i, at := range c.arrivals[url] {
		end, _ := slices.BinarySearchFunc(c.arrivals[url], at.Add(span), time.Time.Compare)
		most = max(most, end-i)
	}
	return most
}

func TestRequestsThatQueuedForAFailedWorkerGoToItsStandbyAFewAtATime(t *testing.T) {
	t.Parallel()
	withQueuedCrowd(t, time.Millisecond, func(t *testing.T, c *queuedCrowd, _ func()) {
		start := time.Now()
		c.await(t)
		if took, most := time.Since(start), c.densest(standby, 10*time.Millisecond); took > time.Second || most > queued/4 || len(c.arrivals[writer]) > 0 {
			t.Errorf("they took %v, %d came within 10 ms, and %d went to the failed worker", took, most, len(c.arrivals[writer]))
		}
	})
}

func TestRequestsThatWereLeavingAWorkerThatRecoversStillPassItsThrottle(t *testing.T) {
	t.Parallel()
	const answerTakes = 100 * time.Millisecond
	withQueuedCrowd(t, answerTakes, func(t *testing.T, c *queuedCrowd, _ func()) {
		c.workers.Worker(writer).Answered()
		c.await(t)
		if most := c.densest(writer, answerTakes); most == 0 || most > places {
			t.Errorf("a worker with %d places had %d requests at once", places, most)
		}
	})
}

func TestARequestThatIsGivenUpAsItLeavesIsInDoubtOnlyIfItWasSent(t *testing.T) {
	t.Parallel()
	withQueuedCrowd(t, time.Millisecond, func(t *testing.T, c *queuedCrowd, hangUp func()) {
		time.Sleep(20 * time.Millisecond)
		hangUp()
		unapplied := 0
		for range queued {
			if err := <-c.ends; err != nil && !errors.Is(err, ErrOutcomeUnknown) {
				unapplied++
			}
		}
		if sent := len(c.arrivals[standby]); unapplied == 0 || sent+unapplied != queued {
			t.Errorf("of %d, %d were sent, and %d are said not to have been applied", queued, sent, unapplied)
		}
	})
}

func TestATenantsRequestsWaitBehindOneThatLooksForItsWriter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const requests, lasts = 400, 4 * time.Second
		s, _ := New(Config{URLs: []string{writer, standby}, RetryFor: timing.Hold, KeepPromise: true, MaxConns: requests, ShareFrom: 2 * requests})
		start, inVain, ends := time.Now(), atomic.Int32{}, make(recipient, requests)
		s.http.Transport = fakeWorkers(func(string) error {
			if time.Since(start) >= lasts {
				return nil
			}
			inVain.Add(1)
			return io.ErrUnexpectedEOF
		})
		for range requests {
			s.Start(t.Context(), &Request{Kind: Pipeline, Method: http.MethodPost, Tenant: "acme"}, ends)
			time.Sleep(lasts / requests)
		}
		for range requests {
			if err := <-ends; err != nil {
				t.Error(err)
			}
		}
		if took := time.Since(start); inVain.Load() > 25 || took > lasts+searchPauses.Last || s.searches.Open() > 0 {
			t.Errorf("%d attempts were in vain, the last request ended after %v, and %d searches are left", inVain.Load(), took, s.searches.Open())
		}
		time.Sleep(time.Minute)
	})
}
