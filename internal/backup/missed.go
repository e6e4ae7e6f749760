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

// Unread returns a problem for each tenant that the snapshot's run couldn't read.
func (s *Snapshot) Unread() (problems []Problem) {
	for _, name := range s.Missed {
		problems = append(problems, Problem{name, "it couldn't be read when the snapshot was taken"})
	}
	for _, d := range s.Owed {
		problems = append(problems, Problem{d.name(), "the last commits of a deleted tenant of that name couldn't be read when the snapshot was taken"})
	}
	return problems
}

func (e entry) missed() string {
	return fmt.Sprintf("%s couldn't be read when the snapshot was taken, so its copy is older: the last commit in it is of %s", e.Name, e.asOf().Format(time.RFC3339Nano))
}
