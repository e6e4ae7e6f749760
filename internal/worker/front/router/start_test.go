package router

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
)

func TestStartMakesTheSameAttemptsAsServe(t *testing.T) {
	f := newFleet(t, onB, 0)
	a, here := f.routers["a"], lease.Route{Lease: 1, Writer: "a", Standbys: []string{"c", "d"}}
	refusals := []*call.Refusal{
		{Code: api.Unavailable}, {Code: api.OutcomeUnknown}, {Code: api.Overloaded}, {Code: api.Unauthorized},
		{Code: api.KeyExpired, Clock: 7}, {Code: api.TenantNotFound}, call.Elsewhere(onC),
	}
	start := func(ctx context.Context, req *call.Request) (answer call.Answer, _ error) {
		failed := make(chan error)
		a.Start(ctx, req, func(got call.Answer, err error) { answer = got; failed <- err })
		err := <-failed
		return answer, err
	}
	rapid.Check(t, func(t *rapid.T) {
		script := rapid.SliceOfN(rapid.SampledFrom(refusals), 0, 3).Draw(t, "refusals")
		class := rapid.SampledFrom([]receipt.Class{receipt.Plain, receipt.Stamped}).Draw(t, "key")
		var stories [2][]string
		for i, send := range []func(context.Context, *call.Request) (call.Answer, error){a.Serve, start} {
			note := func(what ...any) (notes int) {
				f.mu.Lock()
				defer f.mu.Unlock()
				stories[i] = append(stories[i], fmt.Sprintln(what...))
				return len(stories[i])
			}
			for _, node := range workers {
				f.on(node, func(_ context.Context, req *call.Request) (call.Answer, error) {
					if n := note(node, req.Key, req.Seen); n <= len(script) {
						return call.Answer{}, script[n-1]
					}
					return call.Answer{Route: lease.Route{Lease: 3, Writer: node}, Body: []byte(node)}, nil
				})
			}
			a.table.Routes.Put("acme", here)
			req := request()
			req.Key = receipt.ClientKey(class, "k", 1000)
			answer, err := send(context.Background(), req)
			note(string(answer.Body), err, a.recall("acme"))
		}
		if !slices.Equal(stories[0], stories[1]) {
			t.Fatalf("Serve: %q\nStart: %q", stories[0], stories[1])
		}
	})
}
