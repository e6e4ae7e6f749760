package backup

import (
	"bytes"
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

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"paddock/api"
)

// progressEvery is how much of its work an interrupted pass may have to do again.
var progressEvery = 30 * time.Second

// captureTries outlasts history that expires while its tenant's files are being copied.
const captureTries = 5

// A Result says what a pass did.
type Result struct {
	Snapshot    string   `json:"snapshot"`
	Tenants     int      `json:"tenants"`
	Changed     int64    `json:"changed"` // tenants and templates that were read
	CopiedBytes int64    `json:"copied_bytes"`
	Missed      []string `json:"missed,omitempty"`
	Seconds     float64  `json:"seconds"`
}

// A pass goes once over a cluster's names, and copies what the snapshot before it lacks.
type pass struct {
	cluster *Cluster
	place   Place
	log     *slog.Logger
	budget  budget
	next    *Snapshot
	stored  map[string]bool // the keys of the parts that the place has

	changed, copied atomic.Int64
	savedAt         time.Time

	mu sync.Mutex // for next.Missed
}

// Run adds a snapshot to the place, and tells the cluster. If every isn't 0, the cluster expects the next
// to start within that time.
func Run(ctx context.Context, cluster *Cluster, place Place, every time.Duration, log *slog.Logger) (Result, error) {
	start := time.Now()
	source, err := get[api.StoredCluster](ctx, cluster, "cluster")
	if err != nil {
		return Result{}, err
	}
	base, err := loadBase(ctx, place, source.Storage)
	if err != nil {
		return Result{}, err
	}
	// The id follows the last, whatever the clock says, since the latest snapshot is never pruned.
	id := start.UTC()
	if last, err := time.Parse(idLayout, base.ID); err == nil && id.Sub(last) < time.Millisecond {
		id = last.Add(time.Millisecond)
	}
	p := &pass{cluster: cluster, place: place, log: log, budget: newBudget(), stored: map[string]bool{}, savedAt: start}
	p.next = &Snapshot{Format: format, ID: id.Format(idLayout), Time: start.UTC(), Cluster: source}
	for _, part := range slices.Concat(base.Tenants, base.Templates) {
		p.stored[part.key()] = true
	}
	if err := p.run(ctx, base); err != nil {
		return Result{}, err
	}

	took := time.Since(start)
	result := Result{Snapshot: p.next.ID, Changed: p.changed.Load(), CopiedBytes: p.copied.Load(), Missed: p.next.Missed, Seconds: took.Seconds()}
	result.Tenants, _ = p.next.Size()
	if len(result.Missed) > 0 {
		return result, fmt.Errorf("snapshot %s lacks the latest of %d tenants, the first being %s", p.next.ID, len(result.Missed), result.Missed[0])
	}
	note := api.BackupNote{Time: start}
	if every > 0 {
		note.DueS = int64((2*(every+took) + time.Minute).Seconds()) // so that one pass may fail
	}
	return result, cluster.put(ctx, "latest", note)
}

// loadBase returns the latest snapshot, with the tenants that an interrupted pass got through after it.
func loadBase(ctx context.Context, place Place, storage string) (*Snapshot, error) {
	base, err := Load(ctx, place, "")
	if errors.Is(err, ErrEmpty) {
		base, err = &Snapshot{Cluster: api.StoredCluster{Storage: storage}}, nil
	}
	if err != nil {
		return nil, err
	}
	if base.Cluster.Storage != storage {
		return nil, fmt.Errorf("that place holds the backups of another cluster (storage %s, not %s), which new ones would push out: choose an empty one", base.Cluster.Storage, storage)
	}
	progress, err := loadSnapshot(ctx, place, progressKey)
	if errors.Is(err, fs.ErrNotExist) {
		return base, nil
	}
	if err == nil && progress.ID > base.ID && progress.Cluster.Storage == storage {
		base.Tenants = progress.Tenants
	}
	return base, err
}

func (p *pass) run(ctx context.Context, base *Snapshot) (err error) {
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

	// A rival that has finished meanwhile may have pruned files that this pass took for stored.
	ids, err := IDs(ctx, p.place)
	if err != nil {
		return err
	}
	if len(ids) > 0 && ids[len(ids)-1] != base.ID {
		return errors.New("another backup has written to that place meanwhile: run only one at a time")
	}
	if err := save(ctx, p.place, snapshotsFolder+"/"+p.next.ID, p.next); err != nil {
		return err
	}
	return p.place.Delete(ctx, progressKey)
}

// scan walks the cluster's names beside the base's, and builds the new index.
func (p *pass) scan(ctx context.Context, of string, base index, into *index) error {
	next, stop := iter.Pull2(base.entries(ctx, p.place))
	defer stop()
	earlier := cursor{next: next}
	var open []api.Stored // the names of the part that is being filled
	for after := ""; ; {
		page, err := get[api.StoredList](ctx, p.cluster, "names?of="+of+"&after="+url.QueryEscape(after))
		if err != nil {
			return err
		}
		if len(page.Names) == 0 {
			return p.addPart(ctx, open, into)
		}
		after = page.Names[len(page.Names)-1].Name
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
		if of == "tenants" && len(*into) > 0 && time.Since(p.savedAt) > progressEvery {
			if err := p.saveProgress(ctx, base); err != nil {
				return err
			}
		}
	}
}

func (p *pass) addPart(ctx context.Context, names []api.Stored, into *index) error {
	if len(names) == 0 {
		return nil
	}
	part, data, err := newPart(names)
	if err == nil && !p.stored[part.key()] {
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

// A cursor looks names up in an index, in rising order.
type cursor struct {
	next func() (entry, error, bool)
	at   entry
}

// seek returns the zero entry for a name that the index lacks.
func (c *cursor) seek(name string) (entry, error) {
	for c.at.Name < name {
		e, err, more := c.next()
		if err != nil || !more {
			return entry{}, err
		}
		c.at = e
	}
	if c.at.Name != name {
		return entry{}, nil
	}
	return c.at, nil
}

// update returns the entries for a page of names, once their files are in the place.
func (p *pass) update(ctx context.Context, names []api.Stored, earlier *cursor) ([]api.Stored, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesAtOnce)
	for i := range names {
		listed, err := newEntry(names[i])
		was, seekErr := earlier.seek(listed.Name)
		if err := errors.Join(err, seekErr); err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		if !listed.head.Exists() {
			names[i] = api.Stored{}
			continue
		}
		if unchanged(was, listed) {
			names[i] = was.Stored
			continue
		}
		group.Go(func() (err error) {
			names[i], err = p.capture(ctx, listed.Name, was)
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(names, func(s api.Stored) bool { return s.Name == "" }), err
}

// unchanged is false for an open tenant, whose log may be ahead of its head.
func unchanged(was, is entry) bool {
	a, b := was.head, is.head
	return b.Cold() && a.Exists() && a.Tenant == b.Tenant && a.TXID == b.TXID && bytes.Equal(a.Manifest, b.Manifest) && bytes.Equal(a.Settings, b.Settings)
}

// capture copies one name. It returns the zero value if that has been deleted. One tenant's trouble
// doesn't cost the others their backup.
func (p *pass) capture(ctx context.Context, name string, was entry) (api.Stored, error) {
	p.changed.Add(1)
	var have sync.Map // the hash of each file that the place has, by key
	for _, file := range was.Files {
		have.Store(was.fileKey(file.Name), file.Hash)
	}
	var err error
	for range captureTries {
		var stored api.Stored
		stored, err = p.copyFiles(ctx, name, &have)
		switch code := api.CodeOf(err); {
		case err == nil:
			return stored, nil
		case code == api.TenantNotFound:
			return api.Stored{}, nil
		case code != api.NotFound && code != api.Conflict:
			return api.Stored{}, fmt.Errorf("backing up %s: %w", name, err)
		}
	}
	p.log.Error("a tenant can't be backed up", "tenant", name, "error", err)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.next.Missed = append(p.next.Missed, name)
	return was.Stored, nil
}

func (p *pass) copyFiles(ctx context.Context, name string, have *sync.Map) (api.Stored, error) {
	stored, err := get[api.Stored](ctx, p.cluster, namePath(name))
	if err != nil {
		return stored, err
	}
	e, err := newEntry(stored)
	if err != nil {
		return stored, err
	}
	return stored, p.budget.each(ctx, stored.Files, func(ctx context.Context, file *api.StoredFile) error {
		key := e.fileKey(file.Name)
		if hash, ok := have.Load(key); ok {
			file.Hash = hash.(uint64)
			return nil
		}
		data, err := p.cluster.readFile(ctx, name, *file)
		if err != nil {
			return err
		}
		if err := p.place.Put(ctx, key, data); err != nil {
			return err
		}
		file.Hash = xxh3.Hash(data)
		have.Store(key, file.Hash)
		p.copied.Add(file.Size)
		return nil
	})
}
