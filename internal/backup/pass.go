package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/storage/s3"
)

// progressEvery is how much of its work an interrupted pass may have to do again.
var progressEvery = 30 * time.Second

// A Result says what a pass did.
type Result struct {
	Snapshot    string   `json:"snapshot"`
	Tenants     int      `json:"tenants"`
	Changed     int64    `json:"changed"` // tenants and templates that were read
	CopiedBytes int64    `json:"copied_bytes"`
	Missed      []string `json:"missed,omitempty"`
	Gaps        []string `json:"gaps,omitempty"` // tenants that are whole, but lack part of their history
	Seconds     float64  `json:"seconds"`
}

// A pass goes once over a cluster's names, and copies what the snapshot before it lacks.
type pass struct {
	cluster *Cluster
	place   Place
	log     *slog.Logger
	budget  budget
	next    *Snapshot
	auditor *auditor
	present keySet          // what the place had at the start
	stored  map[string]part // the base's parts, by hash

	changed, copied atomic.Int64
	savedAt         time.Time

	mu   sync.Mutex // for next.Missed and gaps
	gaps []string
}

// Run adds a snapshot to the place, and tells the cluster. If every isn't 0, the cluster expects the next
// to start within that time. The result names the snapshot if one was saved, even with an error.
func Run(ctx context.Context, cluster *Cluster, place Place, every time.Duration, log *slog.Logger) (result Result, err error) {
	start := time.Now()
	source, err := get[api.StoredCluster](ctx, cluster, "cluster")
	if err != nil {
		return Result{}, err
	}
	ids, err := IDs(ctx, place)
	if err != nil {
		return Result{}, err
	}
	base, last, err := loadBase(ctx, place, ids, source.Storage)
	if err != nil {
		return Result{}, err
	}
	p := &pass{cluster: cluster, place: place, log: log, budget: newBudget(), stored: map[string]part{}, savedAt: start}
	began := cmp.Or(source.Time, start).UTC()
	p.next = &Snapshot{Format: format, ID: idAfter(last, began), Base: base.ID, Time: began, Cluster: source}
	if p.present, err = contents(ctx, place); err != nil {
		return Result{}, err
	}
	for _, part := range slices.Concat(base.Tenants, base.Templates) {
		p.stored[part.Hash] = part
	}
	if p.auditor, err = newAuditor(place); err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, p.auditor.close()) }()
	if err := p.run(ctx, base, ids); errors.Is(err, fs.ErrNotExist) { // a rival's prune may have taken the base
		return Result{}, cmp.Or(p.alone(ctx, ids), err)
	} else if err != nil {
		return Result{}, err
	}

	took := time.Since(start)
	result = Result{Snapshot: p.next.ID, Changed: p.changed.Load(), CopiedBytes: p.copied.Load(), Missed: p.next.Missed, Gaps: p.gaps, Seconds: took.Seconds()}
	result.Tenants, _ = p.next.Size()
	switch {
	case len(result.Missed) > 0:
		return result, fmt.Errorf("snapshot %s lacks the latest of %d tenants, the first being %s", p.next.ID, len(result.Missed), result.Missed[0])
	case len(result.Gaps) > 0:
		return result, fmt.Errorf("snapshot %s lacks part of the history of %d tenants, the first being %s", p.next.ID, len(result.Gaps), result.Gaps[0])
	}
	note := api.BackupNote{Time: began}
	if every > 0 {
		note.DueS = int64((2*(every+took) + time.Minute).Seconds()) // so that one pass may fail
	}
	return result, cluster.put(ctx, "latest", note)
}

// idAfter returns an id that follows the last, whatever the clock says, since the latest snapshot is never pruned.
func idAfter(last string, now time.Time) string {
	if then, err := time.Parse(idLayout, last); err == nil && now.Sub(then) < time.Millisecond {
		now = then.Add(time.Millisecond)
	}
	return now.Format(idLayout)
}

var errStorage = errors.New("that place is a cluster's own storage: choose another bucket or prefix")

// loadBase returns the latest snapshot, with the tenants that an interrupted pass got through after it, and the
// id of the later of those two.
func loadBase(ctx context.Context, place Place, ids []string, from string) (base *Snapshot, last string, err error) {
	if _, err := place.Get(ctx, s3.IdentityKey); !errors.Is(err, fs.ErrNotExist) {
		return nil, "", cmp.Or(err, errStorage)
	}
	base = &Snapshot{Cluster: api.StoredCluster{Storage: from}}
	if len(ids) > 0 {
		if base, err = loadSnapshot(ctx, place, snapshotsFolder+"/"+ids[len(ids)-1]); err != nil {
			return nil, "", err
		}
	}
	if base.Cluster.Storage != from {
		return nil, "", fmt.Errorf("that place holds the backups of another cluster (storage %s, not %s), which new ones would push out: choose an empty one", base.Cluster.Storage, from)
	}
	progress, err := loadProgress(ctx, place, base)
	if progress == nil {
		return base, base.ID, err
	}
	base.Tenants = progress.Tenants
	return base, progress.ID, nil
}

// loadProgress returns what an interrupted pass has done, or nil unless it was built on that snapshot.
func loadProgress(ctx context.Context, place Place, latest *Snapshot) (*Snapshot, error) {
	progress, err := loadSnapshot(ctx, place, progressKey)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case progress.Format != format || progress.Base != latest.ID || progress.Cluster.Storage != latest.Cluster.Storage:
		return nil, nil
	}
	return progress, nil
}

func (p *pass) run(ctx context.Context, base *Snapshot, known []string) (err error) {
	if err := p.scan(ctx, "tenants", base.Tenants, &p.next.Tenants); err != nil {
		return err
	}
	if err := p.scan(ctx, "templates", base.Templates, &p.next.Templates); err != nil {
		return err
	}
	source, err := get[api.StoredCluster](ctx, p.cluster, "cluster")
	if err != nil {
		return err
	}
	if source.Storage != p.next.Cluster.Storage {
		return errors.New("the workers at those URLs belong to different clusters")
	}
	p.next.Cluster = source
	slices.Sort(p.next.Missed)
	slices.Sort(p.gaps)

	if err := p.alone(ctx, known); err != nil {
		return err
	}
	if err := save(ctx, p.place, snapshotsFolder+"/"+p.next.ID, p.next); err != nil {
		return err
	}
	if err := p.alone(ctx, append(known, p.next.ID)); err != nil {
		return fmt.Errorf("%w; snapshot %s may lack files, so run it again now", err, p.next.ID)
	}
	return p.place.Delete(ctx, progressKey)
}

var errRival = errors.New("another backup has written to that place meanwhile: run only one at a time")

// alone fails if the place has any snapshot but those. A prune after that one may take files that this pass counts on.
func (p *pass) alone(ctx context.Context, known []string) error {
	ids, err := IDs(ctx, p.place)
	if slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(known, id) }) {
		return errRival
	}
	return err
}

// scan walks the cluster's names beside the base's, and builds the new index.
func (p *pass) scan(ctx context.Context, of string, base index, into *index) error {
	// The names of a part that the place has lost are copied afresh.
	base = slices.DeleteFunc(slices.Clone(base), func(part part) bool { return !p.present.has(part.key()) })
	next, stop := iter.Pull2(base.entries(ctx, p.place))
	defer stop()
	earlier := cursor{next: next}
	var open []record // the names of the part that is being filled
	for after := ""; ; {
		page, err := get[api.StoredList](ctx, p.cluster, "names?of="+of+"&after="+url.QueryEscape(after))
		if err != nil {
			return err
		}
		current, err := p.update(ctx, page.Names, &earlier)
		if err != nil {
			return err
		}
		for _, stored := range current {
			open = append(open, stored)
			if endsPart(stored.Name) {
				if err := p.addPart(ctx, open, into); err != nil {
					return err
				}
				open = nil
			}
		}
		if len(page.Names) == 0 {
			return p.addPart(ctx, open, into)
		}
		after = page.Names[len(page.Names)-1].Name
		if of == "tenants" && len(*into) > 0 && time.Since(p.savedAt) > progressEvery {
			if err := p.saveProgress(ctx, base); err != nil {
				return err
			}
		}
	}
}

func (p *pass) addPart(ctx context.Context, names []record, into *index) error {
	if len(names) == 0 {
		return nil
	}
	part, data, err := newPart(names)
	if old, ok := p.stored[part.Hash]; ok && p.present.has(old.key()) {
		part = old
	} else if part.Run = p.next.ID; err == nil {
		p.copied.Add(int64(len(data)))
		err = p.place.Put(ctx, part.key(), data)
	}
	*into = append(*into, part)
	return err
}

// saveProgress notes the parts that are done, and then the rest of the base. A name may be in both.
func (p *pass) saveProgress(ctx context.Context, base index) error {
	progress := *p.next
	done := progress.Tenants
	progress.Tenants = slices.Concat(done, base.from(done[len(done)-1].Last+"\x00"))
	p.savedAt = time.Now()
	tenants, _ := p.next.Size()
	p.log.Info("backing up", "tenants", tenants, "copied_mb", p.copied.Load()/1e6)
	return save(ctx, p.place, progressKey, progress)
}

// A cursor goes through an index beside a listing.
type cursor struct {
	next func() (entry, error, bool)
	at   entry  // the first that hasn't been taken, once it is read
	last string // the highest name read. In a pass's progress the base's rest may begin before its own parts end
}

// takeThrough returns the entries up to the name, or all if that is "".
func (c *cursor) takeThrough(name string) (taken []entry, _ error) {
	for {
		for c.at.Name == "" {
			e, err, more := c.next()
			if err != nil || !more {
				return taken, err
			}
			if e.Name > c.last {
				c.at, c.last = e, e.Name
			}
		}
		if name != "" && c.at.Name > name {
			return taken, nil
		}
		taken, c.at = append(taken, c.at), entry{}
	}
}

// update returns the records for a page of names, once their files are in the place. A name leaves the backup
// only for a tombstone: one that the listing lacks is missed.
func (p *pass) update(ctx context.Context, names []api.Stored, earlier *cursor) ([]record, error) {
	last := ""
	if len(names) > 0 {
		last = names[len(names)-1].Name
	}
	taken, err := earlier.takeThrough(last)
	if err != nil {
		return nil, err
	}
	unlisted := make(map[string]entry, len(taken))
	for _, e := range taken {
		unlisted[e.Name] = e
	}
	records := make([]record, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesAtOnce)
	for i, stored := range names {
		was := unlisted[stored.Name]
		delete(unlisted, stored.Name)
		switch listed, unreadable := newEntry(record{Name: stored.Name, Head: stored.Head}); {
		case unreadable != nil:
			records[i] = p.miss(stored.Name, was, unreadable)
		case !listed.head.Exists():
		case p.unchanged(was, listed):
			records[i] = was.record
		default:
			if was.head.Tenant != listed.head.Tenant { // that one has been deleted, and must never stand in for this
				was = entry{}
			}
			group.Go(func() (err error) {
				records[i], err = p.capture(ctx, stored.Name, was)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for name, was := range unlisted {
		records = append(records, p.miss(name, was, errUnlisted))
	}
	records = slices.DeleteFunc(records, func(r record) bool { return r.Name == "" })
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.Name, b.Name) })
	return records, nil
}

var errUnlisted = errors.New("storage has no trace of it: restore it, or to let it go, create the name and delete it")

// unchanged is false for an open tenant, whose log may be ahead of its head.
func (p *pass) unchanged(was, is entry) bool {
	a, b := was.head, is.head
	return was.Checked && b.Cold() && a.Tenant == b.Tenant && a.TXID == b.TXID && bytes.Equal(a.Manifest, b.Manifest) && bytes.Equal(a.Settings, b.Settings) &&
		len(p.stillThere(was)) == len(was.Files)
}

// stillThere returns those of an earlier entry's files that the place has.
func (p *pass) stillThere(was entry) []file {
	return slices.DeleteFunc(slices.Clone(was.Files), func(f file) bool { return !p.present.has(was.fileKey(f)) })
}

// miss notes that a name couldn't be copied, and returns what stands in for it.
func (p *pass) miss(name string, was entry, why error) record {
	p.log.Error("a tenant can't be backed up", "tenant", name, "error", why)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.next.Missed = append(p.next.Missed, name)
	return was.record
}
