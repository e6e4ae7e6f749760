package job

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/level"
)

func TestAFixStoresItsRunOnlyFromTheFifthLevel(t *testing.T) {
	defer func(own *level.Tracker) { level.Own = own }(level.Own)
	level.Own = level.NewTracker(level.Range{Oldest: level.Fourth, Newest: level.Fifth})
	for _, raised := range []bool{false, true} {
		if raised {
			level.Own.Learn(level.Fifth.Stamp())
		}
		j, err := OfFix(api.Fix{Key: "k", Run: "r", Query: api.Query{SQL: "DELETE FROM t"}})
		if err != nil || (j.RunID != "") != raised {
			t.Errorf("at level %d: %+v, %v", level.Own.Now(), j, err)
		}
	}
}
