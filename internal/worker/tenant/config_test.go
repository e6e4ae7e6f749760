package tenant

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/migrate"
)

// A stub stands in for the cluster, the tokens and the plans. With no field set, nothing in those ever changes.
type stub struct {
	concurrent bool
	silence    time.Duration
	retention  func() time.Duration
	record     func() *cluster.Record
	reread     func(context.Context) error
	recheck    func(call.Source) error
	replan     func(context.Context, time.Time) error
}

func (s stub) Concurrent() bool                   { return s.concurrent }
func (s stub) StorageSilence() time.Duration      { return s.silence }
func (stub) Revive(context.Context, string) error { return nil }

func (s stub) Record() *cluster.Record {
	switch {
	case s.record != nil:
		return s.record()
	case s.retention != nil:
		return &cluster.Record{Retention: max(s.retention(), 1)}
	}
	return hourly
}

var hourly = &cluster.Record{Retention: time.Hour}

func (stub) Refresh(context.Context) error { return nil }
func (stub) Verify(context.Context) error  { return nil }

func (s stub) Reread(ctx context.Context) error {
	if s.reread == nil {
		return nil
	}
	return s.reread(ctx)
}

func (s stub) Recheck(source call.Source) error {
	if s.recheck == nil {
		return nil
	}
	return s.recheck(source)
}

func (stub) While(ctx context.Context, _ call.Source) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (stub) Planned() <-chan struct{} {
	planned := make(chan struct{})
	close(planned)
	return planned
}

func (s stub) Replan(ctx context.Context, since time.Time) error {
	if s.replan == nil {
		return nil
	}
	return s.replan(ctx, since)
}

func (stub) Check(context.Context) error { return nil }

func (stub) Promised(context.Context, string) (*migrate.Plan, error) {
	return nil, errors.New("there is no cluster record")
}
