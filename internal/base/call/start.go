package call

import (
	"context"
	"sync"
)

// A Starter takes requests to their tenants, which it opens if that is its job.
type Starter interface {
	// Start never blocks. It calls done once, perhaps before it returns, and that must not block either.
	// An error that isn't a *Refusal leaves the outcome unknown.
	Start(ctx context.Context, req *Request, done func(Answer, error))
}

// A Server is a Starter behind [Wait]. It is for a worker's own requests.
type Server interface {
	Serve(ctx context.Context, req *Request) (Answer, error)
}

// A result carries what Start gives to a caller that waits.
type result struct {
	answer  Answer
	err     chan error
	deliver func(Answer, error)
}

var results = sync.Pool{New: func() any {
	r := &result{err: make(chan error, 1)}
	r.deliver = func(answer Answer, err error) { r.answer = answer; r.err <- err }
	return r
}}

// Wait starts a request, and returns its answer.
func Wait(ctx context.Context, s Starter, req *Request) (answer Answer, err error) {
	r := results.Get().(*result)
	defer results.Put(r)
	s.Start(ctx, req, r.deliver)
	err = <-r.err
	answer, r.answer = r.answer, Answer{}
	return answer, err
}
