package delivery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
	"paddock/internal/clients/picker"
)

// trickle returns an answer of three parts, which takes longer than its request may wait.
func trickle() io.Reader {
	r, w := io.Pipe()
	go func() {
		for range 3 {
			_, _ = w.Write(make([]byte, mux.MaxCopied))
			time.Sleep(time.Second)
		}
		w.Close()
	}()
	return r
}

func TestAnAnswerThatHasBegunMayTakeAnyTime(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint("shared=", shared), func(t *testing.T) {
			t.Parallel()
			worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method == http.MethodPost:
					_, _ = io.Copy(w, trickle())
				case r.URL.Path != mux.Path: // a health check, which queues behind the answer
					time.Sleep(time.Second)
				default:
					socket, _, _ := w.(http.Hijacker).Hijack()
					fmt.Fprint(socket, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
					conn := duplex.New(socket, nil)
					conn.Start(mux.NewServer(conn, func(_ context.Context, _ mux.Request[[]byte], slot *mux.Slot) {
						go slot.AnswerFrom(mux.Answer{Status: http.StatusOK}, trickle(), -1)
					}, nil))
				}
			}))
			defer worker.Close()
			s, _ := New(Config{URLs: []string{worker.URL}, KeepPromise: true})
			defer s.Close()
			if shared {
				awaitShared(t, s, s.waysTo(s.workers.Worker(worker.URL)))
			}
			reply, err := s.Send(t.Context(), &Request{Kind: Pipeline, Method: http.MethodPost, Tenant: "acme", Patience: 1500 * time.Millisecond})
			if err != nil || len(reply.Body) != 3*mux.MaxCopied {
				t.Errorf("got %d bytes and %v", len(reply.Body), err)
			}
		})
	}
}

func TestHalfAnAnswerOfASilentWorkerIsGivenUpWhenItIsDue(t *testing.T) {
	t.Parallel()
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			_, _ = w.Write(make([]byte, mux.MaxCopied))
		}
		<-t.Context().Done()
	}))
	t.Cleanup(worker.Close)
	s, _ := New(Config{URLs: []string{worker.URL}, KeepPromise: true})
	defer s.Close()
	if _, err := s.Send(t.Context(), &Request{Kind: Pipeline, Method: http.MethodPost, Patience: time.Second}); !errors.Is(err, picker.ErrOverdue) {
		t.Errorf("it ended with %v", err)
	}
}
