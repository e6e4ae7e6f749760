package client

import (
	"context"

	"paddock/internal/base/trace"
)

// A Trace ties SQL requests to the cluster's logs. Both fields are optional.
type Trace struct {
	// Parent is a W3C traceparent, which the log of slow requests will name. One that is malformed is ignored.
	Parent string
	// Sending is called before each request is sent, with the id that it has in the logs and the audit log.
	Sending func(requestID string)
}

type traceInContext struct{}

// WithTrace applies t to all SQL that is sent with the returned context.
func WithTrace(ctx context.Context, t Trace) context.Context {
	return context.WithValue(ctx, traceInContext{}, t)
}

func tagOf(ctx context.Context) trace.Tag {
	t, _ := ctx.Value(traceInContext{}).(Trace)
	tag := trace.Parse(nil, []byte(t.Parent)).Named()
	if t.Sending != nil {
		t.Sending(tag.ID.String())
	}
	return tag
}
