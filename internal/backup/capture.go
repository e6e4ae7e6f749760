package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

// captureTries outlasts history that expires while its tenant's files are being copied.
const captureTries = 5

// A placeError is a write that failed, which is no fault of the tenant's.
type placeError struct{ error }

func (e placeError) Unwrap() error { return e.error }

// A copier brings names from a cluster to a place.
type copier struct {
	cluster   *Cluster
	place     Place
	log       *slog.Logger
	budget    budget
	auditor   *auditor
	keys      keyCopier
	present   holdings // what the place had at the start; nil takes it to have all that its entries name
	templates templateSet
	// described says how recent the place's copies are. It has the cluster as of them, since a tenant's group may be deleted with it.
	described Snapshot

	leftovers  sync.Map // for each [lease.TenantID] whose last capture failed, a leftover
	lastCopies sync.Map // has the [lease.TenantID] of each deleted tenant whose loss has been logged

	changed, copied atomic.Int64 // names that were read, and bytes
}

func newCopier(cluster *Cluster, place Place, log *slog.Logger) *copier {
	return &copier{cluster: cluster, place: place, log: log, budget: newBudget(), auditor: newAuditor(place), keys: newKeyCopier(cluster, place), templates: templateSet{lacked: map[lease.TenantID]string{}}}
}

func (c *copier) lost(key string) bool { return c.present != nil && !c.present.has(key) }

// stillThere returns those of an earlier entry's files that the place has.
func (c *copier) stillThere(was entry) []file {
	return slices.DeleteFunc(slices.Clone(was.Files), func(f file) bool { return c.present != nil && !c.present.hasFile(was, f) })
}

// blame returns nil if a capture has failed through its tenant's own fault. Otherwise no other would fare better.
func (c *copier) blame(ctx context.Context, failure error) error {
	if _, fatal := errors.AsType[placeError](failure); fatal || ctx.Err() != nil {
		return failure
	}
	if api.CodeOf(failure) == api.TenantNotFound {
		return nil
	}
	_, err := c.cluster.describe(ctx, "cluster")
	return err
}

// A capture is the copying of one name.
type capture struct {
	*copier
	name string
	ask  func(context.Context) (api.StoredTail, error) // for its head
	run  string
	was  entry
	gap  error // why it lacks part of its history

	mu     sync.Mutex
	tenant lease.TenantID
	have   map[string]file // that tenant's files in the place
	atHand *smallFiles
	again  map[string]bool // the files that were suspected of damage, and have been copied again
}

func (c *copier) newCapture(name, run string, was entry, ask func(context.Context) (api.StoredTail, error)) *capture {
	have := map[string]file{}
	for _, f := range c.stillThere(was) {
		have[f.Name] = f
	}
	return &capture{copier: c, name: name, ask: ask, run: run, was: was, tenant: was.head.Tenant, have: have, atHand: newSmallFiles(), again: map[string]bool{}}
}

func (c *capture) complete(ctx context.Context) (e entry, err error) {
	for range captureTries {
		e, err = c.try(ctx)
		if code := api.CodeOf(err); code != api.NotFound && code != api.Conflict {
			break
		}
	}
	return e, err
}

// A leftover is what a failed capture had in the place. No snapshot leads to it, so a prune may take it at any moment.
type leftover struct {
	run   string
	files []file
}

// try copies nothing twice while a tenant keeps failing. It first finds out with the leftover whether a copy would pass.
func (c *capture) try(ctx context.Context) (entry, error) {
	stored, err := c.ask(ctx)
	if err != nil {
		return entry{}, err
	}
	e, err := newEntry(row{Name: c.name, Head: stored.Head, Log: stored.Log, Checked: true, DeletedAt: stored.DeletedAt, OnlyTags: stored.OnlyTags, Revived: stored.Revived})
	if err != nil {
		return entry{}, err
	}
	if left, failed := c.leftovers.Load(e.head.Tenant); failed && left.(leftover).run != c.run {
		if err := c.rehearse(ctx, e, stored, left.(leftover)); err != nil {
			return entry{}, err
		}
	}
	return c.copyAll(ctx, e, stored)
}

func (c *capture) rehearse(ctx context.Context, e entry, stored api.StoredTail, left leftover) error {
	c.turnTo(e.head.Tenant)
	files, err := entry{row{Files: left.files}, e.head}.filesIn(ctx, c.place)
	if err != nil {
		return placeError{err}
	}
	rehearsal := c.newCapture(c.name, left.run, c.was, nil)
	rehearsal.turnTo(e.head.Tenant)
	for _, f := range files {
		rehearsal.have[f.Name] = f
	}
	_, err = rehearsal.copyAll(ctx, e, stored)
	return err
}

func (c *capture) turnTo(id lease.TenantID) {
	if id != c.tenant {
		c.tenant, c.have, c.atHand = id, map[string]file{}, newSmallFiles()
	}
}

// copyAll gives e its files, or leaves a leftover.
func (c *capture) copyAll(ctx context.Context, e entry, stored api.StoredTail) (entry, error) {
	c.turnTo(e.head.Tenant)
	e, err := c.copyAndJudge(ctx, e, stored)
	if err == nil {
		c.leftovers.Delete(c.tenant)
		return e, nil
	}
	left := leftover{run: c.run}
	for _, f := range stored.Files {
		if f := c.have[f.Name]; f.Run == c.run {
			left.files = append(left.files, f)
		}
	}
	c.leftovers.Store(c.tenant, left)
	return e, err
}

func (c *capture) copyAndJudge(ctx context.Context, e entry, stored api.StoredTail) (entry, error) {
	manifest, err := pagefile.ParseManifest(e.head.Manifest)
	if err != nil {
		return entry{}, err
	}
	template, err := c.template(ctx, manifest.Template, c.run) // the place must never have a tenant without it
	if err != nil {
		return entry{}, err
	}
	if key := e.keyName(c.name); key != "" && key != c.was.keyName(c.name) { // nor without its key
		if err := c.keys.copyOne(ctx, key); err != nil {
			return entry{}, err
		}
	}
	listed, lacking := map[string]bool{}, []file(nil)
	for _, f := range stored.Files {
		if listed[f.Name] = true; c.have[f.Name].Name == "" || c.have[f.Name].Size < f.Size { // if ours is longer, storage's was cut short
			lacking = append(lacking, file{f, c.run})
		}
	}
	var v verdict
	for first := true; first || len(lacking) > 0; first, lacking = false, c.suspects(cmp.Or(v.content, v.history), stored.Files) {
		if err := c.budget.each(ctx, lacking, func(ctx context.Context, f *file) error { return c.copy(ctx, e, *f) }); err != nil {
			return entry{}, err
		}
		// What storage no longer lists has mostly expired. But it may have been lost, and ours be the last copy.
		e.Files = slices.SortedFunc(maps.Values(c.have), func(a, b file) int { return cmp.Compare(a.Name, b.Name) })
		v = c.auditor.judge(ctx, audited{e, template, c.was, c.atHand})
	}
	if v.content != nil {
		return entry{}, v.content
	}
	e.Files = slices.DeleteFunc(e.Files, func(f file) bool {
		_, needed := v.needs[f.Name]
		if needed && !listed[f.Name] {
			c.log.Warn("storage has lost a file that the backup has: restore the tenant", "tenant", c.name, "file", f.Name)
		}
		return !listed[f.Name] && !needed && (e.OnlyTags || !manifest.Retains(f.Name)) && v.history == nil
	})
	if c.gap = v.history; c.gap != nil {
		c.log.Error("part of a tenant's history can't be backed up", "tenant", c.name, "error", c.gap)
		e.Checked = errors.Is(v.history, storage.ErrNoFile) && !stored.Unsure // anything else may pass
	}
	return e, nil
}

func (c *capture) copy(ctx context.Context, e entry, f file) error {
	data, err := c.cluster.readFile(ctx, c.name, f)
	if err != nil {
		return err
	}
	c.mu.Lock()
	had := c.have[f.Name]
	c.mu.Unlock()
	if f.Hash = xxh3.Hash(data); had.StoredFile == f.StoredFile {
		if _, err := e.readFile(ctx, c.place, had); err == nil { // so any damage is storage's
			return nil
		}
	}
	if err := putReadable(ctx, c.place, e.fileKey(f), data); err != nil {
		return placeError{err}
	}
	c.copied.Add(f.Size)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.have[f.Name] = f
	c.atHand.offer(f.Name, data)
	return nil
}

// suspects returns those of storage's files that may have caused an audit's error, and have yet to be copied a second time.
func (c *capture) suspects(err error, stored []api.StoredFile) (files []file) {
	var names []string
	if damage, ok := errors.AsType[pagefile.DamageError](err); ok {
		for _, id := range damage.Files {
			names = append(names, id.String())
		}
	} else if unread, ok := errors.AsType[fileError](err); ok && ruined(err) {
		names = []string{unread.file}
	}
	for _, f := range stored {
		if slices.Contains(names, f.Name) && !c.again[f.Name] {
			c.again[f.Name], files = true, append(files, file{f, c.run})
		}
	}
	return files
}
