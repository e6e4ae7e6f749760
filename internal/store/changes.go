package store

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"paddock/internal/base/parallel"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// A cursor has the stores' own measures of one moment. So the time since then is theirs too, whatever any clock says of the date.
type cursor struct {
	Map    uint64             `json:"map"` // its version. A move brings heads that no store notes as changes
	Stores map[string]reading `json:"stores"`
}

// A reading is what a store says of its memory of changes.
type reading struct {
	Start     uint64        `json:"start"`
	Uptime    time.Duration `json:"uptime"`
	Remembers time.Duration `json:"remembers"` // how far back
}

// elapsed returns at least the time between two cursors, if any store has run through it.
func (now cursor) elapsed(then cursor) (longest time.Duration, measured bool) {
	for store, is := range now.Stores {
		if was, known := then.Stores[store]; known && was.Start == is.Start {
			longest, measured = max(longest, is.Uptime-was.Uptime), true
		} else if known { // in case the others' machines were suspended
			longest = max(longest, is.Uptime)
		}
	}
	return longest + longest/16, measured // clocks run at different rates
}

// Changes implements [storage.Storage], by [storage.Query.ChangedWithin].
func (c *Client) Changes(ctx context.Context, since storage.Cursor) (changes storage.Changes, err error) {
	known, err := c.refresh(ctx)
	if err != nil {
		return changes, err
	}
	began := time.Now()
	now := cursor{uint64(known.head.Lease), parallel.Answers(slices.Concat(known.Groups...), func(store string) (reading, error) {
		r, err := askReport(ctx, c.stores.peers, store)
		if err != nil {
			return reading{}, err
		}
		return r.Changes, nil
	})}
	if changes.Next, err = json.Marshal(now); err != nil {
		return changes, err
	}
	var then cursor
	_ = json.Unmarshal(since, &then) // or else it has no stores
	elapsed, measured := now.elapsed(then)
	if !measured || then.Map != now.Map {
		return changes, nil
	}
	for g, holders := range known.Groups {
		forgetful := slices.DeleteFunc(slices.Clone(holders), func(store string) bool { return now.Stores[store].Remembers > elapsed+timing.Hold+quorum.LongestCall })
		if len(forgetful) > 1 && len(known.Owned(g)) > 0 { // the listing would only fail slowly
			return changes, nil
		}
	}

	open, err := c.Leases(ctx, nil) // first, so that one which goes cold meanwhile is among the changed
	if err != nil {
		return changes, err
	}
	var names []string
	for _, e := range open {
		names = append(names, e.Name)
	}
	for _, prefix := range []string{storage.DeletedPrefix, ""} {
		for q, more := (storage.Query{Prefix: prefix, Limit: pageRows - 1}), true; more; more = q.After != "" {
			listing, cancel := context.WithTimeout(ctx, timing.Hold)
			q.ChangedWithin = elapsed + time.Since(began)*17/16 + timing.Hold
			page, err := c.List(listing, q)
			if cancel(); err != nil { // the stores may have forgotten by now
				return changes, ctx.Err()
			}
			for _, e := range page.Entries {
				names = append(names, e.Name)
			}
			q.After = page.Next
		}
	}
	if known, err = c.refresh(ctx); err == nil && uint64(known.head.Lease) == now.Map {
		slices.Sort(names)
		changes.Names, changes.Complete = slices.Compact(names), true
	}
	return changes, err
}

// listNames is [Client.List] for [storage.Query.Names].
func (c *Client) listNames(ctx context.Context, names []string) (storage.Page, error) {
	found, err := parallel.TryMap(ctx, scansAtOnce, names, func(ctx context.Context, name string) (l listed, _ error) {
		slot := slots.Of(name)
		err := c.retryListing(ctx, []int{slot}, func(ctx context.Context, m *slots.Map) error {
			l = listed{}
			q := query{table: disk.Heads, from: name, to: disk.After(name), limit: 2, slots: []int{slot}}
			return c.eachState(ctx, m.Groups[m.Owner[slot]], q, func(found listed) bool { l = found; return false })
		})
		return l, err
	})
	if err != nil {
		return storage.Page{}, err
	}
	return c.firstPage(ctx, slices.DeleteFunc(found, func(l listed) bool { return l.Head.Lease == 0 }), len(names))
}

// scansAtOnce leaves a store room for others' listings.
const scansAtOnce = 8
