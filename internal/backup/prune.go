package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/worker/front/audit"
)

// A dated snapshot has the day on which it was taken. Its id may be later, after a clock that was ahead.
type dated struct{ id, day string }

func dateAll(ctx context.Context, place Place) (all []dated, _ error) {
	ids, err := IDs(ctx, place)
	for _, id := range ids {
		taken, _ := time.Parse(idLayout, id)                                 // it has been parsed before
		if s, err := loadSnapshot(ctx, place, snapshotKey(id)); err == nil { // it is read again if it is kept
			taken = s.Time
		} else if !ruined(err) {
			return nil, err
		}
		all = append(all, dated{id, taken.UTC().Format(time.DateOnly)})
	}
	return all, err
}

// kept returns the latest snapshot, and the last one of each of so many earlier days that have any.
// Days are counted and not dated, so neither a wrong clock nor a long pause costs every old snapshot.
func kept(all []dated, days int) (keep []dated) {
	for _, s := range slices.Backward(all) {
		if len(keep) == 0 || len(keep) <= days && s.day != keep[len(keep)-1].day {
			keep = append(keep, s)
		}
	}
	return keep
}

// surplus returns the snapshots that are one too many for a day before the latest one's.
func surplus(all []dated, days int) []dated {
	keep := kept(all, days)
	return slices.DeleteFunc(slices.Clone(all), func(s dated) bool { return s.day == keep[0].day || slices.Contains(keep, s) })
}

// orders returns the cluster record by which a prune goes, and its time. It has every legal hold from before the call.
// With no cluster, which must then be gone for good, it is the last that the place knows.
func orders(ctx context.Context, c *Cluster, newest *Snapshot) (record *cluster.Record, now time.Time, err error) {
	source := newest.Cluster
	if c != nil {
		if source, err = c.describe(ctx, "cluster"); err != nil {
			return nil, now, fmt.Errorf("%w: %w", ErrHoldsUnknown, err)
		}
		if source.Storage != newest.Cluster.Storage {
			return nil, now, fmt.Errorf("%w: the place is of the cluster %s, and not of %s", ErrHoldsUnknown, newest.Cluster.Storage, source.Storage)
		}
		if source.Unconfirmed {
			return nil, now, errUnconfirmed
		}
	}
	record, err = recordOf(source)
	return record, source.Time, err
}

// PruneIfDue prunes about once a day, since that reads every index that is kept. It waits while the cluster record is unconfirmed.
func PruneIfDue(ctx context.Context, c *Cluster, place Place, days int) (Pruned, error) {
	all, err := dateAll(ctx, place)
	if err != nil || len(surplus(all, days)) == 0 {
		return Pruned{}, err
	}
	found, err := surveyPlace(ctx, place)
	if err != nil {
		return Pruned{}, err
	}
	record, _, err := orders(ctx, c, found.newest)
	if errors.Is(err, errUnconfirmed) {
		return Pruned{Waiting: err.Error()}, nil
	} else if err != nil {
		return Pruned{}, err
	}
	for _, s := range surplus(all, days) {
		if held, err := heldIn(ctx, place, s.id, record); held == "" || err != nil {
			return prune(ctx, c, place, all, days)
		}
	}
	return Pruned{}, nil
}

// Pruned says what a prune did, and what of deleted tenants it may have left.
type Pruned struct {
	Deleted   int      `json:"deleted"`             // objects
	Snapshots []string `json:"snapshots,omitempty"` // the ids of those among them
	Asides    int      `json:"asides,omitempty"`    // how many others were snapshots of copies that had been set aside
	// Spared counts the old objects that nothing leads to, but that a follower's copy under way may yet need.
	Spared int      `json:"spared,omitempty"`
	Holds  []string `json:"holds,omitempty"` // their keys
	// LegalHolds has the id of each snapshot that would have gone but for a legal hold, and the tenant that has that.
	LegalHolds map[string]string `json:"legal_holds,omitempty"`
	// LastTags has the key of each snapshot or aside that would have gone but for a tag which storage has lost, and that tag.
	LastTags map[string]string `json:"last_tags,omitempty"`
	// Waiting is why a prune that was due has been put off.
	Waiting string `json:"-"`
}

// Prune deletes all snapshots but the latest and one for each of so many days before it, and then
// whatever runs have written that those don't need. It refuses to delete what a legal hold keeps, and then fails once it has done the rest.
// It asks the cluster for the holds. A nil one is the operator's word that the cluster is gone.
func Prune(ctx context.Context, c *Cluster, place Place, days int) (Pruned, error) {
	all, err := dateAll(ctx, place)
	if err != nil || len(all) == 0 {
		return Pruned{}, err
	}
	pruned, err := prune(ctx, c, place, all, days)
	if n := len(pruned.LegalHolds); n > 0 {
		names := slices.Compact(slices.Sorted(maps.Values(pruned.LegalHolds)))
		err = errors.Join(err, api.Errorf(api.Kept, "%d snapshots were not pruned, with all the tenants in them, since these are under a legal hold: %.500s", n, strings.Join(names, ", ")))
	}
	return pruned, err
}

// ErrHoldsUnknown means that the place's cluster couldn't be asked.
var ErrHoldsUnknown = errors.New("nothing is pruned until the cluster has said which legal holds it has")

var (
	errUnconfirmed = api.Errorf(api.Kept, "nothing is pruned while the cluster's settings may have gone back with its storage, and may lack a legal hold: check them, and run `paddock migrate confirm`")
	errStarting    = errors.New("nothing is pruned while `paddock backup run --follow` is starting: try again once that runs, or has been stopped")
	errBlocked     = errors.New("no tenant's files were erased")
	errNotWhole    = errors.New("nothing is pruned while the latest snapshot isn't whole, so run a backup first")
)

func prune(ctx context.Context, c *Cluster, place Place, all []dated, days int) (_ Pruned, failure error) {
	defer func() {
		if errors.Is(failure, errNotWhole) { // only a full pass would find that
			failure = errors.Join(failure, AskForFullPass(ctx, place))
		}
	}()
	keep := kept(all, days)
	found, err := surveyPlace(ctx, place)
	if err := cmp.Or(err, checkFence(ctx, place)); err != nil {
		return Pruned{}, err
	}
	if claims := found.starting(); len(claims) > 0 { // it may be building on an earlier tip than the last
		return Pruned{}, fmt.Errorf("%w. If it was killed, delete these objects: %s", errStarting, strings.Join(claims, ", "))
	}
	p := &pruning{cluster: c, place: place, needed: keySet{}, latest: keep[0].id, newest: found.newest}
	if p.record, p.now, err = orders(ctx, c, found.newest); err != nil {
		return Pruned{}, err
	}
	if p.present, err = contents(ctx, place, slog.New(slog.DiscardHandler)); err != nil {
		return Pruned{}, err
	}
	if err := p.need(ctx, "", p.newest, true); err != nil {
		return Pruned{}, err
	}
	for _, t := range p.newest.Tips { // a follower builds on its own, even if a snapshot has later ones
		if err := p.need(ctx, t.key(), &Snapshot{keptIndex: t.keptIndex}, false); err != nil {
			return Pruned{}, err
		}
	}
	for _, d := range keep {
		if err := p.needSnapshot(ctx, d.id); err != nil {
			return Pruned{}, err
		}
	}
	// Snapshots and tips go first, so that none outlives its files. Whoever has taken hold of one by then is seen next.
	isOldAside := func(key string) bool { // it goes with the last snapshot from before it
		id, ok := asideOf(key)
		run, _, _ := strings.Cut(id, "-")
		return ok && len(keep) > days && run <= keep[days].id
	}
	if err := p.needKept(ctx, all, isOldAside); err != nil {
		return Pruned{}, err
	}
	isSpentAside := func(key string) bool { return isOldAside(key) && !p.needed.has(key) }
	if err := cmp.Or(p.sweep(ctx, snapshotsFolder, p.isSpent), p.sweep(ctx, restoresFolder, isSpentAside), p.sweep(ctx, tipsFolder, found.isOldTip)); err != nil {
		return p.Pruned, err
	}
	if err := p.needLatecomers(ctx); err != nil {
		return p.Pruned, err
	}
	for _, folder := range dataFolders {
		if folder == filesFolder && p.blocked != nil {
			continue
		}
		if err := p.sweep(ctx, folder, p.isGarbage); err != nil {
			return p.Pruned, err
		}
	}
	oldest := p.newest.Time.Add(-audit.Retention).Format(audit.HourLayout)
	err = p.sweep(ctx, auditFolder, func(key string) bool {
		match := bundleKey.FindStringSubmatch(key)
		return match != nil && match[1] < oldest
	})
	return p.Pruned, errors.Join(err, p.blocked)
}

// starting returns the keys of the claims that have no tip, if any of them is the latest for some names.
func (v survey) starting() (keys []string) {
	var claims []*tip
	for _, l := range v.tipList.leads {
		if l.Start <= v.newest.pass() {
			continue
		}
		if claims = append(claims, &tip{claim: l.claim, Run: strings.Join(l.runs, "")}); len(l.runs) == 0 {
			keys = append(keys, l.key())
		}
	}
	weights := weigh(claims)
	if !slices.ContainsFunc(claims, func(t *tip) bool { return t.Run == "" && weights[t] > 0 }) {
		return nil
	}
	return keys
}

// isOldTip says whether a key that the survey saw among the tips is of no further use.
func (v survey) isOldTip(key string) bool {
	_, seen := slices.BinarySearch(v.tipList.keys, key)
	return seen && key != withRun(wantedKey, v.tipList.wanted.Format(idLayout)) &&
		!slices.ContainsFunc(v.newest.Tips, func(t *tip) bool { return key == t.key() || key == t.claim.key() })
}

type pruning struct {
	cluster *Cluster // or nil, if it is gone
	place   Place
	present holdings
	needed  keySet
	latest  string // the id of the last snapshot, when the pruning began
	newest  *Snapshot
	record  *cluster.Record // see [orders]
	now     time.Time
	spared  []cluster.GroupTag // that the record has lost, and for which a snapshot stays
	unkept  []tenantTag        // that the last run couldn't read, and for which a snapshot or an aside stays
	Pruned

	mu      sync.Mutex // for needed and blocked, while asides are read
	blocked error      // why no file may go
}

func (p *pruning) sweep(ctx context.Context, folder string, goes func(key string) bool) error {
	var group errgroup.Group
	group.SetLimit(namesAtOnce)
	err := listAll(ctx, p.place, folder, func(key string, _ Tier) error {
		if goes(key) {
			if p.Deleted++; folder == snapshotsFolder {
				p.Snapshots = append(p.Snapshots, path.Base(key))
			} else if folder == restoresFolder {
				p.Asides++
			}
			group.Go(func() error { return p.place.Delete(ctx, key) })
		}
		return ctx.Err()
	})
	return errors.Join(err, group.Wait())
}

// isSpent spares the objects of a run with a later id, which may be under way. One with an earlier id can no longer succeed.
func (p *pruning) isSpent(key string) bool {
	run, ours := runOf(key)
	return ours && run <= p.latest && !p.needed.has(key)
}

// isGarbage also spares what followers have stored for their next tips.
func (p *pruning) isGarbage(key string) bool {
	if !p.isSpent(key) {
		return false
	}
	run, _ := runOf(key)
	spared := slices.ContainsFunc(p.newest.Tips, func(t *tip) bool { return run >= t.Horizon })
	if spared && slices.ContainsFunc(p.newest.Tips, func(t *tip) bool { return run <= t.Layers[0].Run }) { // from before it was tidied
		p.Spared++
	}
	return !spared
}

func (p *pruning) needSnapshot(ctx context.Context, id string) error {
	p.spare(snapshotKey(id))
	s, err := loadSnapshot(ctx, p.place, snapshotKey(id))
	if err != nil {
		return p.unread(snapshotKey(id), err, id == p.latest)
	}
	return p.need(ctx, snapshotKey(id), s, id == p.latest) // the newest has less than that, while a follower repairs a loss
}

// needKept spares the snapshots and the asides that a legal hold keeps, or that have the last copy of a tag.
// One that can't be read has nothing left to keep.
func (p *pruning) needKept(ctx context.Context, all []dated, isOldAside func(key string) bool) error {
	ids, err := asideIDs(ctx, p.place)
	if err != nil {
		return err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return !isOldAside(snapshotKey(id)) })
	for _, s := range slices.Backward(all) {
		if !p.needed.has(snapshotKey(s.id)) {
			ids = append(ids, s.id)
		}
	}
	p.LegalHolds, p.LastTags = map[string]string{}, map[string]string{}
	for _, id := range ids {
		name, err := heldIn(ctx, p.place, id, p.record)
		if name != "" {
			p.LegalHolds[id] = name
		} else if err == nil {
			if name, err = p.lastTagIn(ctx, id); name != "" {
				p.LastTags[snapshotKey(id)] = name
			}
		}
		if name != "" {
			err = p.needSnapshot(ctx, id)
		}
		if err != nil && !destroyed(err) {
			return err
		}
	}
	return nil
}

// spare says whether the key is new to the pruning.
func (p *pruning) spare(key string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.needed.add(key)
	return !p.needed.has(key)
}

// unread takes an error from reading what the object with that key leads to. If it is lost or damaged, any file may be one that it needs.
func (p *pruning) unread(key string, err error, whole bool) error {
	switch {
	case !ruined(err):
		return err
	case whole:
		return fmt.Errorf("%w: %w", errNotWhole, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocked = errors.Join(p.blocked, fmt.Errorf("%w, since %s is kept and can't be read whole (%w): put back what it lacks, or give it up by deleting that object, and run `paddock backup prune`", errBlocked, key, err))
	return nil
}

// needLatecomers spares what is held or set aside, and the snapshots that have been made from tips meanwhile.
func (p *pruning) needLatecomers(ctx context.Context) error {
	held, err := holds(ctx, p.place)
	for key, h := range held {
		if !h.Lapses.IsZero() && h.Lapses.Before(p.newest.Time) {
			err = cmp.Or(err, p.place.Delete(ctx, key))
		} else {
			p.Holds, err = append(p.Holds, key), cmp.Or(err, p.need(ctx, key, h.Snapshot, false))
		}
	}
	ids, idsErr := IDs(ctx, p.place)
	for _, id := range ids {
		if id > p.latest {
			err = cmp.Or(err, p.needSnapshot(ctx, id))
		}
	}
	asides, asidesErr := asideIDs(ctx, p.place)
	return cmp.Or(err, idsErr, asidesErr, parallel.Each(namesAtOnce, asides, func(id string) error { return p.needSnapshot(ctx, id) }))
}

// need spares all that a snapshot leads to. If it must be whole, that fails unless the place has it all, since the
// other snapshots may then be all that is left of a tenant.
func (p *pruning) need(ctx context.Context, key string, s *Snapshot, whole bool) (err error) {
	src, parts := &source{place: p.place}, slices.Concat(s.Tenants, s.Templates, s.Kept)
	for _, t := range s.Tips {
		parts = append(parts, t.Templates...)
		for _, l := range t.Layers {
			for _, key := range l.keys() {
				p.spare(key)
			}
		}
		if err == nil {
			err = p.needFiles(merge(src.layers(ctx, t.Layers, "")), whole)
		}
	}
	for _, part := range parts {
		if p.spare(part.key()) && err == nil {
			err = p.needFiles(src.index(ctx, index{part}, ""), whole)
		}
	}
	return p.unread(key, err, whole)
}

func (p *pruning) needFiles(all pieces, whole bool) error {
	for e, err := range entries(all) {
		if err != nil {
			return err
		}
		for _, f := range e.Files {
			if p.spare(e.fileKey(f)); whole && !p.present.hasFile(e, f) {
				return fmt.Errorf("%w: it has lost a file of %s", errNotWhole, e.Name)
			}
		}
	}
	return nil
}
