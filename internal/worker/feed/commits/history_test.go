package commits

import (
	"context"
	"errors"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/query/job"
)

// A dozer is a tenant that goes to sleep just before a request reaches it.
type dozer struct {
	storage.Storage
	head lease.Head
}

func (d *dozer) Read(context.Context, string, ...storage.ReadOption) (storage.State, error) {
	return storage.State{Head: d.head}, nil
}

func (d *dozer) Serve(_ context.Context, req *call.Request) (call.Answer, error) {
	d.head.Members = nil
	if ask, err := ParseAsk(req.Body); err != nil || !ask.IfOpen {
		return call.Answer{}, errors.New("the request woke the tenant")
	}
	return call.Answer{}, job.ErrAsleep
}

func TestATailThatMeetsASleepComesFromStorage(t *testing.T) {
	d := &dozer{head: lease.Head{Version: lease.Version{Lease: 1}, Members: []lease.Member{{Node: "writer"}}, Content: lease.Content{TXID: 7}}}
	h := History{
		Storage: d, Router: d,
		Facts:   func(lease.Head) (Facts, error) { return Facts{}, nil },
		Settled: func(context.Context, string) (lease.Head, error) { return d.head, nil },
	}
	if tail, err := h.Tail(t.Context(), "a", None); err != nil || tail.Last != 7 {
		t.Errorf("the tail is %+v: %v", tail, err)
	}
}
