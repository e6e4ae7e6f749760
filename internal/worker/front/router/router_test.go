package router

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
	"paddock/internal/base/receipt"
	"paddock/internal/base/timing"
	"paddock/internal/worker/front/router/routing"
)

var (
	onB = lease.Route{Lease: 1, Writer: "b", Standbys: []string{"c", "d"}}
	onC = lease.Route{Lease: 2, Writer: "c", Standbys: []string{"d"}}
)

func request() *call.Request {
	return &call.Request{Tenant: "acme", Op: call.PipelineV2, Body: []byte("{}")}
}

// expect sends a request through worker a, and checks who answers.
func (f *fleet) expect(t *testing.T, writer string) []visit {
	t.Helper()
	answer, err := f.routers["a"].Serve(t.Context(), request())
	if err != nil || string(answer.Body) != writer {
		t.Fatalf("got %q, %v; want an answer from %s", answer.Body, err, writer)
	}
	return f.visits()
}

func refuse(code api.Code) func(context.Context, *call.Request) (call.Answer, error) {
	return func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{}, call.Refuse(code, "scripted")
	}
}

func sameKey(t *testing.T, visits []visit) {
	t.Helper()
	for _, v := range visits {
		if v.Key != visits[0].Key || v.Key.Class != receipt.Made {
			t.Fatalf("attempts carried keys %v and %v", visits[0].Key, v.Key)
		}
	}
}

func TestKnownRouteTakesOneHop(t *testing.T) {
	f := newFleet(t, onB, 0)
	f.expect(t, "b")
	if visits := f.expect(t, "b"); len(visits) != 1 {
		t.Fatalf("a second request visited %v", visits)
	}
	f.setRoute(onC)
	sameKey(t, f.expect(t, "c"))
	if visits := f.expect(t, "c"); len(visits) != 1 {
		t.Fatalf("a request after the move visited %v", visits)
	}
}

func TestColdTenantOpensAtTheFirstHomeThatCan(t *testing.T) {
	var table routing.Table
	table.SetHomes(placement.Apart(workers...))
	homes := table.Homes("acme")
	homes = slices.DeleteFunc(homes, func(home string) bool { return home == "a" })
	for name, fail := range map[string]func(*fleet, string){
		"dead":     func(f *fleet, node string) { f.peers[node].Close() },
		"refusing": func(f *fleet, node string) { f.on(node, refuse(api.Unavailable)) },
		"paused":   (*fleet).pause,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, lease.Route{}, 0)
			f.routers["a"].SetHomes(placement.Apart(homes...))
			fail(f, homes[0])
			f.expect(t, homes[1])
		})
	}
}

func TestMemberNeedsNoHome(t *testing.T) {
	f := newFleet(t, onB, 0)
	f.routers["a"].SetHomes(placement.Apart("c"))
	f.routers["a"].Member = func(string) lease.Route { return onB }
	if visits := f.expect(t, "b"); len(visits) != 1 {
		t.Fatalf("a member's first request visited %v", visits)
	}
}

func TestAMemberThatKnowsADeadWritersSuccessorSendsNobodyElsewhere(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onC, 0)
	f.routers["c"].Member = func(string) lease.Route { return onC }
	f.sever("c", "b")
	f.routers["a"].table.Learn("acme", onC)
	f.routers["c"].table.Learn("acme", onB)
	if visits := f.expect(t, "c"); len(visits) != 1 {
		t.Fatalf("the request visited %v", visits)
	}
}

func TestARequestLeavesAHomeThatFallsSilent(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, 0)
	a := f.routers["a"]
	a.SetHomes(placement.Apart("c"))
	f.on("c", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		f.pause("c")
		<-ctx.Done()
		return call.Answer{}, ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), timing.Hold)
	defer cancel()
	if answer, err := a.Serve(ctx, request()); err != nil || string(answer.Body) != "b" {
		t.Fatalf("got %q, %v", answer.Body, err)
	}
}

func TestSilentHomeIsPassedOver(t *testing.T) {
	f := newFleet(t, onB, 0)
	a := f.routers["a"]
	a.SetHomes(placement.Apart("c"))
	f.silence("a", "c")
	for !f.peers["a"].Late("c") {
		time.Sleep(time.Millisecond)
	}
	if visits := f.expect(t, "b"); slices.ContainsFunc(visits, func(v visit) bool { return v.node == "c" }) {
		t.Fatalf("the request visited %v", visits)
	}
}

// hiccups makes every worker late for as long as it is set.
type hiccups struct {
	routing.Peers
	late *atomic.Bool
}

func (h hiccups) Late(node string) bool { return h.late.Load() || h.Peers.Late(node) }

func TestRequestLeavesPausedWriterForItsSuccessor(t *testing.T) {
	f := newFleet(t, onB, 0)
	f.expect(t, "b")
	f.on("b", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		f.pause("b")
		f.setRoute(onC)
		<-ctx.Done()
		return call.Answer{}, ctx.Err()
	})
	sameKey(t, f.expect(t, "c"))
	if !f.peers["a"].Reachable("b") {
		t.Fatal("the request waited until the transport gave up on the writer")
	}
}

func TestRequestLeavesALiveWriterThatWasDeposedUnawares(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, 0)
	f.expect(t, "b")
	f.on("b", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		f.setRoute(onC)
		ctxtime.Sleep(ctx, timing.Hold)
		return call.Answer{}, call.Refuse(api.OutcomeUnknown, "no standby answers")
	})
	sameKey(t, f.expect(t, "c"))
}

func TestAFormerWriterThatIsSlowToReopenGetsNoRival(t *testing.T) {
	t.Parallel()
	f := newFleet(t, lease.Route{}, 0) // the others find the tenant cold
	f.routers["a"].table.Learn("acme", onB)
	f.on("b", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		ctxtime.Sleep(ctx, 3*time.Second)
		return call.Answer{Route: onB, Body: []byte("b")}, nil
	})
	f.routers["a"].table.Peers = neverLate{f.routers["a"].table.Peers}
	if visits := f.expect(t, "b"); len(visits) != 1 {
		t.Errorf("the request visited %v", visits)
	}
}

type neverLate struct{ routing.Peers }

func (neverLate) Late(string) bool { return false }

func TestLongQueryIsNoFailure(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, 300*time.Millisecond)
	f.routers["a"].table.Learn("acme", onB)
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		time.Sleep(2 * time.Second)
		return call.Answer{Route: onB, Body: []byte("b")}, nil
	})
	if visits := f.expect(t, "b"); len(visits) != 1 {
		t.Fatalf("it was sent %d times", len(visits))
	}
}

func TestLongQueryOutlastsALateProbe(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, 300*time.Millisecond)
	a := f.routers["a"]
	a.table.Learn("acme", onB)
	var hiccup atomic.Bool
	a.table.Peers = hiccups{neverLate{a.table.Peers}, &hiccup}
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		time.Sleep(2 * time.Second)
		hiccup.Store(true)
		time.Sleep(time.Second)
		return call.Answer{Route: onB, Body: []byte("b")}, nil
	})
	f.expect(t, "b")
}

func TestTheCallersDeadlineShortensAnAttemptsPatience(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	req := request()
	if _, err := f.routers["a"].Serve(ctx, req); err != nil || req.Patience > time.Minute {
		t.Fatalf("got %v, with a patience of %s", err, req.Patience)
	}
}

func TestRelayAroundPartialPartition(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, 0)
	f.expect(t, "b")
	f.silence("a", "b")
	f.silence("c", "b")
	sameKey(t, f.expect(t, "b"))
	f.expect(t, "b")
}

func TestRelayThroughAHomeWhenTheKnownStandbysAreCutOffToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, lease.Route{Lease: 1, Writer: "b", Standbys: []string{"c"}}, 0)
	f.routers["a"].SetHomes(placement.Apart("b", "c", "d"))
	f.expect(t, "b")
	f.sever("a", "b")
	f.sever("c", "b")
	f.expect(t, "b")
}

func TestAStaleStandbyHidesNoRelay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, onB, 0)
	f.expect(t, "b")
	f.on("c", func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{}, call.Elsewhere(lease.Route{Lease: onB.Lease - 1, Writer: "d", Standbys: []string{"c"}})
	})
	f.sever("a", "b")
	f.sever("c", "d")
	f.expect(t, "b")
}

// E4: whatever attempts meet, the client hears "not applied" only if none of them can commit.
func TestVerdictSpeaksForAllAttempts(t *testing.T) {
	f := newFleet(t, onB, 30*time.Millisecond)
	codes := []api.Code{api.Unavailable, api.OutcomeUnknown, api.Overloaded, api.Unauthorized, api.KeyExpired, api.TenantNotFound}
	rapid.Check(t, func(t *rapid.T) {
		script := rapid.SliceOfN(rapid.SampledFrom(codes), 1, 6).Draw(t, "refusals")
		var given []api.Code
		var stamps []int64
		for _, node := range workers {
			f.on(node, func(_ context.Context, req *call.Request) (call.Answer, error) {
				f.mu.Lock()
				defer f.mu.Unlock()
				code := script[min(len(given), len(script)-1)]
				given, stamps = append(given, code), append(stamps, req.Key.Stamp)
				return call.Answer{}, &call.Refusal{Code: code, Clock: 7}
			})
		}
		_, err := f.routers["a"].Serve(context.Background(), request())
		f.mu.Lock()
		defer f.mu.Unlock()
		doubtFrom := slices.Index(given, api.OutcomeUnknown)
		if doubtFrom < 0 {
			return
		}
		if api.CodeOf(err) != api.OutcomeUnknown {
			t.Fatalf("after %v the client was told %v", given, err)
		}
		if len(slices.Compact(stamps[doubtFrom:])) != 1 {
			t.Fatalf("the stamp changed after an attempt that may commit (E5): %v", stamps)
		}
	})
}

func TestRefusalsWithoutDoubtReachTheClient(t *testing.T) {
	for _, code := range []api.Code{api.Unavailable, api.Overloaded, api.Unauthorized, api.KeyReused} {
		f := newFleet(t, onB, time.Second)
		for _, node := range workers {
			f.on(node, refuse(code))
		}
		if _, err := f.routers["a"].Serve(t.Context(), request()); api.CodeOf(err) != code {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestOnlyTheWorkersOwnStampIsCorrected(t *testing.T) {
	f := newFleet(t, onB, 0)
	f.on("b", func(_ context.Context, req *call.Request) (call.Answer, error) {
		if req.Key.Stamp != 7 {
			return call.Answer{}, &call.Refusal{Code: api.KeyExpired, Clock: 7}
		}
		return call.Answer{Route: onB, Body: []byte("b")}, nil
	})
	f.expect(t, "b")
	req := request()
	req.Key = receipt.ClientKey(receipt.Stamped, "k", 1)
	if _, err := f.routers["a"].Serve(t.Context(), req); call.AsRefusal(err).Clock != 7 {
		t.Fatalf("a client's old stamp got %v", err)
	}
}

func TestStreamedAnswerArrivesWholeOrFails(t *testing.T) {
	f := newFleet(t, onB, 0)
	rest := bytes.Repeat([]byte("row\n"), 1<<20)
	for _, end := range []error{nil, errors.New("the snapshot was lost")} {
		f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
			return call.Answer{Route: onB, Body: []byte("head\n"), Rest: func(w io.Writer) error {
				_, err := w.Write(rest)
				return errors.Join(err, end)
			}}, nil
		})
		answer, err := f.routers["a"].Serve(t.Context(), &call.Request{Tenant: "acme", Op: call.Cursor})
		if err != nil || string(answer.Body) != "head\n" {
			t.Fatalf("got %q, %v", answer.Body, err)
		}
		var got bytes.Buffer
		if err := answer.Rest(&got); (err == nil) != (end == nil) || end == nil && !bytes.Equal(got.Bytes(), rest) {
			t.Fatalf("got %d bytes and %v, from a stream that ended with %v", got.Len(), err, end)
		}
	}
}

// A worker that can send but not hear never seems silent, and never learns of the request's patience.
func TestAskEndsEvenIfTheWorkerIgnoresItsPatience(t *testing.T) {
	f := newFleet(t, onB, 100*time.Millisecond)
	f.on("b", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		<-ctx.Done()
		return call.Answer{}, ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := f.routers["a"].Ask(ctx, "b", request()); err == nil || ctx.Err() != nil {
		t.Errorf("got %v, with the caller's own context at %v", err, ctx.Err())
	}
}

func TestTheSearchForASuccessorEndsWithTheRequestsTime(t *testing.T) {
	t.Parallel()
	const hold = 300 * time.Millisecond
	f := newFleet(t, onB, hold)
	f.routers["a"].table.Learn("acme", onB)
	for _, r := range f.routers {
		r.Locate = func(ctx context.Context, _ string) (lease.Route, error) { // as when storage is down
			<-ctx.Done()
			return lease.Route{}, ctx.Err()
		}
	}
	f.on("b", func(ctx context.Context, _ *call.Request) (call.Answer, error) {
		f.pause("b")
		<-ctx.Done()
		return call.Answer{}, ctx.Err()
	})
	start := time.Now()
	if _, err := f.routers["a"].Serve(t.Context(), request()); err == nil || time.Since(start) > hold+750*time.Millisecond {
		t.Fatalf("got %v after %s", err, time.Since(start))
	}
}

type hangUp struct{ atomic.Bool }

func (h *hangUp) HungUp() bool { return h.Load() }

func TestARequestWhoseClientHasGoneIsNotForwarded(t *testing.T) {
	f := newFleet(t, onB, 0)
	f.expect(t, "b")
	client := new(hangUp)
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		client.Store(true)
		f.setRoute(onC)
		return call.Answer{}, call.Refuse(api.OutcomeUnknown, "scripted")
	})
	// The first request's client goes during an attempt (E4), and the second's has gone before any.
	for i, want := range []api.Code{api.OutcomeUnknown, api.Unavailable} {
		req := request()
		req.Client = client
		_, err := f.routers["a"].Serve(t.Context(), req)
		visits := slices.DeleteFunc(f.visits(), func(v visit) bool { return v.node == "a" })
		if api.CodeOf(err) != want || len(visits) != 1-i {
			t.Errorf("request %d gave %v, and visited %v", i, err, visits)
		}
	}
}
