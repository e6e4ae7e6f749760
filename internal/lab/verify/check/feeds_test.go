package check

import (
	"slices"
	"testing"

	"paddock/internal/lab/verify/history"
)

func TestAFeedIsJudgedByTheBook(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*history.Feed){
		"sound":          func(*history.Feed) {},
		"a gap":          func(f *history.Feed) { f.Commits = slices.Delete(f.Commits, 1, 2) },
		"a repeat":       func(f *history.Feed) { f.Commits = append(f.Commits, f.Commits[2]) },
		"an early end":   func(f *history.Feed) { f.Commits = f.Commits[:2] },
		"another txid":   func(f *history.Feed) { f.Commits[0].TXID = 2 },
		"a refusal":      func(f *history.Feed) { f.Error = "START_AFRESH" },
		"an undone mark": func(f *history.Feed) { f.Commits[2].Marks[0], f.Commits[2].After = 20, sight(4, 12, 13, 20) },
	} {
		h := sound()
		h.Feeds = []history.Feed{{Tenant: tenant, Commits: []history.FedCommit{
			{TXID: 1, Marks: []history.Mark{4}, Before: sight(), After: sight(4)},
			{TXID: 7, Marks: []history.Mark{12, 13}, Before: sight(4), After: sight(4, 12, 13)},
			{TXID: 30, Marks: []history.Mark{16}, Before: sight(4, 12, 13), After: sight(4, 12, 13, 16)},
		}}}
		if spoil(&h.Feeds[0]); (History(h).Broken[Fed].Count == 0) != (name == "sound") {
			t.Errorf("%s: %v", name, History(h).Broken)
		}
	}
}
