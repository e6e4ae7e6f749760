package mux

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/duplex"
)

// serve returns the client's end of a connection, and a channel that is closed when the worker's end is.
func serve(stopping context.Context, t *testing.T, handle Handler) (net.Conn, chan struct{}) {
	near, far := net.Pipe()
	ended := make(chan struct{})
	conn := duplex.New(watchedConn{far, ended}, nil)
	server := NewServer(conn, handle, nil)
	conn.Start(server)
	context.AfterFunc(stopping, func() { server.Leave(duplex.Stopping) })
	t.Cleanup(func() { near.Close(); <-ended })
	return near, ended
}

type watchedConn struct {
	net.Conn
	closed chan struct{}
}

func (c watchedConn) Close() error {
	close(c.closed)
	return c.Conn.Close()
}

func connect(t *testing.T, limit int, handle Handler) *Client {
	socket, _ := serve(context.Background(), t, handle)
	return NewClient(duplex.New(socket, nil), limit, nil)
}

// holding echoes each call, but keeps one whose key is "hold" until it is cancelled or release ends.
func holding(release context.Context) Handler {
	return func(ctx context.Context, r Request[[]byte], s *Slot) {
		body := bytes.Clone(r.Body)
		if string(r.Key) != "hold" && ctx.Err() == nil {
			s.Answer(Answer{Body: body})
			return
		}
		go func() {
			select {
			case <-release.Done():
				s.Answer(Answer{Body: body})
			case <-ctx.Done():
				s.Answer(Answer{Body: []byte("cancelled")})
			}
		}()
	}
}

// start makes a call that is held, and returns once it is. Its error comes later.
func start(ctx context.Context, c *Client) chan error {
	ended := make(chan error, 1)
	go func() {
		_, err := c.Call(ctx, Request[string]{Key: "hold"})
		ended <- err
	}()
	synctest.Wait()
	return ended
}

func echo(ctx context.Context, c *Client) error {
	answer, err := c.Call(ctx, Request[string]{Body: []byte("hello")})
	if err == nil && string(answer.Body) != "hello" {
		return fmt.Errorf("got the answer %q", answer.Body)
	}
	return err
}

func TestEveryCallGetsItsOwnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := []int{0, 1, MaxCopied/8 - 1, MaxCopied / 8, MaxCopied/8 + 1, 100_000}
		c := connect(t, maxSlots, func(_ context.Context, r Request[[]byte], s *Slot) {
			a := Answer{Writer: string(r.Tenant), Body: bytes.Repeat(r.Body, sizes[len(r.Key)])}
			go s.Answer(a)
		})
		var callers sync.WaitGroup
		for caller := range 16 {
			callers.Go(func() {
				for i := range 60 {
					name, size := fmt.Sprintf("%03d:%03d ", caller, i), i%len(sizes)
					ctx, cancel := context.WithCancel(t.Context())
					if i%7 == 0 {
						go cancel()
					}
					a, err := c.Call(ctx, Request[string]{Tenant: name, Key: "kkkkkk"[:size], Body: []byte(name)})
					if err == nil && (a.Writer != name || !bytes.Equal(a.Body, bytes.Repeat([]byte(name), sizes[size]))) || err != nil && i%7 != 0 {
						t.Errorf("%s got %d bytes from %q, %v", name, len(a.Body), a.Writer, err)
					}
					cancel()
				}
			})
		}
		callers.Wait()
	})
}

func TestARequestCarriesItsPatience(t *testing.T) {
	c := connect(t, 1, func(_ context.Context, r Request[[]byte], s *Slot) {
		s.Answer(Answer{Body: fmt.Appendf(nil, "%v %s %s", Clone(r).Patience, r.Tenant, r.Body)})
	})
	for _, patience := range []time.Duration{1500 * time.Millisecond, 0} {
		got, err := c.Call(t.Context(), Request[string]{Tenant: "acme", Patience: patience, Body: []byte("body")})
		if want := patience.String() + " acme body"; err != nil || string(got.Body) != want {
			t.Errorf("got %q and %v, want %q", got.Body, err, want)
		}
	}
}

func TestCancellingEndsOnlyThatCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release, let := context.WithCancel(t.Context())
		c := connect(t, 2, holding(release))
		ctx, cancel := context.WithCancel(t.Context())
		other, cancelled := start(t.Context(), c), start(ctx, c)
		if err := echo(t.Context(), c); !errors.Is(err, ErrNotSent) {
			t.Fatalf("a call past the limit gave %v", err)
		}
		cancel()
		if !errors.Is(<-cancelled, context.Canceled) {
			t.Fatal("the call outlasted its context")
		}
		synctest.Wait()
		if err := echo(t.Context(), c); err != nil || len(other) > 0 {
			t.Fatalf("the slot's next call gave %v, and %d others ended", err, len(other))
		}
		let()
		if <-other != nil {
			t.Fatal("the other call failed")
		}
	})
}

func TestCallsThatMustGoAnotherWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connect(t, 10, holding(t.Context()))
		if _, err := c.Call(t.Context(), Request[string]{Body: make([]byte, maxPayload)}); !errors.Is(err, ErrNotSent) {
			t.Errorf("a large call gave %v", err)
		}
		time.Sleep(time.Hour)
		if err := echo(t.Context(), c); err != nil {
			t.Errorf("after a rest, a call gave %v", err)
		}
		start(t.Context(), c)
		time.Sleep(2 * maxQuiet)
		if err := echo(t.Context(), c); !errors.Is(err, ErrNotSent) {
			t.Errorf("on a quiet connection, a call gave %v", err)
		}
	})
}

func TestABrokenConnectionLeavesCallsInDoubtAndEndsTheirWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var work context.Context
		c := connect(t, 10, func(ctx context.Context, _ Request[[]byte], _ *Slot) { work = ctx })
		held := start(t.Context(), c)
		c.Break(io.ErrClosedPipe)
		err := <-held
		synctest.Wait()
		if err == nil || errors.Is(err, ErrNotSent) || work.Err() == nil || !c.Retired() {
			t.Fatalf("the call gave %v, and its work %v", err, work.Err())
		}
	})
}

func TestAStoppingWorkerAnswersWhatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping, stop := context.WithCancel(t.Context())
		release, let := context.WithCancel(t.Context())
		socket, ended := serve(stopping, t, holding(release))
		c := NewClient(duplex.New(socket, nil), 10, nil)
		held := start(t.Context(), c)
		stop()
		synctest.Wait()
		if err := echo(t.Context(), c); !errors.Is(err, ErrNotSent) || len(held) > 0 {
			t.Fatalf("a new call gave %v, and %d ended early", err, len(held))
		}
		let()
		if <-held != nil {
			t.Fatal("the call under way failed")
		}
		<-ended
	})
}

func rawFrame(k kind, slot int, payload string) []byte {
	h := header(k, slot, len(payload))
	return append(h[:], payload...)
}

const emptyRequest = "\x00\x00\x00\x00"

func TestAClientThatBreaksTheRulesIsCutOff(t *testing.T) {
	for name, sent := range map[string][]byte{
		"a slot in use":     bytes.Repeat(rawFrame(kindRequest, 3, emptyRequest), 2),
		"no such slot":      rawFrame(kindRequest, maxSlots, emptyRequest),
		"a short request":   rawFrame(kindRequest, 0, "\x09x"),
		"an unknown kind":   rawFrame(99, 0, emptyRequest),
		"too large a frame": rawFrame(kindRequest, 0, string(make([]byte, maxPayload+1))),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				socket, ended := serve(t.Context(), t, func(context.Context, Request[[]byte], *Slot) {})
				_, _ = socket.Write(sent)
				<-ended
			})
		})
	}
}

func TestAClientThatDoesNotReadIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		socket, _ := serve(t.Context(), t, func(_ context.Context, _ Request[[]byte], s *Slot) {
			calls.Add(1)
			s.Answer(Answer{Body: make([]byte, 1000)})
		})
		go func() { _, _ = socket.Write(bytes.Repeat(rawFrame(kindRequest, 0, emptyRequest), 10_000)) }()
		synctest.Wait()
		if calls.Load() > 3*(256<<10)/1000 {
			t.Fatalf("%d answers are waiting", calls.Load())
		}
	})
}

func TestTheRoomOfACallThatWasGivenUpStaysUntouched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connect(t, 2, holding(t.Context()))
		room := make([]byte, 100)
		call, err := c.Start(Request[string]{Key: "hold"}, Options{Room: room})
		late := make(chan struct{})
		close(late)
		if err != nil || call.EndsBefore(t.Context(), late) {
			t.Fatal("the call isn't held:", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = call.Wait(ctx)
		synctest.Wait() // for its answer
		if !errors.Is(err, context.Canceled) || !bytes.Equal(room, make([]byte, 100)) {
			t.Errorf("got %v, and the room has %q", err, room)
		}
	})
}

func TestAClientMayOfferLaterVersionsToo(t *testing.T) {
	for header, want := range map[string]string{"paddock-mux/1": untagged, "paddock-mux/2": untimed, "paddock-mux/4, " + Offers: Protocol, "paddock-mux/10": "", "websocket": "", "": ""} {
		if Choose(header) != want {
			t.Errorf("%q isn't %v", header, want)
		}
	}
}

type wakeCount struct{ atomic.Int64 }

func (w *wakeCount) Wake(*Call, *Answer) { w.Add(1) }

func TestACrowdOfSlowCallsIsWokenOnceItsWorkerStopsServing(t *testing.T) {
	for _, servesFor := range []time.Duration{0, time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const crowd = 1000
			c := connect(t, maxSlots, func(_ context.Context, r Request[[]byte], s *Slot) {
				switch string(r.Key) {
				case "quick":
					s.Answer(Answer{Status: http.StatusOK})
				case "long":
					s.Report(time.Millisecond)
				}
			})
			var waiting, running wakeCount
			for range crowd {
				_, _ = c.Start(Request[string]{}, Options{Caller: &waiting})
			}
			_, _ = c.Start(Request[string]{Key: "long"}, Options{Caller: &running})
			for began := time.Now(); time.Since(began) < min(servesFor, 2200*time.Millisecond); time.Sleep(10 * time.Millisecond) {
				_, _ = c.Call(t.Context(), Request[string]{Key: "quick"})
				if time.Since(began) == 500*time.Millisecond && (waiting.Load() == 0 || waiting.Load() > crowd/8 || running.Load() != 1) {
					t.Errorf("%d calls that wait are woken, and %d that run", waiting.Load(), running.Load())
				}
			}
			if servesFor < time.Minute {
				time.Sleep(2*maxQuiet + 1)
			}
			if waiting.Load() != crowd {
				t.Errorf("with a worker that serves for %v, only %d are woken", servesFor, waiting.Load())
			}
		})
	}
}
