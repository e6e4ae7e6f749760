package delivery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/timing"
	"paddock/internal/clients/picker"
)

func TestAStatementLeavesALateStandbyAndIsNotCancelled(t *testing.T) {
	t.Parallel()
	type arrival struct {
		ctx  context.Context
		slot *mux.Slot
	}
	held := make(chan arrival, 1)
	standby := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != mux.Path {
			<-t.Context().Done()
			return
		}
		socket, _, _ := w.(http.Hijacker).Hijack()
		fmt.Fprint(socket, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		conn := duplex.New(socket, nil)
		conn.Start(mux.NewServer(conn, func(ctx context.Context, in mux.Request[[]byte], slot *mux.Slot) {
			if string(in.Tenant) == "held" {
				held <- arrival{ctx, slot}
			} else {
				slot.Answer(mux.Answer{Status: http.StatusOK})
			}
		}, nil))
	}))
	t.Cleanup(standby.Close)
	s, _ := New(Config{URLs: []string{standby.URL}, RetryFor: timing.Hold, MaxConns: 8})
	t.Cleanup(s.Close)
	to := s.waysTo(s.workers.Worker(standby.URL))
	conn := awaitShared(t, s, to)

	_, failed := s.attempt(t.Context(), &to.direct, &Request{
		Kind: Pipeline, Method: http.MethodPost, Tenant: "held", Writer: "http://writer", SQL: sqlcall.Header{Transaction: sqlcall.HoldsTurn, Loan: 1},
	})
	if failed == nil || !errors.Is(failed.err, picker.ErrBypassed) || !failed.inDoubt || !failed.transient || s.hasFailed(to.direct.worker) {
		t.Fatalf("it ended with %+v", failed)
	}
	first := <-held
	for ; first.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		first.slot.Report(time.Second) // a silent connection takes no calls
		if call, err := conn.Start(mux.Request[string]{Tenant: "acme"}, mux.Options{}); err == nil {
			_, _ = call.Wait(t.Context()) // it follows any cancellation
			break
		}
	}
	if err := first.ctx.Err(); err != nil {
		t.Error(err)
	}
}
