package tenant

import (
	"time"

	"paddock/internal/worker/tenant/migrate"
)

// Lagging returns a head's settings after [migrate.Plan.Lagging]. Any that can't be read stay as they are.
func Lagging(settings []byte, plan *migrate.Plan, until time.Time, missed bool) []byte {
	s, err := ReadSettings(settings)
	if err != nil || s.Branch {
		return settings
	}
	was := s.Migration
	if s.Migration = plan.Lagging(was, until, missed); s.Migration == was {
		return settings
	}
	return s.encode()
}
