package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

const headsFolder = "heads/"

// load returns a name's object, if that or its absence is the word of the right storage.
func (s *Storage) load(ctx context.Context, name string) (object, error) {
	o, err := s.fetch(ctx, name)
	switch {
	case err != nil:
		return object{}, err
	case o.storage != 0 && s.id() != 0 && o.storage != s.id():
		if err := s.confirm(ctx); err != nil {
			return object{}, err
		}
		return object{}, undecodable{fmt.Errorf("the head of %s is damaged or astray, since it names another storage than its bucket does", name), o.etag}
	case o.Head.Lease == 0:
		return o, s.confirm(ctx)
	case !o.checked:
		if err := s.corroborate(ctx, name, o); err != nil {
			return object{}, fmt.Errorf("reading the head of %s: %w", name, err)
		}
	}
	return o, nil
}

func (s *Storage) fetch(ctx context.Context, name string) (o object, err error) {
	gather(ctx, s.headReads, name)
	err = inTurn(ctx, s.headReads, name, false, func(ctx context.Context) (err error) {
		o, err = hedged(ctx, &s.reads, func(ctx context.Context) (object, error) { return s.fetchOnce(ctx, name) })
		return err
	})
	return o, err
}

func (s *Storage) fetchOnce(ctx context.Context, name string) (object, error) {
	data, etag, err := s.get(ctx, headsFolder+name, nil, nil)
	var o object
	if err == nil {
		if o, err = decodeObject(name, data); err != nil {
			err = undecodable{err, etag}
		}
		o.etag = etag
	}
	if err != nil && !missing(err) {
		return object{}, fmt.Errorf("reading the head of %s: %w", name, err)
	}
	return o, nil
}

type undecodable struct {
	error
	etag string
}

func (e undecodable) Unwrap() []error { return []error{e.error, storage.ErrDamaged} }

// unreadable says whether an error from [Storage.load] is that one object's own, and won't pass by itself.
func unreadable(err error) bool {
	_, damaged := errors.AsType[undecodable](err)
	return damaged || code(err) != "" && !mayPass(err) && !keysRefused(err)
}

// Read implements [storage.Storage].
func (s *Storage) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if slices.Contains(opts, storage.MayBeStale) { // the first call of a wake
		s.expect(name, true)
	}
	o, err := s.load(ctx, name)
	if err == nil {
		s.heads.Add(name, o)
	}
	return o.State, err
}

// swap replaces a name's object with what change makes of it, unless change refuses.
func (s *Storage) swap(ctx context.Context, name string, change func(object) (object, bool)) (object, error) {
	for old, cached := s.heads.Get(name); ; cached = false {
		var err error
		if !cached {
			if old, err = s.load(ctx, name); err != nil {
				return object{}, err
			}
		}
		next, allowed := change(old)
		next.checked = old.checked
		unchanged := next.Promised == old.Promised && next.Head.Version == old.Head.Version
		switch {
		case !allowed:
			return object{}, storage.ErrStale
		case unchanged && cached:
			continue // only the bucket can say that no later number was promised
		case !unchanged:
			if next.reminded, err = s.remind(ctx, name, old.reminded, next.Head); err == nil {
				next.etag, err = s.replaceListed(ctx, name, old, next)
			}
			if errors.Is(err, errConflict) {
				continue
			} else if err != nil {
				return object{}, fmt.Errorf("writing the head of %s: %w", name, err)
			}
		}
		s.heads.Add(name, next)
		return next, nil
	}
}

func (s *Storage) replace(ctx context.Context, name string, old, next object) (etag string, err error) {
	next.storage = s.id()
	data := next.encode(name)
	write := func(ctx context.Context) (err error) {
		etag, err = s.swapObject(ctx, headsFolder+name, old.etag, data)
		return err
	}
	if old.etag == "" {
		err = write(ctx)
	} else {
		err = inTurn(ctx, s.headWrites, name, next.Promised == old.Promised, write)
	}
	return etag, err
}

// Claim implements [storage.Storage].
func (s *Storage) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	s.expect(name, false)
	me := rand.Uint64()
	won, err := s.swap(ctx, name, func(o object) (object, bool) {
		if o.Promised == n && o.claimant == me {
			return o, true
		}
		state, allowed := o.Claim(n)
		return object{State: state, claimant: me}, allowed
	})
	return won.Head, err
}

// Publish implements [storage.Storage].
func (s *Storage) Publish(ctx context.Context, name string, head lease.Head, _ ...storage.PublishOption) error {
	err := s.publish(ctx, name, func(old storage.State) (storage.State, bool) { return old.Publish(head) })
	if !head.Deleted || !storage.IsKey(name) {
		return err
	}
	if damaged, is := errors.AsType[undecodable](err); is { // a shred needs nothing of what it destroys
		s.heads.Remove(name)
		_, err = s.replace(ctx, name, object{etag: damaged.etag}, object{State: storage.State{Promised: head.Lease, Head: head}})
	}
	if err != nil {
		return err
	}
	return s.eraseEarlier(ctx, headsFolder+name)
}

// Reopen implements [storage.Storage].
func (s *Storage) Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error {
	return s.publish(ctx, name, func(old storage.State) (storage.State, bool) { return old.Reopen(cold, head) })
}

func (s *Storage) publish(ctx context.Context, name string, rule func(storage.State) (storage.State, bool)) error {
	_, err := s.swap(ctx, name, func(o object) (_ object, allowed bool) {
		promised := o.Promised
		o.State, allowed = rule(o.State)
		if o.Promised != promised {
			o.claimant = 0
		}
		return o, allowed
	})
	return err
}

// shortenAfter is when a listing of a distant bucket settles for the heads that it has read.
const shortenAfter = 2 * time.Second

// List implements [storage.Storage].
func (s *Storage) List(ctx context.Context, q storage.Query) (page storage.Page, _ error) {
	if q.Names != nil {
		entries, err := s.entries(ctx, q, q.Names, nil, 4*readsAtOnce)
		return storage.Page{Entries: entries}, err
	}
	tags := map[string]uint64{}
	names, next, err := s.firstNames(ctx, q.Prefix, q.Start(), q.Limit, tags)
	if err != nil {
		return page, err
	}
	began := time.Now()
	for some := range slices.Chunk(names, 4*readsAtOnce) {
		entries, err := s.entries(ctx, q, some, tags, readsAtOnce)
		if err != nil {
			return storage.Page{}, err
		}
		page.Entries = append(page.Entries, entries...)
		if last := some[len(some)-1]; time.Since(began) > shortenAfter && last != names[len(names)-1] {
			next = last
			break
		}
	}
	page = storage.FirstPage(page.Entries, q.Limit)
	page.Next = cmp.Or(page.Next, next)
	return page, nil
}

// entries returns those of the names that have heads. It reads none whose tag in the bucket's listing is known.
func (s *Storage) entries(ctx context.Context, q storage.Query, names []string, tags map[string]uint64, atOnce int) ([]storage.Entry, error) {
	entries := make([]storage.Entry, len(names))
	err := parallel.Times(ctx, atOnce, len(names), func(ctx context.Context, i int) error {
		if tag := tags[names[i]]; tag != 0 && (q.AllKnown || tag == q.Known[names[i]]) {
			entries[i] = storage.Entry{Name: names[i], Tag: tag, Known: true}
			return nil
		}
		o, err := s.load(ctx, names[i])
		if unreadable(err) && q.KeepUnreadable {
			entries[i] = storage.Entry{Name: names[i], Unreadable: true}
			return nil
		}
		if entries[i] = (storage.Entry{Name: names[i], Head: o.Head}); q.Known != nil || q.AllKnown {
			entries[i].Tag = tagOf(o.etag)
		}
		return err
	})
	return slices.DeleteFunc(entries, func(e storage.Entry) bool { return e.Head.Lease == 0 && !e.Known && !e.Unreadable }), err
}

// tagOf passes over the quotes, which some servers leave out of listings.
func tagOf(etag string) uint64 {
	if etag = strings.Trim(etag, `"`); etag == "" {
		return 0
	}
	return xxh3.HashString(etag)
}

// firstNames returns in order all the names from after up to last, with a few that may have no object.
// If there are no more, last is "". It notes their objects' tags.
//
// A server may list a key as if it had a suffix that starts with a dot, as SeaweedFS does in a bucket with versioning.
// It then repeats the key that it was to start after, and puts "acme" behind "acme-eu".
func (s *Storage) firstNames(ctx context.Context, prefix, after string, limit int, tags map[string]uint64) (names []string, last string, _ error) {
	var previous string
	for more, err := range s.pages(ctx, headsFolder, prefix, after, limit+1) {
		if err != nil {
			return nil, "", err
		}
		for _, o := range more {
			if o.key < previous && !strings.HasPrefix(previous, o.key) {
				return nil, "", fmt.Errorf("the server lists %q after %q, so listings would miss tenants: use a bucket that lists its keys in order, as directory buckets don't", o.key, previous)
			}
			if previous = o.key; o.key > after {
				names, tags[o.key] = append(names, o.key), tagOf(o.etag)
			}
		}
		if slices.Sort(names); len(names) > limit {
			names, last = names[:limit], names[limit-1]
			break
		}
	}
	for end := max(len(prefix), 1); end < len(last); end++ {
		if last[end] <= '.' && last[:end] > after {
			names = append(names, last[:end])
		}
	}
	slices.Sort(names)
	return slices.Compact(names), last, nil
}
