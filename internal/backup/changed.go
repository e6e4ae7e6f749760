package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
)

// Every run tries all the place's objects. A full pass also lists all the cluster's tenants. This file has the other kind, which reads only
// the tenants that the cluster says may have changed, and rewrites only the parts of the index that have those. Any doubt means a full pass.

// fullEvery is under a day, so that a nightly backup is always a full pass.
const fullEvery = 20 * time.Hour

// A place with under fullBelow objects and tenants gets a full pass each time, since that takes only seconds.
var fullBelow = 10_000

// A fullPass is the record of the last one in a place that is larger than that.
type fullPass struct {
	Time time.Time     `json:"time"`
	Took time.Duration `json:"took"`
}

// AskForFullPass makes the next run one.
func AskForFullPass(ctx context.Context, place Place) error {
	if _, err := place.Get(ctx, fullPassKey); destroyed(err) {
		return nil
	}
	return place.Delete(ctx, fullPassKey)
}

// A scope says what a run reads.
type scope struct {
	api.StoredChanges // it is a full pass unless those are complete
	place             uint64
	lastFull          fullPass
}

// chooseScope comes before the run reads any head, since it also takes the cursor for the next.
func chooseScope(ctx context.Context, cluster *Cluster, place Place, base, progress *Snapshot, now time.Time, log *slog.Logger) (s scope, err error) {
	var last fullPass
	if err := load(ctx, place, fullPassKey, &last); err != nil && !ruined(err) {
		return s, err
	}
	if s.place, err = placeID(ctx, place); err != nil {
		return s, err
	}
	since := ""
	if age := now.Sub(last.Time); age >= 0 && age < fullEvery && len(base.Tips) == 0 && base.Verified && (progress.ID == "" || progress.OnlyChanged) {
		since = base.ID
	}
	s.StoredChanges, err = cluster.changes(ctx, s.place, since)
	if s.Complete = s.Complete && since != ""; s.Complete {
		s.lastFull = last
	} else if since != "" && err == nil {
		log.Info("making a full pass, since the last snapshot wasn't whole, or the cluster can't say what has changed since")
	}
	return s, err
}

func (c *Cluster) changes(ctx context.Context, place uint64, snapshot string) (api.StoredChanges, error) {
	return get[api.StoredChanges](ctx, c, fmt.Sprintf("changes?place=%d&snapshot=%s", place, url.QueryEscape(snapshot)))
}

// conclude follows a snapshot that is whole.
func (s scope) conclude(ctx context.Context, cluster *Cluster, place Place, made *Snapshot, objects int, took time.Duration) error {
	if tenants, _ := made.Size(); s.Cursor == nil || !s.Complete && tenants+objects < fullBelow {
		return nil
	}
	if !s.Complete {
		if err := save(ctx, place, fullPassKey, fullPass{made.Time, took}); err != nil {
			return err
		}
	}
	return cluster.put(ctx, "cursor", api.BackupCursor{Place: s.place, Snapshot: made.ID, Cursor: s.Cursor})
}

// heads yields those of some names, as [Cluster.names] does of all.
func (c *Cluster) heads(ctx context.Context, names []string) iter.Seq2[[]api.Stored, error] {
	return func(yield func([]api.Stored, error) bool) {
		for some := range slices.Chunk(names, api.MaxStoredNames) {
			list, err := exchange[api.StoredList](ctx, c, http.MethodPost, "heads", api.StoredNames{Names: some})
			if (err != nil || len(list.Names) > 0) && (!yield(list.Names, err) || err != nil) {
				return
			}
		}
		yield(nil, nil)
	}
}

// errNeedsFull means that the place has lost something.
var errNeedsFull = errors.New("part of the last snapshot can't be read")

// checkInherited fails unless the place has all that the run may take over unread, from its base or from an interrupted run.
func (p *pass) checkInherited(ctx context.Context, base *Snapshot, progress index) error {
	tenants := base.Tenants
	if progress != nil {
		tenants = progress
	}
	for _, x := range []index{tenants, base.Templates, base.Kept} {
		if len(p.remaining(x)) < len(x) {
			return errNeedsFull
		}
		if err := p.present.hasAll(x.entries(ctx, p.place)); err != nil {
			return err
		}
	}
	return nil
}

// partsAtOnce bounds the parts that are in memory.
var partsAtOnce = 128

// A patch is one part of the base, and the changed names that fall to it.
type patch struct {
	at    int
	names []string
}

// scanChanged builds the new index from the base's. It rewrites each part by itself, so one whose last name was deleted
// ends early until the next full pass.
func (p *pass) scanChanged(ctx context.Context, base index, names []string) error {
	if len(base) == 0 {
		base = index{{}}
	}
	done := 0 // of the base's parts
	for len(names) > 0 {
		var patches []patch
		for taken := 0; len(names) > 0 && taken < waitsAtOnce && len(patches) < partsAtOnce; {
			at, n := len(base)-len(base.from(names[0])), len(names)
			if at < len(base)-1 {
				n = sort.Search(n, func(i int) bool { return names[i] > base[at].Last })
			}
			patches, names, taken = append(patches, patch{min(at, len(base)-1), names[:n]}), names[n:], taken+n
		}
		patched, err := p.patch(ctx, base, patches)
		if err != nil {
			return err
		}
		for i, parts := range patched {
			p.next.Tenants, done = append(append(p.next.Tenants, base[done:patches[i].at]...), parts...), patches[i].at+1
		}
		if len(names) > 0 && time.Since(p.savedAt) > progressEvery {
			if err := p.saveProgress(ctx, base[done:], true); err != nil {
				return err
			}
		}
	}
	p.next.Tenants = slices.DeleteFunc(append(p.next.Tenants, base[done:]...), func(part part) bool { return part.Names == 0 })
	return nil
}

// patch returns what takes the place of each of the parts.
func (p *pass) patch(ctx context.Context, base index, patches []patch) ([]index, error) {
	had, err := parallel.TryMap(ctx, readAhead, patches, func(ctx context.Context, h patch) ([]piece, error) {
		if base[h.at].Names == 0 {
			return nil, nil
		}
		return base[h.at].read(ctx, p.place)
	})
	if ruined(err) {
		return nil, fmt.Errorf("%w: %s", errNeedsFull, err.Error())
	} else if err != nil {
		return nil, err
	}
	var names []string
	var changed []piece
	rows := make([][]row, len(patches))
	for i, h := range patches {
		names = append(names, h.names...)
		for _, was := range had[i] {
			if _, among := slices.BinarySearch(h.names, was.Name); among {
				changed = append(changed, was)
			} else {
				rows[i] = append(rows[i], was.row)
			}
		}
	}
	next, stop := iter.Pull2(entries(func(yield func(piece, error) bool) { yieldFrom("", changed, nil, yield) }))
	defer stop()
	earlier, i := cursor{next: next}, 0
	for page, err := range p.cluster.heads(ctx, names) {
		var current []row
		if err == nil {
			current, err = p.update(ctx, page, &earlier)
		}
		if err != nil {
			return nil, err
		}
		for _, r := range current {
			for i < len(patches)-1 && r.Name > base[patches[i].at].Last {
				i++
			}
			rows[i] = append(rows[i], r)
		}
	}
	return parallel.TryMap(ctx, readAhead, rows, func(ctx context.Context, rows []row) (parts index, _ error) {
		slices.SortFunc(rows, func(a, b row) int { return strings.Compare(a.Name, b.Name) })
		for len(rows) > 0 {
			n := 1 + slices.IndexFunc(rows, func(r row) bool { return endsPart(r.Name) })
			if n == 0 {
				n = len(rows)
			}
			if err := p.addPart(ctx, rows[:n], &parts); err != nil {
				return nil, err
			}
			rows = rows[n:]
		}
		return parts, nil
	})
}

// noteDeleted adds a tenant's record to the scope, which may have been taken before the deletion.
func (p *pass) noteDeleted(e entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.metDeletion = true; p.scope.Complete && !storage.IsTemplate(e.Name) {
		p.scope.Deleted = append(p.scope.Deleted, deleted.Tenant{Name: e.Name, Head: e.head}.Key())
	}
}

// keptNames returns the listing that a pass takes of the deleted tenants that are kept.
func (c *copier) keptNames(ctx context.Context, s scope, base index) (iter.Seq2[[]api.Stored, error], error) {
	if !s.Complete || !s.AllDeleted {
		return c.cluster.names(ctx, "kept", moment{}), nil
	}
	names := slices.Clone(s.Deleted)
	for e, err := range base.entries(ctx, c.place) {
		if err != nil {
			return nil, err
		}
		names = append(names, e.Name)
	}
	slices.Sort(names)
	return c.cluster.heads(ctx, slices.Compact(names)), nil
}

// readUnread gives a page the heads that its listing left unread. One with the tag of its copy is as that has it.
func (p *pass) readUnread(ctx context.Context, page []api.Stored, had map[string]entry) ([]api.Stored, error) {
	var wanted []string
	page = slices.Clone(page)
	for i, stored := range page {
		if was := had[stored.Name]; stored.Unread && stored.Tag == was.Tag && was.Tag != 0 {
			was.head.Members = nil
			page[i] = api.Stored{Name: stored.Name, Head: was.head.Append(nil), Tag: stored.Tag}
		} else if stored.Unread {
			wanted = append(wanted, stored.Name)
		}
	}
	page = slices.DeleteFunc(page, func(stored api.Stored) bool { return stored.Unread })
	for read, err := range p.cluster.heads(ctx, wanted) {
		if page = append(page, read...); err != nil {
			return nil, err
		}
	}
	return page, nil
}

// withTag returns a copy's row with the tag of a listed head, if that is cold and has the copy's content.
func withTag(copied, listed entry, tag uint64) row {
	if copied.Tag = 0; listed.head.Cold() && sameContent(copied.head, listed.head) && copied.head.Born == listed.head.Born {
		copied.Tag = tag
	}
	return copied.row
}
