package check

import (
	"slices"
	"sort"

	"paddock/internal/lab/verify/history"
)

// checkFeed checks that a feed's commits add up to the book, and have the txids that clients were told.
func checkFeed(r *Report, feed history.Feed, book history.Book, ops []*history.Op) {
	if feed.Error != "" {
		r.failf(Fed, "the feed of %s: %s", feed.Tenant, feed.Error)
		return
	}
	states := []history.FedCommit{{After: history.Sight{Owner: book.Tenant, Chain: history.FirstChain(book.Tenant)}}}
	var marks []history.Mark
	for _, c := range feed.Commits {
		last := states[len(states)-1]
		want := last.After
		for _, m := range c.Marks {
			want.Length, want.Chain = want.Length+1, history.NextChain(want.Chain, m)
		}
		if c.TXID <= last.TXID || c.Before != last.After || c.After != want {
			r.failf(Fed, "the feed of %s has %+v after %+v", feed.Tenant, c, last)
			return
		}
		states, marks = append(states, c), append(marks, c.Marks...)
	}
	// A write whose client gave up may land after the book was read.
	if !slices.Equal(marks[:min(len(marks), len(book.Marks))], book.Marks) {
		r.failf(Fed, "the %d marks in the feed of %s aren't the %d of its book", len(marks), feed.Tenant, len(book.Marks))
		return
	}
	fed := map[history.Sight]bool{}
	for _, c := range states {
		fed[c.After] = true
	}
	for _, op := range ops {
		for _, s := range op.Sends {
			if !s.OK() || len(s.Saw) == 0 || s.Step != history.Read && s.Step != history.Write {
				continue
			}
			at := states[sort.Search(len(states), func(i int) bool { return states[i].TXID > s.TXID })-1]
			switch saw := s.Saw[len(s.Saw)-1]; {
			case !fed[saw]:
				r.fail(Fed, op, "it saw %+v, to which no commit in the feed leads", saw)
			case !s.Socket && saw != at.After: // answers over WebSocket name no txid
				r.fail(Fed, op, "it saw %+v at txid %d, where the feed has %+v", saw, s.TXID, at.After)
			}
		}
	}
}

func checkNotices(r *Report, n *history.Notices) {
	for _, missed := range n.Missed() {
		r.failf(Noticed, "no notice told of %+v", missed)
	}
	if n.Error != "" {
		r.failf(Noticed, "the feed of all tenants: %s", n.Error)
	}
	parts := map[string]int{}
	for _, got := range n.Got {
		if part, named := parts[got.Tenant]; named && part != got.Part {
			r.failf(Noticed, "%s is in parts %d and %d", got.Tenant, part, got.Part)
		}
		parts[got.Tenant] = got.Part
	}
}
