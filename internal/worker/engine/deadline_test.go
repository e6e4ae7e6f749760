package engine_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine"
)

func TestAWaitForACoreEndsAtTheDeadline(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	e := newEngine(t)
	runtime.GOMAXPROCS(2)
	const endless, tenants = `SELECT count(*) FROM generate_series(1, 1e15)`, 6
	for _, inTransaction := range []bool{false, true} {
		var reports sync.WaitGroup
		var streams []*stream
		for range tenants {
			s := newTenant(t, e, counter).stream()
			if inTransaction {
				s.script(`BEGIN`).script(increment)
			}
			streams = append(streams, s)
		}
		refused := make(chan *stream, tenants)
		for _, s := range streams {
			reports.Go(func() {
				s.patience = 100 * time.Millisecond
				if _, err := s.try(execute(increment), execute(endless)); api.CodeOf(err) == api.Overloaded {
					refused <- s
				}
			})
		}
		select {
		case s := <-refused:
			if s.patience = 0; inTransaction {
				if results, err := s.try(execute(increment), execute(`COMMIT`)); err == nil && results[1].String() == "" {
					t.Error("the rest of its transaction committed")
				}
			}
			s.tn.stream().want(count, "0")
		case <-time.After(20 * time.Second):
			t.Error("none was refused")
		}
		for _, s := range streams {
			s.tn.Close()
		}
		reports.Wait()
	}
}

func TestAWaitForMemoryEndsAtTheDeadline(t *testing.T) {
	const blob = `SELECT length(randomblob(5e6))`
	e := newSmallEngine(t, 2<<20)
	holder, tn := newTenant(t, e, counter), newTenant(t, e, counter)
	_, err := holder.View(t.Context(), func(script *engine.Script) error { // it keeps the only claim that may be of any size
		_, err := script.Query(blob)
		for _, s := range []*stream{tn.stream(), tn.stream().script(`BEGIN`).script(increment)} {
			s.patience = 100 * time.Millisecond
			began := time.Now()
			if results, err := s.try(execute(blob)); api.CodeOf(err) != api.Overloaded || time.Since(began) > time.Minute {
				t.Errorf("got %v, %v after %v", results, err, time.Since(began))
			}
		}
		return err
	})
	must(t, err)
	tn.stream().want(blob, "5000000")
}

func TestReportsThatWaitInACrowdHoldNoMemory(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	e := newEngine(t)
	runtime.GOMAXPROCS(2)
	const report = `WITH b AS MATERIALIZED (SELECT randomblob(2e6) AS x) SELECT count(*) FROM b CROSS JOIN generate_series(1, 1e15) WHERE length(x) > 0`
	const tenants = 12
	var reports sync.WaitGroup
	defer reports.Wait()
	var streams []*stream
	for range tenants {
		s := newTenant(t, e, counter).stream()
		s.patience, streams = time.Hour, append(streams, s)
		defer s.tn.Close()
	}
	for _, s := range streams {
		reports.Go(func() { _, _ = s.try(execute(report)) })
	}
	// The claims only grow, unless waiting reports give theirs up. None ends while so many wait.
	for began, most := time.Now(), int64(0); ; time.Sleep(time.Millisecond) {
		waiting, bytes := e.Running()
		if most = max(most, bytes); waiting >= tenants-2 && bytes < most*3/4 {
			return
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("%d wait, with %d bytes of at most %d", waiting, bytes, most)
		}
	}
}
