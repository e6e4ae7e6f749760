package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Stale says what the snapshot has in place of a tenant or template that its run missed, or "" for any other name.
func (s *Snapshot) Stale(ctx context.Context, place Place, name string) (string, error) {
	if !slices.Contains(s.Missed, name) {
		return "", nil
	}
	if e, err := s.find(ctx, place, name); !errors.Is(err, errNotListed) {
		return e.missed(), err
	}
	return "", elsewhere(ctx, place, name, fmt.Errorf("%s couldn't be read when the snapshot was taken, and has no earlier copy: %w", name, errNotListed))
}

func (e entry) missed() string {
	return fmt.Sprintf("%s couldn't be read when the snapshot was taken, so its copy is older: the last commit in it is of %s", e.Name, e.asOf().Format(time.RFC3339Nano))
}
