package delivery

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/timing"
)

func TestTheWaitForAConnectionComesOutOfThePromise(t *testing.T) {
	patiences, release := make(chan string, 3), make(chan struct{})
	worker := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.Header.Get(api.HeaderKey) != "" {
			patiences <- r.Header.Get(api.HeaderPatience)
			<-release
		}
	}))
	defer worker.Close()
	s, _ := New(Config{URLs: []string{worker.URL}, RetryFor: timing.Hold, MaxConns: 2, KeepPromise: true})
	defer s.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ended := make(chan error, 3)
	send := func(patience time.Duration) {
		_, err := s.Send(ctx, &Request{Kind: Pipeline, Method: http.MethodPost, Path: SQLPath("a", Pipeline), Patience: patience})
		ended <- err
	}
	go send(0)
	<-patiences

	const wait = 500 * time.Millisecond
	go send(0)
	go send(wait)
	select {
	case err := <-ended:
		if api.CodeOf(err) != api.Overloaded || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("a request that never got a connection ended with %v", err)
		}
	case <-time.After(timing.Hold / 2):
		t.Error("a request waits for a connection past its patience")
	}
	close(release)
	if left, err := strconv.ParseInt(<-patiences, 10, 64); err != nil || left > (timing.Hold-wait/5).Milliseconds() {
		t.Errorf("after its wait, a request may be held for %d ms more (%v)", left, err)
	}
}
