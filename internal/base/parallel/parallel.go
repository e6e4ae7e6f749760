// Package parallel calls a function for many items at once, and waits for all the calls.
package parallel

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

// All stands for no limit on the calls that run at once.
const All = -1

// Do runs all the calls at once.
func Do[T any](items []T, do func(T)) {
	var running sync.WaitGroup
	for _, item := range items {
		running.Go(func() { do(item) })
	}
	running.Wait()
}

// Map is [Do] for calls with results, which it returns in the items' order.
func Map[T, R any](items []T, do func(T) R) []R {
	results, _ := TryMap(context.Background(), All, items, func(_ context.Context, item T) (R, error) { return do(item), nil })
	return results
}

// Answers is [Do] for questions that may get no answer. It returns the answers of the calls that succeeded.
func Answers[K comparable, V any](keys []K, ask func(K) (V, error)) map[K]V {
	var mu sync.Mutex
	answers := map[K]V{}
	Do(keys, func(key K) {
		if answer, err := ask(key); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers[key] = answer
		}
	})
	return answers
}

// Each runs at most limit calls at once, and returns the first error. A failure doesn't disturb the other calls.
func Each[T any](limit int, items []T, do func(T) error) error {
	return Try(context.Background(), limit, items, func(_ context.Context, item T) error { return do(item) })
}

// Try is [Each] for calls that are of no use once one has failed, which ends their context.
func Try[T any](ctx context.Context, limit int, items []T, do func(context.Context, T) error) error {
	return Times(ctx, limit, len(items), func(ctx context.Context, i int) error { return do(ctx, items[i]) })
}

// TryMap is [Try] for calls with results, which it returns in the items' order, even with an error.
func TryMap[T, R any](ctx context.Context, limit int, items []T, do func(context.Context, T) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	return results, Times(ctx, limit, len(items), func(ctx context.Context, i int) (err error) {
		results[i], err = do(ctx, items[i])
		return err
	})
}

// Times is [Try] for the numbers below n.
func Times(ctx context.Context, limit, n int, do func(context.Context, int) error) error {
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(limit)
	for i := range n {
		running.Go(func() error { return do(ctx, i) })
	}
	return running.Wait()
}
