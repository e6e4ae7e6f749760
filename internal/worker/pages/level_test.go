package pages_test

import (
	"testing"

	"paddock/internal/base/level"
	"paddock/internal/base/level/leveltest"
	"paddock/internal/worker/pages"
)

// A record may change no page, and a takeover asks for the time of whichever comes first.
func TestAChangeThatCannotBeReadProvesNoLevel(t *testing.T) {
	leveltest.AtOldest(t)
	for _, change := range [][]byte{nil, {3}, {200}} {
		if _, err := pages.ChangeTime(change); err == nil || level.Has(level.Fourth) {
			t.Fatalf("after the change %v the level is %d: %v", change, level.Own.Now(), err)
		}
	}
}
