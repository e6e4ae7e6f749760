package backup

import (
	"errors"
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAPruneErasesNoFileWhileASnapshotThatItKeepsCantBeRead(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.touch("a")
	first, had, part := r.mustRun().Snapshot, maps.Clone(r.tenants), r.place.keys(partsFolder)[0]
	r.remove("a")
	r.ahead.Add(int64(24 * time.Hour))
	r.mustRun()
	r.place.objects.Delete(r.place.keys(asidePrefix)[0]) // so that only the first snapshot needs its files
	data, _ := r.place.objects.LoadAndDelete(part)
	if _, err := Prune(t.Context(), r.cluster, r.place, 1); !errors.Is(err, errBlocked) || !strings.Contains(err.Error(), snapshotKey(first)) {
		t.Errorf("the prune gave %v", err)
	}
	r.place.objects.Store(part, data)
	r.must(r.holds(first, had))
}

func TestWithoutANumberOfDaysAPlaceKeepsTheSpanThatItHas(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for day := range 12 {
		r.ahead.Add(int64(24 * time.Hour))
		want := day
		if day <= DefaultDays+1 { // as the default leaves it, and one new day
			want = DefaultDays
		}
		if got, err := KeptDays(t.Context(), r.place, r.mustRun().Snapshot); got != want || err != nil {
			t.Errorf("with %d earlier days it keeps %d: %v", day, got, err)
		}
	}
	r.must(RememberDays(t.Context(), r.place, 30))
	if got, err := KeptDays(t.Context(), r.place, ""); got != 30 || err != nil {
		t.Errorf("it remembers %d: %v", got, err)
	}
}

// Release 0.4.0 spares what an object with such a name and such fields leads to, and deletes it whole once it has lapsed.
func TestAPruneDoesNotReportAnAsideAsAHold(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.touch("a")
	r.mustRun()
	r.must(RememberDays(t.Context(), r.place, 30))
	r.remove("a")
	r.mustRun()
	keys := r.place.keys("restores/")
	if len(keys) != 1 || !regexp.MustCompile(`^restores/[\w-]+$`).MatchString(keys[0]) {
		t.Fatalf("the holds are %v", keys)
	}
	if pruned, err := Prune(t.Context(), r.cluster, r.place, 30); err != nil || len(pruned.Holds) > 0 {
		t.Errorf("a prune gave %+v, %v", pruned, err)
	}
}
