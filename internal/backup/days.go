package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"paddock/internal/storage/s3"
)

// DefaultDays is how many earlier days a place keeps, unless a run is told otherwise.
const DefaultDays = 7

// RememberDays makes the place keep so many earlier days, whichever command prunes it.
func RememberDays(ctx context.Context, place Place, days int) error {
	var known int
	if load(ctx, place, daysKey, &known) == nil && known == days {
		return nil
	}
	return save(ctx, place, daysKey, days)
}

// KeptDays returns the number that the place remembers. If it has none, and had more days than the default keeps before
// the snapshot justMade, somebody has wanted them. It then returns a number that keeps them all.
func KeptDays(ctx context.Context, place Place, justMade string) (days int, _ error) {
	if err := load(ctx, place, daysKey, &days); errors.Is(err, errDamaged) || errors.Is(err, s3.ErrRefused) {
		return 0, fmt.Errorf("%w, so give --keep-days to a run", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return days, err
	}
	all, err := dateAll(ctx, place)
	days = len(kept(all, len(all))) - 1
	if before := slices.DeleteFunc(all, func(d dated) bool { return d.id == justMade }); len(kept(before, len(before))) <= DefaultDays+1 {
		days = DefaultDays
	}
	return days, err
}
