package storage

import (
	"context"
	"iter"

	"paddock/internal/base/timing"
)

const (
	scanPage = 1000
	pageWait = timing.Hold
)

// FirstPage returns the first limit of some entries that are in order. If it leaves any, the page has a next.
func FirstPage(entries []Entry, limit int) Page {
	if len(entries) <= limit {
		return Page{Entries: entries}
	}
	return Page{entries[:limit], entries[limit-1].Name}
}

// Pages yields the pages of a listing. Each has its own time, so that a long listing fails only if storage does.
func Pages(ctx context.Context, s Heads, q Query) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for q := q; ; {
			ctx, cancel := context.WithTimeout(ctx, pageWait)
			page, err := s.List(ctx, q)
			cancel()
			if !yield(page, err) || err != nil || page.Next == "" {
				return
			}
			q.After = page.Next
		}
	}
}

// Scan yields the names with the prefix whose heads exist. It fails at one that can't be read.
func Scan(ctx context.Context, s Heads, prefix string) iter.Seq2[Entry, error] {
	return scan(ctx, s, Query{Prefix: prefix, Limit: scanPage})
}

// ScanReadable is [Scan], but passes over the heads that can't be read.
func ScanReadable(ctx context.Context, s Heads, prefix string) iter.Seq2[Entry, error] {
	return scan(ctx, s, Query{Prefix: prefix, Limit: scanPage, KeepUnreadable: true})
}

func scan(ctx context.Context, s Heads, q Query) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for page, err := range Pages(ctx, s, q) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if e.Head.Exists() && !yield(e, nil) {
					return
				}
			}
		}
	}
}

// ScanLeases is [Heads.Leases] for storage that has no index of them.
func ScanLeases(ctx context.Context, s Heads) (leases []Entry, _ error) {
	for page, err := range Pages(ctx, s, Query{Limit: scanPage, KeepUnreadable: true}) {
		if err != nil {
			return leases, err
		}
		for _, e := range page.Entries {
			if e.Unreadable || e.Head.Exists() && !e.Head.Cold() {
				leases = append(leases, Entry{Name: e.Name, Head: e.Head.Brief(), Unreadable: e.Unreadable})
			}
		}
	}
	return leases, nil
}

// EverUsed says whether storage has had a tenant or a template, or the beginning of one.
func EverUsed(ctx context.Context, s Heads) (bool, error) {
	for _, prefix := range []string{"", TemplatePrefix} {
		for page, err := range Pages(ctx, s, Query{Prefix: prefix, Limit: 1, KeepUnreadable: true}) {
			if err != nil || len(page.Entries) > 0 {
				return err == nil, err
			}
		}
	}
	return false, nil
}
