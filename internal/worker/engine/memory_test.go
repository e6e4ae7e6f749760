package engine_test

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine"
)

func newSmallEngine(t *testing.T, busyMemory int64) *engine.Engine {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), BusyMemory: busyMemory})
	must(t, err)
	t.Cleanup(e.Close)
	return e
}

// There is memory for only one of these at a time, so most are undone and run again.
func TestStatementsShortOfMemoryAllEndAndApplyOnce(t *testing.T) {
	e := newSmallEngine(t, 2<<20)
	var tenants sync.WaitGroup
	for range 8 {
		tn := newTenant(t, e, counter)
		tenants.Go(func() {
			sort := execute(`SELECT count(*) FROM (SELECT DISTINCT hex(zeroblob(100)) || value FROM generate_series(1, 20000))`)
			results, err := tn.stream().try(execute(increment), sort, execute(count))
			if err != nil || results[1].String() != "20000" || results[2].String() != "1" {
				t.Errorf("got %v, %v", results, err)
			}
		})
	}
	tenants.Wait()
}

func TestOpenTransactionsAreRefusedToWhoeverHasMost(t *testing.T) {
	e := newSmallEngine(t, 32<<20)
	greedy, neighbour := newTenant(t, e, counter), newTenant(t, e, counter)
	neighbour.name = "neighbour"
	neighbour.moveTo(e)
	fill := func() (open []*stream) {
		for {
			s := greedy.stream()
			if _, err := s.try(execute(`BEGIN TRANSACTION READONLY`), execute(count)); err != nil {
				equal(t, api.CodeOf(err), api.Overloaded)
				return open
			}
			open = append(open, s)
		}
	}
	open := fill()
	equal(t, len(open) > 1 && len(open) < 100, true)
	neighbour.stream().script(`BEGIN;`+increment).script(`COMMIT`).want(count, "1")
	for _, s := range open {
		s.want(count, "0")
		s.send(closeStream)
	}
	equal(t, len(fill()), len(open))
}

func TestWaitingForACoreIsNotSQLTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	e := newEngine(t)
	runtime.GOMAXPROCS(2)
	const report, tenants = `SELECT count(*) FROM generate_series(1, 500000)`, 40
	start := time.Now()
	newTenant(t, e, counter).stream().want(report, "500000")
	limit := time.Since(start) * tenants / 2
	var reports sync.WaitGroup
	for range tenants {
		tn := newTenant(t, e, counter)
		tn.SetLimits(engine.Limits{SQLTime: limit})
		reports.Go(func() {
			if results, err := tn.stream().try(execute(report)); err != nil || results[0].String() != "500000" {
				t.Errorf("got %v, %v", results, err)
			}
		})
	}
	reports.Wait()
}

func TestOneCallClaimsItsMemoryBeforeItTakesIt(t *testing.T) {
	e := newSmallEngine(t, 2<<20)
	const blob = `SELECT length(randomblob(5e6))`
	// A script that doesn't end keeps the only claim that may be of any size.
	holder, held, release := newTenant(t, e, counter), make(chan bool), make(chan bool)
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() {
		_, err := holder.View(t.Context(), func(s *engine.Script) error {
			_, err := s.Query(blob)
			close(held)
			<-release
			return err
		})
		if err != nil {
			t.Error(err)
		}
	})
	<-held
	tn := newTenant(t, e, counter)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, _, err := tn.Serve(ctx, tn.request("", tn.stream().body(execute(blob))), nil)
	// Such a wait is reported again and again, or a router would take a delayed request for lost.
	patient, leave := context.WithTimeout(t.Context(), time.Minute)
	defer leave()
	req, reports := tn.request("", tn.stream().body(execute(blob))), 0
	req.Log = reportingLog{req.Log, func() {
		if reports++; reports == 10 {
			leave()
		}
	}}
	_, _, left := tn.Serve(patient, req, nil)
	close(release)
	is(t, err, context.DeadlineExceeded)
	is(t, left, context.Canceled)
	tn.stream().want(blob, "5000000")
}

type reportingLog struct {
	engine.Log
	report func()
}

func (l reportingLog) Busy() { l.report() }

func TestARaisedResultLimitCountsOnlyAsFarAsTheWorkersMemory(t *testing.T) {
	tn := newTenant(t, newEngineWith(t, engine.Config{StatementMemory: 40 << 20}), counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 30})
	got := tn.stream().want(`SELECT zeroblob(1000000) FROM generate_series(1, 50)`, "RESPONSE_TOO_LARGE")
	equal(t, strings.Contains(got.Error.Message, "result_bytes = 41943040"), true)
}
