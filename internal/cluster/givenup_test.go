package cluster

import (
	"errors"
	"testing"

	"paddock/internal/base/peer"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/storage/storagetest"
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
				from.change(func() { from.nodeTable.announced(to.member()) })
				from.rebuild()
			}
			for range 2 { // before its first check, and after
				_, err := returning.node.peers.Call(t.Context(), "b", peer.Mark, reportOf(t, "a", other.node))
				must(t, err)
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
	asker := dial(t, "b", Worker, b.node)
	learnsOf(t, asker, b.node)
	var report watermark.Report
	if err := errors.Join(err, decode("its report", reportOf(t, "a", asker), &report)); err != nil || report.Era != "" {
		t.Errorf("its marks are of the era %q (%v)", report.Era, err)
	}
}

func reportOf(t *testing.T, worker string, asker *Node) []byte {
	t.Helper()
	report, err := asker.peers.Call(t.Context(), worker, peer.Mark, encode(watermark.Report{}))
	must(t, err)
	return report
}

func TestATenantsHeadIsMirroredToAWorkerOfTheView(t *testing.T) {
	writer, second := join(t, "a", t.TempDir()), join(t, "b", t.TempDir())
	told := make(chan watermark.Report, 1)
	second.peers.Handle(peer.Mark, func(r *peer.Request) error {
		var report watermark.Report
		if decode("a report", r.Body, &report) == nil && len(report.Frontier) > 0 {
			told <- report
		}
		return nil
	})
	writer.change(func() { writer.nodeTable.announced(second.member()) })
	writer.rebuild()
	b, err := writer.UseStorage(unchecked{founded(t)}, "")
	must(t, err)
	must(t, b.Storage().Publish(t.Context(), "acme", storagetest.Head(1, 1)))
	if got := (<-told).Frontier; got[0].Name != "acme" {
		t.Errorf("it was given %v", got)
	}
}
