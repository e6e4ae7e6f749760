package level

import (
	"strings"
	"testing"

	"paddock/api"
)

func TestEveryLevelHasItsRelease(t *testing.T) {
	for l := First; l <= newest; l++ {
		if l.Stamp().Release == "" {
			t.Errorf("level %d has no row in releases", l)
		}
	}
	if oldest >= newest || releases[newest] == releases[newest-1] {
		t.Errorf("a release adds at most one level, and keeps the one before, but %s runs at %v", releases[newest], Range{oldest, newest})
	}
}

func TestALevelOnlyRisesAndIsSavedBeforeItIsUsed(t *testing.T) {
	tracker := NewTracker(Range{2, 3})
	var saved Level
	var unfit string
	tracker.Watch(func(s Stamp) {
		if saved = s.Level; tracker.Known() >= saved {
			t.Errorf("level %d was in use before it was saved", saved)
		}
	}, func(err error) { unfit = err.Error() })
	for _, c := range []struct {
		heard, known, saved Level
		unfit               string
	}{{0, 0, 0, ""}, {1, 0, 0, "too new"}, {2, 2, 2, ""}, {1, 2, 2, ""}, {3, 3, 3, ""}, {2, 3, 3, ""}, {4, 3, 4, "Run release 9.9"}} {
		unfit = ""
		tracker.Learn(Stamp{c.heard, "9.9"})
		if tracker.Known() != c.known || tracker.Now() != max(c.known, 2) || saved != c.saved || !strings.Contains(unfit, c.unfit) || c.unfit == "" && unfit != "" {
			t.Errorf("%+v: it knows %d, saved %d, and said %q", c, tracker.Known(), saved, unfit)
		}
	}
}

func TestAFeatureSaysWhichLevelItNeeds(t *testing.T) {
	if err := Need(oldest.Stamp(), "a feature"); err != nil {
		t.Error(err)
	}
	if err := Need(Stamp{newest + 1, "9.9"}, "a feature"); api.CodeOf(err) != api.Conflict || !strings.Contains(err.Error(), "release 9.9") {
		t.Error(err)
	}
}
