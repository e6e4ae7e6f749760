package picker

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

func TestTheFirstAnswerAfterASharedStallAbandonsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New([]string{"first", "second"}, nil, nil)
		first, second := p.given[0], p.given[1]
		first.checking.Store(true) // so that neither is dialled
		second.checking.Store(true)
		const stall = 2 * time.Second
		time.Sleep(stall)
		first.Answered()
		if second.silent(stall) {
			t.Error("a worker is left in the instant that another answers")
		}
		time.Sleep(tick)
		if !second.silent(stall + tick) {
			t.Error("a worker that stays silent isn't left")
		}
	})
}

// onFakeTime gives test workers that are never dialled.
func onFakeTime(t *testing.T, workers int, test func(*testing.T, *Picker)) {
	synctest.Test(t, func(t *testing.T) {
		p := New(strings.Split("abcdefgh"[:workers], ""), nil, nil)
		for _, w := range p.given {
			w.checking.Store(true)
			w.askingReady.Store(true)
		}
		test(t, p)
	})
}

// watchFor returns when and why a request left w within so long. It calls answer at every tick.
func watchFor(length time.Duration, w *Worker, due time.Time, answer func(waited time.Duration)) (after time.Duration, why error) {
	start := time.Now()
	defer time.Sleep(tick)
	ctx, watch := w.Watch(context.Background(), nil, Times{start, due})
	defer watch.Stop()
	for time.Since(start) < length {
		answer(time.Since(start))
		select {
		case <-ctx.Done():
			return time.Since(start), context.Cause(ctx)
		case <-time.After(tick):
		}
	}
	return length, nil
}

func TestOnlyRunningSQLOutlastsItsDueTime(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		quietFrom, quietUntil time.Duration // the only worker
		want                  error
	}{
		"always heard":             {0, 0, nil},
		"quiet while the SQL runs": {3000 * ms, 6000 * ms, nil},
		"never heard":              {0, time.Hour, ErrOverdue},
		"quiet at the start":       {0, 2000 * ms, ErrOverdue},
		"quiet as its hold ends":   {9100 * ms, time.Hour, ErrOverdue},
	} {
		onFakeTime(t, 1, func(t *testing.T, p *Picker) {
			w := p.given[0]
			after, why := watchFor(12*time.Second, w, time.Now().Add(10*time.Second), func(waited time.Duration) {
				if waited < test.quietFrom || waited >= test.quietUntil {
					w.Answered()
				}
			})
			if !errors.Is(why, test.want) || why != nil && (after < 9800*ms || after > 9900*ms) {
				t.Errorf("%s: %v after %v", name, why, after)
			}
		})
	}
}

func TestALostMachineCostsOneSilence(t *testing.T) {
	onFakeTime(t, 8, func(t *testing.T, p *Picker) {
		for _, w := range p.given {
			w.Answered()
		}
		lost, alive := p.given[0], p.given[5]
		var requests sync.WaitGroup
		for _, later := range []time.Duration{0, 3 * tick} {
			requests.Go(func() {
				time.Sleep(later)
				after, why := watchFor(time.Minute, lost, time.Time{}, func(time.Duration) { alive.Answered() })
				if next := p.Survivor(); !errors.Is(why, ErrSilent) || later+after > health.ClientSilence+tick/2 || next != alive {
					t.Errorf("%v after %v and %v, and then %s", why, later, after, next.URL)
				}
			})
		}
		requests.Wait()
	})
}

func TestTheSharesOfAdjacentUnfitWorkersAreSpreadEvenly(t *testing.T) {
	onFakeTime(t, 8, func(t *testing.T, p *Picker) {
		for _, w := range p.given[:6] {
			p.health.SetReady(w.URL, false)
		}
		picks := map[string]int{}
		for range 10_000 {
			picks[p.Pick("").URL]++
		}
		if len(picks) != 2 || picks["g"] < 4500 || picks["h"] < 4500 {
			t.Error(picks)
		}
	})
}

// scripted answers each health check as its script says.
type scripted func(*http.Request) error

func (s scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := s(r); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestARequestIsNotTakenForRunningOnAWorkerThatHasRebooted(t *testing.T) {
	const back = 8 * time.Second
	for name, test := range map[string]struct {
		check scripted // the one that the outage catches, once the worker is back
		want  error
	}{
		"paused": {func(*http.Request) error { return nil }, nil},
		"reset":  {func(*http.Request) error { return syscall.ECONNRESET }, ErrOverdue},
		"hung":   {func(r *http.Request) error { <-r.Context().Done(); return r.Context().Err() }, ErrOverdue},
	} {
		onFakeTime(t, 1, func(t *testing.T, p *Picker) {
			w, start := p.given[0], time.Now()
			p.checks.Transport = scripted(func(r *http.Request) error {
				time.Sleep(back - time.Since(start))
				return test.check(r)
			})
			time.AfterFunc(6*time.Second, func() { w.checking.Store(false) })
			after, why := watchFor(12*time.Second, w, start.Add(10*time.Second), func(waited time.Duration) {
				if waited < 5*time.Second || waited >= back {
					w.Answered()
				}
			})
			if !errors.Is(why, test.want) || why != nil && after > 9900*time.Millisecond {
				t.Errorf("%s: %v after %v", name, why, after)
			}
			time.Sleep(2 * checkFor)
		})
	}
}

func TestACheckThatSucceedsOnANewConnectionShowsAReboot(t *testing.T) {
	var checks atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if checks.Add(1) == 3 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	w := New([]string{server.URL}, nil, nil).given[0]
	for i, want := range []bool{false, false, true} {
		if status := w.head("/healthz"); status != http.StatusOK || w.mayHaveRebooted(time.Hour) != want {
			t.Errorf("check %d gave %d, and a reboot is not %v", i, status, want)
		}
	}
}

func TestACrowdOfWatchesNeedsNoGoroutinesAndNoneIsLate(t *testing.T) {
	onFakeTime(t, 1, func(t *testing.T, p *Picker) {
		const crowd = 5000
		before, times := runtime.NumGoroutine(), Times{time.Now(), time.Now().Add(time.Second)}
		var requests []context.Context
		for range crowd {
			ctx, watch := p.given[0].Watch(context.Background(), nil, times)
			defer watch.Stop()
			requests = append(requests, ctx)
		}
		time.Sleep(2 * tick)
		if more := runtime.NumGoroutine() - before; more > crowd/10 {
			t.Errorf("%d watches have %d goroutines", crowd, more)
		}
		time.Sleep(time.Until(times.Due) - wayBack + lookEvery)
		for _, ctx := range requests {
			if why := context.Cause(ctx); !errors.Is(why, ErrOverdue) {
				t.Fatalf("just before it is due, a request has ended with %v", why)
			}
		}
	})
}

func TestSQLThatIsReportedToRunOutlastsItsWorkersHiccups(t *testing.T) {
	const ms = time.Millisecond
	for _, quiet := range [][2]time.Duration{{0, 1000 * ms}, {9000 * ms, 10100 * ms}} {
		onFakeTime(t, 1, func(t *testing.T, p *Picker) {
			w, start := p.given[0], time.Now()
			ctx, watch := w.Watch(t.Context(), nil, Times{start, start.Add(10 * time.Second)})
			for ; time.Since(start) < 30*time.Second; time.Sleep(tick) {
				if waited := time.Since(start); waited < quiet[0] || waited >= quiet[1] {
					w.Answered()
					watch.Running(max(0, waited-time.Second))
				}
			}
			if err := context.Cause(ctx); err != nil {
				t.Errorf("after a silence of %v: %v", quiet, err)
			}
			watch.Stop()
			time.Sleep(tick)
		})
	}
}

func TestAComparisonDoesNotWaitForAnotherWorkerThatIsCutOffToo(t *testing.T) {
	for range 20 { // whom it asks first is drawn at random
		onFakeTime(t, 3, func(t *testing.T, p *Picker) {
			w, start := p.given[0], time.Now()
			w.compare(func(ctx context.Context, asked *Worker) bool {
				if asked != p.given[2] {
					<-ctx.Done()
				}
				return ctx.Err() == nil
			})
			if took := time.Since(start); took > time.Second || w.usable() {
				t.Errorf("after %v the worker is still used: %v", took, w.usable())
			}
			time.Sleep(tick)
		})
	}
}

// Such requests have come from another worker that failed, so they are the last to have been sent.
func TestRequestsThatAreDueDoNotWaitForACrowdToLeaveASilentWorker(t *testing.T) {
	onFakeTime(t, 2, func(t *testing.T, p *Picker) {
		const crowd = 5000
		watch := func(left time.Duration) (requests []context.Context) {
			for range crowd {
				ctx, _ := p.given[0].Watch(context.Background(), nil, Times{time.Now(), time.Now().Add(left)})
				requests = append(requests, ctx)
			}
			return requests
		}
		waiting := func(requests []context.Context) int {
			return len(slices.DeleteFunc(slices.Clone(requests), func(ctx context.Context) bool { return ctx.Err() != nil }))
		}
		pass := func(length time.Duration) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Millisecond) {
				p.given[1].Answered()
			}
		}
		p.given[0].Answered()
		fresh := watch(10 * time.Second)
		pass(tick)
		old := watch(health.ClientSilence)
		pass(health.ClientSilence - wayBack + lookEvery)
		if late, paced := waiting(old), waiting(fresh); late > 0 || paced < crowd/2 {
			t.Errorf("%d that are due still wait, and %d that have time", late, paced)
		}
		if pass(2 * time.Second); waiting(fresh) > 0 {
			t.Errorf("%d never left", waiting(fresh))
		}
	})
}

func TestAWorkerWhoseCheckHangsGetsOnlyRequestsThatHaveNoOtherWay(t *testing.T) {
	onFakeTime(t, 2, func(t *testing.T, p *Picker) {
		picked := func(when, preferred, want string) {
			t.Helper()
			urls := map[string]bool{}
			for range 100 {
				urls[p.Pick(preferred).URL] = true
			}
			if got := strings.Join(slices.Sorted(maps.Keys(urls)), ""); got != want {
				t.Errorf("%s, requests go to %q, want %q", when, got, want)
			}
		}
		answer := make(chan struct{})
		p.checks.Transport = scripted(func(*http.Request) error { <-answer; return nil })
		p.given[0].checking.Store(false)
		p.given[0].check()
		time.Sleep(timing.Probe - time.Millisecond)
		picked("while a check is young", "", "ab")
		time.Sleep(time.Millisecond)
		picked("once it hangs", "", "b")
		picked("for its own tenants", "a", "a")
		p.given[1].Fail()
		picked("when the other has failed", "", "a")
		p.given[1].Answered()
		close(answer)
		time.Sleep(2 * tick)
		picked("after its answer", "", "ab")
	})
}
