//go:build long

package router

import (
	"context"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/peer"
)

func TestAnAnswerMayBeLargerThanAnyRequest(t *testing.T) {
	f := newFleet(t, onB, time.Minute)
	body := make([]byte, peer.MaxBody+1<<20)
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Route: onB, Body: body}, nil
	})
	for _, op := range []call.Op{call.Cursor, call.PipelineV2} { // which releases the body
		req := request()
		req.Op = op
		if answer, err := f.routers["a"].Ask(t.Context(), "b", req); err != nil || len(answer.Body) != len(body) {
			t.Errorf("operation %v got %d bytes: %v", op, len(answer.Body), err)
		}
	}
}
