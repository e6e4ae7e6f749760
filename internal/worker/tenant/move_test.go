package tenant

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
)

func TestMovesUnderLoad(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	defer f.write()()
	for i := range 20 {
		to := fmt.Sprint("w", (i+1)%4)
		if got := f.admin("a", call.Move, `{"to":"`+to+`"}`).Writer; got != to {
			t.Fatalf("the writer is %s, want %s", got, to)
		}
	}
}

func TestAFaultAtAnyStepOfAMoveStrandsNothing(t *testing.T) {
	devtest.Long(t)
	faults := map[string]func(f *fleet, send func()){
		"the source dies before": func(f *fleet, _ func()) { f.kill(0) },
		"the source dies after":  func(f *fleet, send func()) { send(); f.kill(0) },
		"the source dies during": func(f *fleet, send func()) { time.AfterFunc(time.Millisecond, func() { f.kill(0) }); send() },
		"the target dies before": func(f *fleet, send func()) { f.kill(1); send() },
		"the target dies after":  func(f *fleet, send func()) { send(); f.kill(1) },
		"the target dies during": func(f *fleet, send func()) { time.AfterFunc(time.Millisecond, func() { f.kill(1) }); send() },
		"the offer is lost":      func(*fleet, func()) {},
		"the offer is late":      func(_ *fleet, send func()) { time.Sleep(lifecycle.HoldLimit + 100*time.Millisecond); send() },
	}
	for name, fault := range faults {
		for _, takeOver := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/takeOver=%v", name, takeOver), func(t *testing.T) {
				f := newFleet(t, 4, Config{})
				f.create("a")
				finish := f.write()
				var struck atomic.Bool
				f.ask.Store(new(func(o offer, send func()) {
					if o.takeOver == takeOver {
						struck.Store(true)
						fault(f, send)
					} else {
						send()
					}
				}))
				_, _ = f.workers[0].Serve(t.Context(), request("a", call.Move, `{"to":"w1"}`))
				if !struck.Load() {
					t.Error("the move ended before the fault")
				}
				finish()
				f.admin("a", call.Sleep, "")
				f.expect("a", "PRAGMA integrity_check", "ok")
			})
		}
	}
}

func TestAMoveWaitsForAShortTransactionOnly(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	begin := func() string {
		return parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"))))).Baton
	}
	commit := func(baton string) string {
		return parse(must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "COMMIT"))))).Results[0].Error.Code
	}

	baton := begin()
	warmed := make(chan struct{})
	f.ask.Store(new(func(o offer, send func()) {
		send()
		if !o.takeOver {
			close(warmed)
		}
	}))
	var moving sync.WaitGroup
	moving.Go(func() { f.admin("a", call.Move, `{"to":"w1"}`) })
	<-warmed
	time.Sleep(lifecycle.Grace / 10)
	if code := commit(baton); code != "" {
		t.Errorf("a short transaction got %s", code)
	}
	moving.Wait()

	f.ask.Store(nil)
	baton = begin()
	f.admin("a", call.Move, `{"to":"w0"}`)
	if code := commit(baton); code != "STREAM_EXPIRED" {
		t.Errorf("a long transaction got %q", code)
	}
	f.expect("a", "SELECT count(*) FROM t", "1")
}

func TestDrainHandsOverOrElseSleeps(t *testing.T) {
	f := newFleet(t, 3, Config{})
	names := []string{"a", "b", "c", "d", "e"}
	for _, name := range names {
		f.create(name)
	}
	finish := f.write()
	drain := func(i int) {
		f.update(i, func(w *replication.Worker) { w.Draining = true })
		must(0, f.workers[i].Drain(t.Context()))
	}
	drain(0)
	finish()
	for _, name := range names {
		if writer := f.head(name).Route().Writer; writer != "w1" && writer != "w2" {
			t.Errorf("the writer of %s is %q", name, writer)
		}
	}
	drain(1)
	drain(2)
	if slices.ContainsFunc(names, func(name string) bool { return !f.head(name).Cold() }) {
		t.Error("a tenant is open with no worker left")
	}
}

func TestShedLeavesWhatAnOperatorPlaced(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("placed")
	f.create("free")
	f.admin("placed", call.Move, `{"to":"w0"}`)
	if moved := f.workers[0].Shed(t.Context(), "w1", 0, 5); moved != 1 || f.head("free").Route().Writer != "w1" {
		t.Errorf("moved %d, and the free tenant is at %v", moved, f.head("free").Route())
	}
	if moved := f.workers[1].Shed(t.Context(), "w0", 0, 5); moved != 0 {
		t.Error("a tenant was moved straight back")
	}
}

func TestChoose(t *testing.T) {
	var candidates []ranked
	for _, rate := range []float64{900, 500, 400, 30, 1, 0} {
		candidates = append(candidates, ranked{&tenant{name: fmt.Sprint(rate)}, rate})
	}
	var got []string
	for _, t := range choose(candidates, 530, 3) {
		got = append(got, t.name)
	}
	if want := []string{"500", "30", "0"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCallsThatNeedACheckpointGiveUpOnSilentStorage(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	for len(f.head("a").Route().Standbys) < 2 { // without one, only a checkpoint could commit
		time.Sleep(time.Millisecond)
	}
	f.storage.hangs.Store(true)                                                   // first, or a checkpoint that is already due could store what follows
	f.expect("a", "INSERT INTO t VALUES (zeroblob(1)), (randomblob(150000))", "") // more log than a move leaves to its target
	for op, body := range map[call.Op]string{call.Restore: `{"at_txid":1}`, call.Fork: `{"name":"b","at_txid":1}`, call.Move: `{"to":"w1"}`} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		req := request("a", op, body)
		req.Patience = leastPatience
		if _, err := f.workers[0].Serve(ctx, req); api.CodeOf(err) != api.OutcomeUnknown || ctx.Err() != nil {
			t.Errorf("operation %d gave %v, and its caller's context %v", op, err, ctx.Err())
		}
		cancel()
	}
}

func TestAMoveWaitsBehindOthersOnlyForItsPatience(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (zeroblob(5000000))", "") // its size alone would allow a minute
	w := f.workers[0]
	f.occupy(lifecycle.Append)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	req := request("a", call.Move, `{"to":"w1"}`)
	req.Patience = leastPatience
	if _, err := w.Serve(ctx, req); err == nil || ctx.Err() != nil {
		t.Errorf("it gave %v, and its caller's context %v", err, ctx.Err())
	}
}

func TestASlowTargetHoldsUpNeitherItsMoveNorOtherCalls(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (1)", "")
	warming, resume := make(chan struct{}), make(chan struct{})
	f.ask.Store(new(func(o offer, send func()) {
		if !o.takeOver {
			warming <- struct{}{}
			<-resume
		}
		send()
	}))
	moved := make(chan error, 1)
	go func() {
		_, err := f.send(request("a", call.Move, `{"to":"w1"}`))
		moved <- err
	}()
	<-warming
	f.admin("a", call.SetLimits, `{}`)
	f.admin("a", call.Fork, `{"name":"b"}`)
	f.admin("a", call.Sleep, "")
	f.ask.Store(nil)
	resume <- struct{}{}
	must(0, <-moved)

	f.admin("b", call.Move, `{"to":"w0"}`)
	req := request("b", call.Move, `{"to":"w2"}`)
	req.Patience = time.Second
	f.ask.Store(new(func(offer, func()) { time.Sleep(req.Patience) })) // and it never answers
	if _, err := f.workers[0].Serve(t.Context(), req); api.CodeOf(err) != api.Conflict || f.head("b").Route().Writer != "w0" {
		t.Errorf("the move gave %v, and the tenant is at %v", err, f.head("b").Route())
	}
	f.expect("b", "SELECT count(*) FROM t", "1")
}

func TestAMoveWaitsForTheAnswerThatEndsAReadOnlyTransaction(t *testing.T) {
	var f *fleet
	var committing atomic.Bool
	var moving sync.WaitGroup
	f = newFleet(t, 3, Config{Tokens: stub{recheck: func(call.Source) error { // its last call comes between the SQL and the answer
		if !committing.Load() {
			return nil
		}
		if open, _ := f.workers[0].Activity(t.Context(), "a", api.Cancel{}); len(open.Running) == 0 && committing.Swap(false) {
			moving.Go(func() { f.admin("a", call.Move, `{"to":"w1"}`) })
			time.Sleep(lifecycle.Grace / 5)
		}
		return nil
	}}})
	f.create("a")
	baton := parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN TRANSACTION READONLY", "SELECT count(*) FROM sqlite_schema"))))).Baton
	committing.Store(true)
	commit := parse(must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "COMMIT")))))
	moving.Wait()
	if failure := commit.Results[0].Error.Message; failure != "" || committing.Load() {
		t.Errorf("the COMMIT got %q, and the move began: %t", failure, !committing.Load())
	}
}

func TestATenantThatIsGoingToSleepDelegatesNoAnswer(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := new(attempt)
	a.Request, a.t = &call.Request{Sender: "w1"}, f.workers[0].lookup("a")
	_, err := a.t.retire(t.Context(), lifecycle.Sleep, func(ctx context.Context, content lease.Content) error {
		if to := a.recipient().Worker; to != "" {
			t.Errorf("an answer would be left to %s", to)
		}
		return a.t.tenure.Sleep(ctx, content)
	})
	if err != nil {
		t.Fatal(err)
	}
}
