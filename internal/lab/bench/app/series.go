package app

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"paddock/internal/lab/ledger"
)

// A series is the gapless numbers that a tenant's acknowledged transactions have taken.
type series struct {
	start int64 // the last before this run

	mu    sync.Mutex
	taken []int64
}

func lastNumber(ctx context.Context, query ledger.Query) (last int64, err error) {
	err = scanRow(ctx, query, "SELECT coalesce(max(last), 0) FROM series", &last)
	return last, err
}

// add ignores 0, which is no number.
func (s *series) add(number int64) {
	if number != 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.taken = append(s.taken, number)
	}
}

// audit checks that no number was given twice, and that only commits in doubt can have left gaps.
func (s *series) audit(ctx context.Context, query ledger.Query, doubtful int64) error {
	last, err := lastNumber(ctx, query)
	if err != nil {
		return err
	}
	distinct := slices.Compact(slices.Sorted(slices.Values(s.taken)))
	if gaps := last - s.start - int64(len(distinct)); len(distinct) < len(s.taken) || gaps < 0 || gaps > doubtful {
		return fmt.Errorf("%w: %d transactions took %d numbers, of a series from %d to %d", ledger.ErrWrong, len(s.taken), len(distinct), s.start, last)
	}
	return nil
}
