package check

import (
	"slices"
	"testing"

	"paddock/internal/lab/verify/history"
)

func soundlyFed() *history.History {
	h := sound()
	h.Feeds = []history.Feed{{Tenant: tenant, Commits: []history.FedCommit{
		{TXID: 1, Marks: []history.Mark{4}, Before: sight(), After: sight(4)},
		{TXID: 7, Marks: []history.Mark{12, 13}, Before: sight(4), After: sight(4, 12, 13)},
		{TXID: 30, Marks: []history.Mark{16}, Before: sight(4, 12, 13), After: sight(4, 12, 13, 16)},
	}}}
	return h
}

func TestAFeedHasWhatWasSeenOverWebSocket(t *testing.T) {
	t.Parallel()
	for saw, failures := range map[history.Sight]int{sight(4, 12, 13): 0, sight(4, 12): 1} {
		h := soundlyFed()
		s := add(h, ok(history.Read, 8, saw))
		if s.Socket, s.TXID = true, 0; History(h).Broken[Fed].Count != failures {
			t.Errorf("with %v: %v", saw, History(h).Broken)
		}
	}
}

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
		h := soundlyFed()
		if spoil(&h.Feeds[0]); (History(h).Broken[Fed].Count == 0) != (name == "sound") {
			t.Errorf("%s: %v", name, History(h).Broken)
		}
	}
}

func TestNoticesAreJudgedByTheFinalStates(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]history.Notice){
		"sound":             func([]history.Notice) {},
		"an earlier commit": func(got []history.Notice) { got[0].TXID = 7 },
		"a namesake":        func(got []history.Notice) { got[0].ID = "old" },
		"no deletion":       func(got []history.Notice) { got[2].Deleted = false },
		"two parts":         func(got []history.Notice) { got[2].Part = 1 },
	} {
		h, final := sound(), history.Notice{Tenant: tenant, ID: "a", TXID: 30}
		h.Notices = &history.Notices{Final: []history.Notice{final}, Got: []history.Notice{final, {Tenant: "b", ID: "b"}, {Tenant: "b", ID: "b", Deleted: true}}}
		if spoil(h.Notices.Got); (History(h).Broken[Noticed].Count == 0) != (name == "sound") {
			t.Errorf("%s: %v", name, History(h).Broken)
		}
	}
}
