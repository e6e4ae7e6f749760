package notices

import (
	"context"
	"time"

	"paddock/internal/base/parallel"
)

// rollFor is how long a roll call waits for a worker.
const rollFor = 2 * time.Second

// callRoll returns the id of each worker's ledger, or "" if it is silent. If two rolls differ, news may have been lost between them.
func (c Config) callRoll(ctx context.Context) map[string]string {
	return askEach(ctx, c.Workers(), rollFor, func(ctx context.Context, worker string) string {
		id, _ := c.Ask(ctx, worker, nil)
		return string(id)
	})
}

// askEach asks all the workers at once.
func askEach[T any](ctx context.Context, workers []string, most time.Duration, ask func(context.Context, string) T) map[string]T {
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	return parallel.Answers(workers, func(worker string) (T, error) { return ask(ctx, worker), nil })
}
