package leaselist

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

func (ls *Lists) workers(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return ls.bucket.Keys(ctx, summaryFolder)
}

// A reading is a list as it was at some moment of the read, with perhaps some more names.
type reading struct {
	worker string
	summary
}

// read takes the lanes first, since names move from those to the summary.
func (ls *Lists) read(ctx context.Context, worker string) (r reading, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var found [lanes]lane
	err := parallel.Times(ctx, parallel.All, lanes, func(ctx context.Context, i int) error {
		_, err := ls.loadOrReset(ctx, laneKey(worker, i), &found[i])
		return err
	})
	if r.worker = worker; err == nil {
		_, err = ls.loadOrReset(ctx, summaryFolder+worker, &r.summary)
	}
	for i, l := range found {
		if l.tag != r.covers[i] {
			r.names = append(r.names, l.names...)
		}
	}
	return r, err
}

// errDoubt means that only the heads can say.
var errDoubt = errors.New("the lists of leases may lack names")

// readAll returns the lists of the chosen workers. It reads the root before them, in case its pass is only just ending, and
// after them, in case one of them has been damaged and replaced.
func (ls *Lists) readAll(ctx context.Context, chosen func(worker string) bool) (r root, all []reading, _ error) {
	check := func() (root, error) {
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		r, _, err := ls.readRoot(ctx)
		if err == nil && !ls.trusts(r) {
			err = errDoubt
		}
		return r, err
	}
	r, err := check()
	if err != nil {
		return r, nil, err
	}
	workers, err := ls.workers(ctx)
	if err != nil {
		return r, nil, err
	}
	workers = slices.DeleteFunc(workers, func(worker string) bool { return chosen != nil && !chosen(worker) })
	if all, err = parallel.TryMap(ctx, readsAtOnce/lanes, workers, ls.read); err != nil {
		return r, nil, err
	}
	again, err := check()
	if err == nil && again.pass != r.pass {
		err = errDoubt
	}
	return r, all, err
}

func distinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// Leases is [storage.Heads.Leases]. In doubt it reads every head.
func (ls *Lists) Leases(ctx context.Context, writers func(worker string) bool) (leases []storage.Entry, _ error) {
	var names iter.Seq[string]
	var failure error
	switch r, all, err := ls.readAll(ctx, writers); {
	case errors.Is(err, errDoubt):
		names = func(yield func(string) bool) { failure = ls.eachName(ctx, new(string), math.MaxInt64, yield) }
	case err != nil:
		return nil, err
	default:
		for _, l := range all {
			r.unread = append(r.unread, l.names...)
		}
		names = slices.Values(slices.DeleteFunc(distinct(r.unread), func(name string) bool { return !lease.ValidName(name) }))
	}
	err := ls.eachHead(ctx, names, func(e storage.Entry) {
		if e.Unreadable || e.Head.Exists() && !e.Head.Cold() {
			leases = append(leases, storage.Entry{Name: e.Name, Head: e.Head.Brief(), Unreadable: e.Unreadable})
		}
	})
	slices.SortFunc(leases, func(a, b storage.Entry) int { return cmp.Compare(a.Name, b.Name) })
	return leases, cmp.Or(err, failure)
}

// A cursor has the last drop of each list.
type cursor struct {
	pass  tag
	drops map[string]drop // without names
}

func (c cursor) encode() storage.Cursor {
	b := wire.Fixed([]byte{format}, c.pass)
	for worker, d := range c.drops {
		b = wire.Fixed(wire.Uint(wire.Bytes(b, worker), d.number), d.tag)
	}
	return b
}

// decodeCursor returns one of no pass for bytes that aren't a cursor.
func decodeCursor(b storage.Cursor) cursor {
	r := wire.NewReader(b)
	r.Version("a cursor", format)
	c := cursor{tag(r.Fixed()), map[string]drop{}}
	for r.More() && r.Err() == nil {
		worker := r.Text()
		c.drops[worker] = drop{number: r.Uint(), tag: tag(r.Fixed())}
	}
	if r.Close() != nil {
		return cursor{}
	}
	return c
}

// Changes is [storage.Heads.Changes]. A head that was written after the cursor was taken had its name on a list by then
// or later. So that name is still there, or in a later drop.
func (ls *Lists) Changes(ctx context.Context, since storage.Cursor) (changes storage.Changes, _ error) {
	r, all, err := ls.readAll(ctx, nil)
	if errors.Is(err, errDoubt) {
		return changes, nil
	} else if err != nil {
		return changes, err
	}
	then, now, names := decodeCursor(since), cursor{r.pass, map[string]drop{}}, r.unread
	for _, l := range all {
		now.drops[l.worker], names = l.last, append(names, l.names...)
	}
	changes.Next = now.encode()
	for worker := range then.drops {
		if _, kept := now.drops[worker]; !kept {
			return changes, nil
		}
	}
	if then.pass != now.pass {
		return changes, nil
	}
	dropped, err := parallel.TryMap(ctx, readsAtOnce/lanes, all, func(ctx context.Context, l reading) ([]string, error) {
		return ls.droppedSince(ctx, l, then.drops[l.worker])
	})
	if errors.Is(err, errDoubt) || errors.Is(err, ErrDamaged) {
		return changes, nil
	} else if err != nil {
		return changes, err
	}
	changes.Names, changes.Complete = distinct(append(names, slices.Concat(dropped...)...)), true
	return changes, nil
}

// droppedSince returns the names of a list's drops after one, or of all if that has no tag.
func (ls *Lists) droppedSince(ctx context.Context, l reading, since drop) (names []string, _ error) {
	first := since.number + 1
	switch since.tag {
	case l.last.tag:
		return nil, nil
	case 0:
		first = 0
	}
	if first > l.last.number || l.last.number-first > dropsKept {
		return nil, errDoubt
	}
	drops := make([]drop, l.last.number-first)
	if err := parallel.Times(ctx, lanes, len(drops), func(ctx context.Context, i int) error {
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		_, err := load(ctx, ls.bucket, dropKey(l.worker, first+uint64(i)), &drops[i])
		return err
	}); err != nil {
		return nil, err
	}
	for _, d := range append(drops, l.last) {
		if d.tag == 0 || d.parent != since.tag {
			return nil, errDoubt
		}
		since, names = d, append(names, d.names...)
	}
	return names, nil
}
