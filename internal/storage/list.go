package storage

import (
	"context"
	"iter"
	"time"

	"paddock/internal/base/timing"
)

const (
	scanPage = 1000
	pageWait = timing.Hold
)

// ListAfter returns the name after which [Storage.List] starts. No tenant's name sorts before Paddock's own.
func ListAfter(prefix, after string) string {
	if prefix == "" {
		return max(after, ".~")
	}
	return after
}

type knowing struct{}

// Knowing marks a listing whose caller has some heads already, and knows them by their [Entry.Tag]. Storage
// that pays for each head that it reads may leave those unread.
func Knowing(ctx context.Context, tags map[string]uint64) context.Context {
	return context.WithValue(ctx, knowing{}, tags)
}

// KnownTags returns what [Knowing] was given, by name.
func KnownTags(ctx context.Context) (tags map[string]uint64, given bool) {
	tags, given = ctx.Value(knowing{}).(map[string]uint64)
	return tags, given
}

type lately struct{}

// Lately marks a listing that may leave out any tenant or template whose head hasn't changed within that time before it ends.
// Storage that can tell which have is then quick, but fails if it doesn't remember that far back. A time of 0 leaves out none.
func Lately(ctx context.Context, within time.Duration) context.Context {
	return context.WithValue(ctx, lately{}, within)
}

// Within returns what [Lately] was given, or 0.
func Within(ctx context.Context) time.Duration {
	within, _ := ctx.Value(lately{}).(time.Duration)
	return within
}

// FirstPage returns the first limit of some entries that are in order. If it leaves any, the page has a next.
func FirstPage(entries []Entry, limit int) Page {
	if len(entries) <= limit {
		return Page{Entries: entries}
	}
	return Page{entries[:limit], entries[limit-1].Name}
}

// Pages yields the pages of a listing. Each has its own time, so that a long listing fails only if storage does.
func Pages(ctx context.Context, s Storage, prefix, after string, limit int) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for next := after; ; {
			ctx, cancel := context.WithTimeout(ctx, pageWait)
			page, err := s.List(ctx, prefix, next, limit)
			cancel()
			if !yield(page, err) || err != nil || page.Next == "" {
				return
			}
			next = page.Next
		}
	}
}

// Scan yields the names with the prefix whose heads exist.
func Scan(ctx context.Context, s Storage, prefix string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for page, err := range Pages(ctx, s, prefix, "", scanPage) {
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

// ScanLeases is [Storage.Leases] for storage that has no index of them.
func ScanLeases(ctx context.Context, s Storage) (leases []Entry, _ error) {
	for page, err := range Pages(ctx, s, "", "", scanPage) {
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
func EverUsed(ctx context.Context, s Storage) (bool, error) {
	for _, prefix := range []string{"", TemplatePrefix} {
		for page, err := range Pages(Bearing(ctx), s, prefix, "", 1) {
			if err != nil || len(page.Entries) > 0 {
				return err == nil, err
			}
		}
	}
	return false, nil
}
