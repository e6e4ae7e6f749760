package leveltest

import (
	"testing"

	"paddock/internal/base/level"
)

// AtOldest puts the process at its oldest level for the length of a test. The test can't be parallel.
func AtOldest(t *testing.T) {
	own := level.Own
	level.Own = level.NewTracker(own.Range)
	t.Cleanup(func() { level.Own = own })
}
