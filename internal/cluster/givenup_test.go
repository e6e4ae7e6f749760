package cluster

import (
	"errors"
	"testing"

	"paddock/internal/storage"
)

func TestAReturningWorkerStopsOthersUnlessItsEraWasGivenUp(t *testing.T) {
	acceptAll := func(r *Record) { r.AcceptLoss() }
	for name, c := range map[string]struct {
		before, onCopy func(*Record)
		stops          bool
	}{
		"all was accepted":        {onCopy: acceptAll},
		"after an era had begun":  {onCopy: func(r *Record) { r.NoteLoss(); r.AcceptLoss() }},
		"only an era has begun":   {onCopy: func(r *Record) { r.NoteLoss() }, stops: true},
		"one tenant was accepted": {onCopy: func(r *Record) { r.AcceptLoss("acme") }, stops: true},
		"an earlier loss was":     {before: acceptAll, onCopy: func(*Record) {}, stops: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, own := t.TempDir(), founded(t)
			if c.before != nil {
				change(t, open(t, join(t, "operator", t.TempDir()), own), c.before)
			}
			old := copyOf(t, own)
			work(t, dir, own, "x")
			change(t, open(t, join(t, "operator", t.TempDir()), old), c.onCopy)

			returning, err := join(t, "a", dir).UseStorage(unchecked{old}, "")
			must(t, err)
			if _, err := returning.Storage().Read(t.Context(), "acme"); !errors.Is(err, storage.ErrWrongStorage) {
				t.Fatalf("the worker that kept its mark got %v", err)
			}
			other, err := join(t, "b", t.TempDir()).UseStorage(unchecked{old}, "")
			must(t, err)
			for from, to := range map[*Node]*Node{other.node: returning.node, returning.node: other.node} {
				from.change(func() { from.roster.announced(to.member()) })
				from.rebuild()
			}
			for range 2 { // before its first check, and after
				if returning.exchange(t.Context(), "b").Clock == 0 {
					t.Fatal("the other worker didn't answer")
				}
				if _, err := other.Storage().Read(t.Context(), "acme"); errors.Is(err, storage.ErrWrongStorage) != c.stops {
					t.Errorf("the other worker got %v", err)
				}
			}
		})
	}
}

func TestMarksOfAWorkerThatServesCountInAnyEra(t *testing.T) {
	dir, own := t.TempDir(), founded(t)
	work(t, dir, own, "x")
	b, err := join(t, "a", dir).UseStorage(unchecked{own}, "")
	must(t, err)
	_, err = b.Storage().Read(t.Context(), "acme")
	if era := b.withNews(mark{}, 0).Era; err != nil || era != "" {
		t.Errorf("its marks are of the era %q (%v)", era, err)
	}
}
