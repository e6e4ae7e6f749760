package router

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
)

// A starvedMemoryHolder finds no memory for any answer.
type starvedMemoryHolder struct{}

func (starvedMemoryHolder) Keep(interface{ Release() }) {}
func (starvedMemoryHolder) Reserve(context.Context, int) error {
	return api.Errorf(api.Overloaded, "no memory")
}

func TestOnlyTheWriterCanSayThatASentRequestNeverRan(t *testing.T) {
	for name, c := range map[string]struct {
		answer call.Answer
		finish error
	}{
		"no memory for the answer":    {answer: call.Answer{Route: onB, Body: make([]byte, 4<<20)}},
		"a proof that is refused":     {call.Answer{Route: onB, Condition: lease.Condition{Lease: 1}}, api.Errorf(api.Unavailable, "no")},
		"a proof that can't be asked": {call.Answer{Route: onB, Condition: lease.Condition{Lease: 1}}, peer.ErrNotSent},
	} {
		f := newFleet(t, onB, time.Minute)
		f.routers["a"].Finish = func(_, _ string, _ lease.Condition, done func(error)) { done(c.finish) }
		f.on("b", func(context.Context, *call.Request) (call.Answer, error) { return c.answer, nil })
		req := request()
		req.MemoryHolder = starvedMemoryHolder{}
		_, err := f.routers["a"].Ask(t.Context(), "b", req)
		if len(f.visits()) != 1 || err == nil || call.AsRefusal(err).NeverRan() {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestTheWaitForAProofEndsWithTheRequestsTime(t *testing.T) {
	for _, size := range []int{1, 1 << 20} { // the loop forwards only small requests itself
		f := newFleet(t, onB, time.Minute)
		f.expect(t, "b")
		f.routers["a"].Finish = func(_, _ string, _ lease.Condition, done func(error)) {
			late := time.AfterFunc(20*time.Second, func() { done(nil) })
			t.Cleanup(func() { late.Stop() })
		}
		f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
			return call.Answer{Route: onB, Condition: lease.Condition{Lease: 1}}, nil
		})
		req := request()
		req.Patience, req.Body = time.Second, make([]byte, size)
		if _, err := f.routers["a"].Serve(t.Context(), req); err == nil || call.AsRefusal(err).Code != api.OutcomeUnknown {
			t.Errorf("a request of %d bytes gave %v", size, err)
		}
	}
}

// A slowMemoryHolder runs meanwhile, as an answer arrives.
type slowMemoryHolder struct {
	starvedMemoryHolder
	meanwhile func()
}

func (e slowMemoryHolder) Reserve(context.Context, int) error {
	e.meanwhile()
	return nil
}

func TestAnAnswerThatIsArrivingOutlastsItsDeadline(t *testing.T) {
	const hold, size = 300 * time.Millisecond, 4 << 20
	f := newFleet(t, onB, time.Minute)
	f.expect(t, "b")
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Route: onB, Body: make([]byte, size)}, nil
	})
	req := request()
	req.Patience = hold
	req.MemoryHolder = slowMemoryHolder{meanwhile: sync.OnceFunc(func() {
		f.peers["a"].Health().SetReady("b", false) // which makes it late, as a probe behind the answer does
		time.Sleep(3 * hold)
	})}
	if answer, err := f.routers["a"].Serve(t.Context(), req); err != nil || len(answer.Body) != size {
		t.Fatalf("got %d bytes: %v", len(answer.Body), err)
	}
}

func TestAForwardedCursorIsNotReadAheadOfItsClient(t *testing.T) {
	first := bytes.Repeat([]byte("0123456789"), 400_000)
	f := newFleet(t, onB, time.Minute)
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Route: onB, Body: first, Rest: func(w io.Writer) error {
			_, err := io.WriteString(w, "rest")
			return err
		}}, nil
	})
	req := request()
	req.Op = call.Cursor
	answer, err := f.routers["a"].Serve(t.Context(), req)
	if err != nil || answer.Rest == nil {
		t.Fatalf("got no rest: %v", err)
	}
	if held := cap(answer.Body); held > 64<<10 {
		t.Errorf("the forwarder holds %d bytes", held)
	}
	got := bytes.NewBuffer(bytes.Clone(answer.Body))
	if err := answer.Rest(got); err != nil || got.String() != string(first)+"rest" {
		t.Errorf("got %d bytes: %v", got.Len(), err)
	}
}

func TestAForwardedCursorThatComesWholeNeedsMemory(t *testing.T) {
	f := newFleet(t, onB, time.Minute)
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Route: onB, Body: make([]byte, 4<<20)}, nil
	})
	req := request()
	req.Op, req.MemoryHolder = call.Cursor, starvedMemoryHolder{}
	if _, err := f.routers["a"].Ask(t.Context(), "b", req); err == nil || call.AsRefusal(err).NeverRan() {
		t.Errorf("with no memory for the answer, it gave %v", err)
	}
}
