package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/call"
)

func (r rig) awaitSpool(ready func(used int64) bool) {
	for start := time.Now(); !ready(r.Spool.Used()); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			r.t.Fatalf("the spool has %d bytes", r.Spool.Used())
		}
	}
}

func TestSlowClientsHoldNoMemory(t *testing.T) {
	const size, clients = 8 << 20, 3
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		return call.Answer{Body: append([]byte(nil), req.Body...)}, nil
	})
	bodyOf := func(i int) string { return strings.Repeat(fmt.Sprintf("%07d ", i), size/8) }
	var finish []func()
	for i := range clients {
		c := r.begin(size, bodyOf(i)[:size-1])
		finish = append(finish, func() {
			_, _ = c.Write([]byte(" "))
			if got := r.finish(c); got.body != bodyOf(i) {
				t.Errorf("client %d got %d %.100q", i, got.status, got.body)
			}
		})
	}
	r.awaitSpool(func(used int64) bool { return used >= clients*size })
	if got := r.post(bodyOf(9)[:1<<20]); got.status != http.StatusOK || r.Bodies.Used() != 0 {
		t.Errorf("beside slow uploads, a request gave %d, and %d bytes of memory are claimed", got.status, r.Bodies.Used())
	}
	for _, f := range finish {
		f()
	}
	r.awaitSpool(func(used int64) bool { return used == 0 })

	unread := r.begin(size, bodyOf(0))
	if _, err := unread.Read(make([]byte, 1)); err != nil || r.Bodies.Used() != 0 {
		t.Errorf("with an answer unread, %d bytes of memory are claimed: %v", r.Bodies.Used(), err)
	}
	unread.Close()
	r.awaitSpool(func(used int64) bool { return used == 0 })
}
