package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/restore"
)

const (
	cachedParts = 256
	partWait    = time.Minute
)

// A View reads single names of a [Cut]. It is a [restore.Backup].
type View struct {
	place    Place
	snapshot *Snapshot
	parts    *lru.Cache[string, []entry]
	loading  singleflight.Group
}

// OpenView reads only the snapshot's list of parts.
func OpenView(ctx context.Context, place Place, cut Cut) (*View, error) {
	s, err := loadSnapshot(ctx, place, snapshotsFolder+"/"+cut.Snapshot)
	if err != nil {
		return nil, err
	}
	parts, err := lru.New[string, []entry](cachedParts)
	return &View{place: place, snapshot: s, parts: parts}, err
}

// Cluster returns what the cluster kept beside its tenants and templates.
func (v *View) Cluster() api.StoredCluster { return v.snapshot.Cluster }

// Splits implements [restore.Backup].
func (v *View) Splits() (names []string) {
	for _, p := range v.snapshot.Tenants {
		names = append(names, p.Last)
	}
	return names
}

// Find implements [restore.Backup].
func (v *View) Find(ctx context.Context, name string) (restore.Found, bool, error) {
	parts := v.index(strings.HasPrefix(name, storage.TemplatePrefix)).from(name)
	if len(parts) == 0 {
		return restore.Found{}, false, nil
	}
	entries, err := v.part(ctx, parts[0])
	i, ok := slices.BinarySearchFunc(entries, name, func(e entry, name string) int { return strings.Compare(e.Name, name) })
	if !ok {
		return restore.Found{}, false, err
	}
	return v.found(entries[i]), true, nil
}

// After implements [restore.Backup].
func (v *View) After(ctx context.Context, templates bool, name string) iter.Seq2[restore.Found, error] {
	return func(yield func(restore.Found, error) bool) {
		for _, p := range v.index(templates).from(name + "\x00") {
			entries, err := v.part(ctx, p)
			if err != nil {
				yield(restore.Found{}, err)
				return
			}
			for _, e := range entries {
				if e.Name > name && !yield(v.found(e), nil) {
					return
				}
			}
		}
	}
}

func (v *View) index(templates bool) index {
	if templates {
		return v.snapshot.Templates
	}
	return v.snapshot.Tenants
}

// part goes on reading for a caller that gives up, so that a slow place is of use to the next.
func (v *View) part(ctx context.Context, p part) ([]entry, error) {
	if entries, ok := v.parts.Get(p.key()); ok {
		return entries, nil
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case loaded := <-v.loading.DoChan(p.key(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), partWait)
		defer cancel()
		var entries []entry
		for e, err := range (index{p}).entries(ctx, v.place) {
			if err != nil {
				return []entry(nil), forRestore(err)
			}
			entries = append(entries, e)
		}
		v.parts.Add(p.key(), entries)
		return entries, nil
	}):
		return loaded.Val.([]entry), loaded.Err
	}
}

func (v *View) found(e entry) restore.Found {
	f := restore.Found{Name: e.Name, Head: e.head, Last: e.head.TXID, Data: viewed{v.place, e}}
	for _, file := range e.Files {
		f.Files = append(f.Files, storage.File{Name: file.Name, Size: file.Size})
	}
	return f
}

// forRestore marks an error that waiting won't mend.
func forRestore(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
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

// Records has none to pass, since a snapshot holds only checkpoints.
func (viewed) Records(context.Context, func(lease.TXID, []byte) error) error { return nil }
