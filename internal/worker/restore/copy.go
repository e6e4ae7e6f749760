package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"paddock/internal/base/backoff"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
)

const (
	filesAtOnce = 8 // of one name
	// bytesAtOnce bounds the files that a worker has in memory.
	bytesAtOnce = storage.MaxFile
)

var (
	// writeLimits are for the copier's writes to storage, which give way to tenants'.
	writeLimits = pace.Limits{Floor: 2, Usual: 16, Ceiling: 128}
	nameTries   = backoff.Policy{First: 20 * time.Millisecond, Last: time.Second}
)

// A copier copies names to storage, for one round of a restore.
type copier struct {
	*Restorer
	from      *source
	writes    *pace.Gate
	memory    *semaphore.Weighted
	templates sync.Map // for each that was copied, or is damaged, a func() error
	lacking   sync.Map // for the identity of each tenant of a batch that isn't through, the []storage.File that are yet to be stored
}

// An identity tells a name's live tenant from each of its deleted ones.
type identity struct {
	name    string
	tenant  lease.TenantID
	deleted bool
}

func (f Found) identity() identity { return identity{f.Name, f.Head.Tenant, f.Deletion != nil} }

func (r *Restorer) newCopier(from *source) *copier {
	return &copier{Restorer: r, from: from, writes: pace.NewGate(pace.Config{Limits: writeLimits}), memory: semaphore.NewWeighted(bytesAtOnce)}
}

// An outcome is what became of a name that needs the place no longer.
type outcome int

const (
	copied   outcome = iota // or it has been deleted in the new cluster
	leftOut                 // and is absent
	keptAsIs                // it was to be left out, but had come into use
)

// restore copies a name: its live tenant, whose outcome it returns, and then the deleted ones.
func (c *copier) restore(ctx context.Context, f Found) (result outcome, err error) {
	if f.Head.Deleted {
		err = c.write(ctx, func() error { _, err := c.adopt(ctx, c.from, f); return err })
	} else {
		result, err = c.restoreOne(ctx, f)
	}
	for i := 0; i < len(f.Kept) && err == nil; i++ {
		_, err = c.restoreOne(ctx, f.Kept[i])
	}
	return result, err
}

// restoreOne copies a key, a template, or a tenant after its template. It tries a few times, since a busy tenant's lease may change meanwhile.
func (c *copier) restoreOne(ctx context.Context, f Found) (result outcome, err error) {
	if storage.IsKey(f.Name) {
		if err = c.restoreKey(ctx, f.Name); errors.Is(err, ErrDamaged) && c.from.givesUpKey(f.Name) {
			err = nil
		}
		return copied, err
	}
	if f.Key != "" && !c.from.leavesOut(f) {
		if err := c.restoreKey(ctx, f.Key); err != nil {
			return 0, err
		}
	}
	if template := f.manifest().Template; template.Name != "" && !c.from.leavesOut(f) {
		if err := c.restoreTemplate(ctx, template); err != nil {
			return 0, fmt.Errorf("it needs %s, and goes with that: %w", template.Name, err)
		}
	}
	lacking, id := slices.Clone(f.Files), f.identity()
	if left, ok := c.lacking.LoadAndDelete(id); ok { // or a place that often fails would never let a large tenant through
		lacking = left.([]storage.File)
	}
	defer func() { c.lacking.Store(id, lacking) }()
	for failures := range nameTries.Tries(ctx) {
		if result, err = c.try(ctx, f, &lacking); err == nil || errors.Is(err, ErrDamaged) || failures == 5 {
			break
		}
	}
	return result, err
}

func (c *copier) restoreTemplate(ctx context.Context, template pagefile.Owner) error {
	once, _ := c.templates.LoadOrStore(template, sync.OnceValue(func() error {
		f, ok, err := c.from.Find(ctx, template.Name)
		switch {
		case ok && f.Head.Tenant != template.ID:
			err = fmt.Errorf("%w: a later template has that name, so give up only the tenant, and bring it back with `paddock backup restore`", ErrDamaged)
		case ok:
			_, err = c.restore(ctx, f)
		case err == nil:
			err = fmt.Errorf("%w: it lacks that template", ErrDamaged)
		}
		return err
	}))
	err := once.(func() error)()
	if err != nil && !errors.Is(err, ErrDamaged) {
		c.templates.Delete(template)
	}
	return err
}

// try stores the files first, so that a damaged tenant which nobody has asked for can still be left out.
// It looks at the name again afterwards, since a purge or an expiry may have come before a file did (B5).
func (c *copier) try(ctx context.Context, f Found, lacking *[]storage.File) (outcome, error) {
	state, err := c.Storage.Read(ctx, f.Name)
	givenUp, untouched := c.from.leavesOut(f), state.Head.Lease == 0 && f.Deletion == nil
	wanted, head := !givenUp, state.Head
	if err == nil && !untouched {
		head, wanted, err = c.wanted(ctx, f)
	}
	if err == nil && wanted {
		err = c.putFiles(ctx, f, max(state.Promised, head.Lease, f.floor()), lacking)
	}
	if err != nil && (!givenUp || !errors.Is(err, ErrDamaged)) {
		return 0, err
	}
	if untouched {
		var first storage.Entry
		if err := c.write(ctx, func() (err error) { first, err = c.adopt(ctx, c.from, f); return err }); err != nil {
			return 0, err
		}
		if first.Head.Exists() && !wanted { // a worker that hadn't heard of the latest round came first
			return 0, storage.ErrStale
		}
		if wanted && first.Doubt == storage.Settled && c.stillFirst(ctx, f, first.Head) {
			return copied, nil
		}
	}
	if head, wanted, err = c.wanted(ctx, f); err == nil {
		err = c.tidy(ctx, f, head, wanted)
	}
	switch {
	case givenUp && !wanted:
		return leftOut, err
	case givenUp:
		return keptAsIs, err
	}
	return copied, err
}

// stillFirst says whether nothing has happened to a name but its adoption. That saves most names a write.
func (c *copier) stillFirst(ctx context.Context, f Found, head lease.Head) bool {
	state, err := c.Storage.Read(ctx, f.Name)
	return err == nil && head.Exists() && state.Promised == f.floor()+1
}

// wanted returns the name's settled head, and whether the backup's tenant is alive or kept after its deletion. A no is for good.
func (c *copier) wanted(ctx context.Context, f Found) (head lease.Head, _ bool, err error) {
	head, err = c.cfg.Settled(ctx, f.Name)
	same := head.Tenant == f.Head.Tenant
	if err != nil || same && head.Exists() {
		return head, true, err
	}
	record, err := c.settledRecord(ctx, deleted.Tenant{Name: f.Name, Head: f.Head}.Key())
	if record.Tenant == f.Head.Tenant {
		return head, record.Exists(), err
	}
	return head, same && deleted.Pending(head), err
}

var errNoRecord = errors.New("the deleted tenant has no record yet")

// settledRecord returns a deleted tenant's record, or the zero head. Unlike the settling of a tenant, it leaves no
// tombstone if its claim finds nothing, since the real record could then never be made.
func (c *copier) settledRecord(ctx context.Context, key string) (lease.Head, error) {
	record, err := storage.UpdateUnless(ctx, c.Storage, key, func(state storage.State) (bool, error) {
		return state.Head.Lease == 0 || storage.Settles(ctx, c.Storage, key, state), nil
	}, func(_ lease.Number, found lease.Head) (lease.Head, error) {
		if found.Lease == 0 {
			return found, errNoRecord
		}
		return found, nil
	})
	if errors.Is(err, errNoRecord) {
		err = nil
	}
	return record, err
}

// putFiles stores files under the lease n, and takes those that are done from the list. Damage stops no other file, and is the last to be reported.
func (c *copier) putFiles(ctx context.Context, f Found, n lease.Number, lacking *[]storage.File) error {
	files, damage := *lacking, make([]error, len(*lacking))
	err := parallel.Times(ctx, filesAtOnce, len(files), func(ctx context.Context, i int) error {
		err := c.putFile(ctx, f, n, files[i])
		if err == nil {
			files[i] = storage.File{}
		} else if errors.Is(err, ErrDamaged) {
			damage[i], err = err, nil
		}
		return err
	})
	*lacking = slices.DeleteFunc(files, func(file storage.File) bool { return file.Name == "" })
	return cmp.Or(err, cmp.Or(damage...))
}

func (c *copier) putFile(ctx context.Context, f Found, n lease.Number, file storage.File) error {
	size := min(file.Size, bytesAtOnce)
	if err := c.memory.Acquire(ctx, size); err != nil {
		return err
	}
	defer c.memory.Release(size)
	data, err := f.ReadFile(ctx, file.Name)
	if errors.Is(err, ErrDamaged) && c.from.leavesOut(f) { // it is in use, and its sound blocks may be all that it needs
		data, err = f.remains(ctx, file)
	}
	if err != nil {
		return err
	}
	err = c.write(ctx, func() error { return c.PutFile(ctx, f.Name, n, file.Name, data) })
	if errors.Is(err, storage.ErrDeleted) { // its tenant has no more need of it (F4)
		return nil
	}
	return err
}

// remains returns a damaged file, with zeros for any end that is cut off.
func (f Found) remains(ctx context.Context, file storage.File) (data []byte, failure error) {
	left := sort.Search(int(file.Size), func(offset int) bool {
		err := f.ReadAt(ctx, file.Name, int64(offset), make([]byte, 1))
		if !errors.Is(err, ErrDamaged) {
			failure = cmp.Or(failure, err)
		}
		return err != nil
	})
	data = make([]byte, file.Size)
	return data, cmp.Or(failure, f.ReadAt(ctx, file.Name, 0, data[:min(max(left, 1), len(data))])) // which fails if nothing is left
}

func (c *copier) write(ctx context.Context, step func() error) error {
	turn, err := c.writes.Enter(ctx)
	if err != nil {
		return err
	}
	defer turn.Leave()
	return step()
}

// tidy sees to the files that may have been copied after their deletion.
func (c *copier) tidy(ctx context.Context, f Found, head lease.Head, wanted bool) error {
	if !wanted {
		state, err := c.Storage.Read(ctx, f.Name)
		if err != nil {
			return err
		}
		return pagefile.DeleteWrittenBy(ctx, c.Storage, f.Name, state.Promised, f.wrote)
	}
	expired := func(head lease.Head) bool { // a writer leaves history, and so has the janitor come anyway
		return head.Exists() && head.Cold() && head.Tenant == f.Head.Tenant && (Found{Head: head}).manifest().Oldest.Number != f.manifest().Oldest.Number
	}
	if !expired(head) {
		return nil
	}
	needless := func(state storage.State) (bool, error) { return !expired(state.Head), nil }
	_, err := storage.UpdateUnless(ctx, c.Storage, f.Name, needless, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !expired(head) {
			return head, storage.ErrStale
		}
		head.SweepAt = lease.SweepNow
		return head, nil
	})
	return err
}
