package commits

import (
	"context"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/worker/query/job"
)

const (
	// departure is how long a writer that has stopped is given to go cold or be replaced. Asking for the tenant sooner would wake it.
	departure = time.Second
	// headPoll is how often the head is read meanwhile.
	headPoll = 400 * time.Millisecond
)

// Await returns the tail that follows t, as soon as there may be one. If nothing has happened for so long at most, it returns t.
// The tail is of whichever tenant has the name by then.
//
// Those who wait at the same point share one wait, so a tenant's followers don't each call its writer and storage.
func (h *History) Await(ctx context.Context, t *Tail, most time.Duration) (*Tail, error) {
	shared := h.waits.DoChan(fmt.Sprintln(t.Name, t.Head.Version, t.Last, most), func() (any, error) {
		next, err := h.await(context.WithoutCancel(ctx), t, most)
		if next == t {
			next = nil
		}
		return next, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-shared:
		if next := result.Val.(*Tail); next != nil {
			t = new(*next) // since a reader takes the records out of its tail
		}
		return t, result.Err
	}
}

// await waits at the tenant's writer, or at the home that would open it. The head shows whatever that worker doesn't know.
func (h *History) await(ctx context.Context, t *Tail, most time.Duration) (*Tail, error) {
	wait := Wait{Name: t.Name, Last: t.Last, Cold: t.Head.Cold()}
	worker := t.Head.Route().Writer
	if wait.Cold {
		worker = h.Home(t.Name)
	}
	switch news := h.Listen(ctx, worker, wait, most); {
	case wait.Cold:
		if next, err := h.renew(ctx, t, t.Last); next != t || err != nil || news == Quiet {
			return next, err
		}
	case news == Appended:
		if next, err := h.askWriter(ctx, t.Name, t.Head.Tenant, Ask{After: t.Last, IfOpen: true}); api.CodeOf(err) != job.ErrAsleep.Code {
			return next, err
		}
	case news == Quiet && h.stands(ctx, t): // or else that writer has yet to hear of its successor
		return t, nil
	}
	for end := time.Now().Add(departure); ; {
		if time.Sleep(min(headPoll, time.Until(end))); !time.Now().Before(end) || !h.stands(ctx, t) {
			return h.renew(ctx, t, t.Last)
		}
	}
}

// stands says whether storage shows the tenant with the same writer as t does, or likewise with none.
func (h *History) stands(ctx context.Context, t *Tail) bool {
	head, err := h.peek(ctx, t.Name)
	return err == nil && head.Lease == t.Head.Lease && head.Cold() == t.Head.Cold()
}
