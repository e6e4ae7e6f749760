package tenant

import (
	"time"

	"paddock/internal/worker/tenant/migrate"
)

// Outdated returns a head's settings after [migrate.Plan.Outdated]. Any that can't be read stay as they are.
func Outdated(settings []byte, plan *migrate.Plan, until time.Time) []byte {
	s, err := ReadSettings(settings)
	if err != nil || s.Branch {
		return settings
	}
	was := s.Migration
	if s.Migration = plan.Outdated(was, until); s.Migration == was {
		return settings
	}
	return s.encode()
}
