package worker

import (
	"context"

	"paddock/api"
	"paddock/internal/base/call"
)

// A gate refuses every request for as long as closed gives a reason.
type gate struct {
	call.Starter
	closed func() error
}

func (g gate) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	if why := g.closed(); why != nil {
		done(call.Answer{}, call.Refuse(api.Unavailable, "%v", why))
		return
	}
	g.Starter.Start(ctx, req, done)
}
