package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/worker/restore"
	"paddock/internal/worker/tenant/migrate"
)

// cachedBytes of layers and indexes are kept decoded.
const cachedBytes = 128 << 20

// A View reads single names of a [Cut]. It is a [restore.Backup].
type View struct {
	source
	snapshot *Snapshot
	keys     viewedKeys // set only for a worker
	kept     viewedKept // likewise
	plans    func() map[string]*migrate.Plan
	without  []string // what a restore has given up
	retired  sync.Map // for each template that a tenant has named, a bool
	damage   sync.Map // for each key that was found damaged, a func() []stretch
}

// OpenView reads only the snapshot's list of parts, and its layers' lists of blocks.
func OpenView(ctx context.Context, place Place, cut Cut) (*View, error) {
	s, err := cut.load(ctx, place)
	if err != nil {
		return nil, err
	}
	return viewOf(ctx, place, s)
}

func viewOf(ctx context.Context, place Place, s *Snapshot) (*View, error) {
	err := parallel.Each(namesAtOnce, s.layers(), func(l *layer) error {
		_, err := l.directory(ctx, place)
		return forRestore(err)
	})
	plans := sync.OnceValue(func() map[string]*migrate.Plan { return plansOf(s.Cluster) })
	return &View{source: source{place: place, cache: newPieceCache(cachedBytes)}, snapshot: s, plans: plans}, err
}

// Cluster returns what the cluster kept beside its tenants and templates.
func (v *View) Cluster() api.StoredCluster { return v.snapshot.Cluster }

// Splits implements [restore.Backup].
func (v *View) Splits() (names []string) {
	var blocks []block
	for _, p := range v.snapshot.Tenants {
		blocks = append(blocks, block{last: p.Last, heads: blockNames})
	}
	for _, l := range v.snapshot.layers() {
		blocks = append(blocks, *l.blocks.Load()...)
	}
	slices.SortStableFunc(blocks, func(a, b block) int { return strings.Compare(a.last, b.last) })
	heads := 0
	for i, k := range blocks {
		if heads += k.heads; heads >= blockNames || i == len(blocks)-1 {
			names, heads = append(names, k.last), 0
		}
	}
	return slices.Compact(names)
}

// Find implements [restore.Backup].
func (v *View) Find(ctx context.Context, name string) (restore.Found, bool, error) {
	// Long SQL reads its pages from a locked thread, on which the coroutines of a merge would end the process.
	var f restore.Found
	var apart errgroup.Group
	apart.Go(func() (err error) {
		var e entry
		if e, err = v.find(ctx, v.snapshot, name); err == nil {
			e, err = v.redirected(ctx, e)
		} else if errors.Is(err, errNotListed) && storage.IsTemplate(name) {
			e, err = v.findRestored(ctx, name)
		}
		if err == nil || errors.Is(err, errNotListed) && v.kept.byName[name] != nil {
			f, err = v.withKept(ctx, name, e)
		}
		return err
	})
	err := apart.Wait()
	if errors.Is(err, errNotListed) {
		return restore.Found{}, false, nil
	}
	return f, err == nil, v.explain(err)
}

// After implements [restore.Backup].
func (v *View) After(ctx context.Context, templates bool, name string) iter.Seq2[restore.Found, error] {
	if !templates {
		return v.amongKept(ctx, name, v.tenants(ctx, v.snapshot, name+"\x00"))
	}
	all := entries(filter(v.index(ctx, v.snapshot.Templates, name+"\x00"), func(p piece) bool { return !isRetired(p.Name) }))
	return func(yield func(restore.Found, error) bool) {
		for e, err := range all {
			if err == nil {
				e, err = v.redirected(ctx, e)
			}
			if !yield(v.found(e), v.explain(err)) {
				return
			}
		}
	}
}

func (v *View) found(e entry) restore.Found {
	f := restore.Found{Name: e.Name, Head: e.head, Log: e.Log, Data: viewed{v.place, e}, Lagging: v.lagging(e)}
	f.Key = e.keyName(e.Name)
	f.Shredded = v.keys.shredded[f.Key]
	for _, file := range e.Files {
		f.Files = append(f.Files, storage.File{Name: file.Name, Size: file.Size})
	}
	return f
}

// forRestore marks an error that waiting won't cure.
func forRestore(err error) error {
	if destroyed(err) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", restore.ErrDamaged, err)
	}
	return err
}

// viewed is an entry's [restore.Data].
type viewed struct {
	place Place
	entry entry
}

func (d viewed) ReadFile(ctx context.Context, name string) ([]byte, error) {
	data, err := d.entry.readNamed(ctx, d.place, name)
	return data, forRestore(err)
}

func (d viewed) ReadAt(ctx context.Context, name string, offset int64, dst []byte) error {
	i := slices.IndexFunc(d.entry.Files, func(f file) bool { return f.Name == name })
	if i < 0 {
		return d.entry.lacks(name)
	}
	return forRestore(d.place.ReadAt(ctx, d.entry.fileKey(d.entry.Files[i]), offset, dst))
}
