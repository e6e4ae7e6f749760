package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/parallel"
)

// One page covers at most so many hours, and about so many files and bytes of them.
const (
	pageHours = 48
	pageFiles = 500
	pageBytes = 2 << 20

	readsAtOnce = 32
)

// A Query picks events. Tenant and Token may be empty.
type Query struct {
	Since, Until  time.Time
	Tenant, Token string
}

// A span is a file, and the times of its events.
type span struct {
	api.StoredFile
	first, end time.Time
}

// Read returns the first page of all workers' events that match.
func (l *Log) Read(ctx context.Context, q Query) (api.AuditPage, error) {
	return Read(ctx, l, l.Now(), q)
}

// Read is [Log.Read] for any archive.
func Read(ctx context.Context, archive Archive, now time.Time, q Query) (api.AuditPage, error) {
	page := api.AuditPage{Events: []api.AuditEvent{}}
	if oldest := now.Add(-Retention); q.Since.Before(oldest) {
		q.Since = oldest
	}
	if q.Until.IsZero() || q.Until.After(now) {
		q.Until = now
	}
	for hours, from := 0, q.Since; from.Before(q.Until); hours++ {
		if hours == pageHours || len(page.Events) > 0 {
			page.Next = from
			break
		}
		spans, until, err := choose(ctx, archive, from, q.Until)
		if err != nil {
			return page, err
		}
		events, err := load(ctx, archive, spans)
		if err != nil {
			return page, err
		}
		for _, e := range events {
			if !e.Time.Before(from) && e.Time.Before(until) && (q.Tenant == "" || concerns(e, q.Tenant)) && (q.Token == "" || e.Token == q.Token) {
				page.Events = append(page.Events, e)
			}
		}
		from = until
		if len(spans) >= pageFiles/2 { // enough work for one call, though nothing may have matched
			hours = pageHours - 1
		}
	}
	page.Events = once(page.Events)
	slices.SortStableFunc(page.Events, byTime)
	return page, nil
}

// once drops what a worker has stored again after it came back with an old disk. That disk may have had a lower count.
func once(events []api.AuditEvent) []api.AuditEvent {
	kept, places := events[:0], map[api.AuditEvent]int{}
	for _, e := range events {
		first := e
		first.Count = 1
		first.RequestIDs, _, _ = strings.Cut(e.RequestIDs, " ")
		if i, seen := places[first]; !seen || first.RequestIDs == "" {
			places[first], kept = len(kept), append(kept, e)
		} else if e.Count > kept[i].Count {
			kept[i] = e
		}
	}
	return kept
}

// concerns says whether an event is the tenant's own, or that of a call that made it from another, or tried SQL on it.
func concerns(e api.AuditEvent, tenant string) bool {
	if e.Tenant == tenant || e.Tenant == "" && e.Token == "tenant:"+tenant { // as release 0.6.0 records a URL without the name
		return true
	}
	var body struct {
		Name, As string
		Tenants  []string
	}
	if !strings.Contains(e.Detail, tenant) || json.Unmarshal([]byte(e.Detail), &body) != nil {
		return false
	}
	return e.Tenant != "" && (body.Name == tenant || body.As == tenant) || slices.Contains(body.Tenants, tenant)
}

// choose returns every file with events from a time on, up to one within the same hour that keeps them few enough.
func choose(ctx context.Context, archive Archive, from, until time.Time) (chosen []span, _ time.Time, _ error) {
	hour := from.Truncate(time.Hour)
	if end := hour.Add(time.Hour); until.After(end) {
		until = end
	}
	spans, err := spansOf(ctx, archive, hour)
	var bytes int64
	for _, s := range spans {
		if full := len(chosen) >= pageFiles || bytes >= pageBytes; full && s.first.After(from) && s.first.Before(until) {
			until = s.first
		}
		if s.first.Before(until) && s.end.After(from) {
			chosen, bytes = append(chosen, s), bytes+s.Size
		}
	}
	return chosen, until, err
}

// spansOf returns an hour's files, in the order of their first events.
func spansOf(ctx context.Context, archive Archive, hour time.Time) ([]span, error) {
	files, err := archive.Files(ctx, hour.UTC().Format(HourLayout))
	var spans []span
	for _, f := range files {
		var first, last, random int64
		if _, err := fmt.Sscanf(f.Name, fileName, &first, &last, &random); err == nil {
			spans = append(spans, span{f, hour.Add(time.Duration(first) * time.Second), hour.Add(time.Duration(last+1) * time.Second)})
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return strings.Compare(a.Name, b.Name) })
	return spans, err
}

func load(ctx context.Context, archive Archive, spans []span) ([]api.AuditEvent, error) {
	lists, err := parallel.TryMap(ctx, readsAtOnce, spans, func(ctx context.Context, s span) ([]api.AuditEvent, error) {
		data, err := archive.ReadFile(ctx, s.first.UTC().Format(HourLayout), s.Name, int(s.Size))
		if err != nil {
			return nil, err
		}
		events, err := decodeFile(data)
		if err != nil {
			return nil, fmt.Errorf("file %s is damaged, or from a later release: %w", s.Name, err)
		}
		return events, nil
	})
	return slices.Concat(lists...), err
}
