// Package restore lets a new cluster serve a backup's tenants while its workers copy them.
//
// Every part of a worker learns that a tenant or a file is absent from one place: storage. So a [Restorer] stands in
// front of storage, and looks in the backup whenever storage has nothing. docs/internals/protocol.md has its rules, B1 to B6.
package restore

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

const (
	// workTimeout is only there to free what a lost call would hold for ever.
	workTimeout = 10 * time.Minute
)

// Records is the part of [cluster.Records] that a restore needs.
type Records interface {
	Current() *cluster.Record
	Refresh(context.Context) (*cluster.Record, error)
	Update(context.Context, func(*cluster.Record) error) (*cluster.Record, error)
	MarkUsed(context.Context) (*cluster.Record, error)
}

// Config is what a Restorer needs.
type Config struct {
	Worker  string
	Storage storage.Storage
	Records Records
	// Open connects to the place.
	Open func(context.Context, cluster.Source) (Backup, error)
	// Revive returns the content for a name's first head. It stores files only under the number that claim returns.
	Revive func(ctx context.Context, f Found, claim func() (lease.Number, error)) (lease.Content, error)
	// Settled returns a head of the Restorer's own that no later claim can miss (S3).
	Settled func(ctx context.Context, name string) (lease.Head, error)
	// Mine is true on about one worker at a time, for each piece of work.
	Mine   func(work string) bool
	Logger *slog.Logger
}

// A Restorer is a worker's storage, with any backup that is being restored behind it.
type Restorer struct {
	storage.Storage
	cfg Config

	opened    atomic.Pointer[opened]
	flights   singleflight.Group // by a tenant's name, or by a word that starts with a dot
	adoptions *semaphore.Weighted
	templates sync.Map // has the names of those that are surely adopted
}

type opened struct {
	Backup
	round int
	since time.Time // by when the restore had begun
}

// New starts nothing: see [Restorer.Run].
func New(cfg Config) *Restorer {
	return &Restorer{Storage: cfg.Storage, cfg: cfg, adoptions: semaphore.NewWeighted(adoptionsAtOnce)}
}

// A source is the backup, as one version of the cluster record has it restored.
type source struct {
	*opened
	*cluster.Restore
}

// source returns nil unless the record has a restore under way.
func (r *Restorer) source(ctx context.Context, record *cluster.Record) (*source, error) {
	if !record.Copying() {
		return nil, nil
	}
	order := record.Restore
	if o := r.opened.Load(); o != nil && o.round >= order.Round { // a later round may name another place, but never another cut
		return &source{o, order}, nil
	}
	o, err := share(ctx, &r.flights, fmt.Sprint(".open.", order.Round), func(ctx context.Context) (*opened, error) {
		b, err := r.cfg.Open(ctx, order.Source)
		o := &opened{b, order.Round, time.Now()}
		if err == nil {
			r.opened.Store(o)
		}
		return o, err
	})
	if err != nil {
		return nil, unread(err)
	}
	return &source{o, order}, nil
}

func unread(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("reading the backup that is being restored: %w", err)
}

// share runs work, unless the same is running already. It goes on when its callers give up, since they come again.
func share[T any](ctx context.Context, flights *singleflight.Group, key string, work func(context.Context) (T, error)) (T, error) {
	return parallel.Share(ctx, flights, key, func() (T, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), workTimeout)
		defer cancel()
		return work(ctx)
	})
}

// leavesOut says whether the operator has given up a name or its template, or has shredded it.
func (s *source) leavesOut(f Found) bool {
	return f.Shredded || len(s.Without) > 0 && (slices.Contains(s.Without, f.Name) || slices.Contains(s.Without, f.manifest().Template.Name))
}

func (f Found) manifest() pagefile.Manifest {
	m, _ := pagefile.ParseManifest(f.Head.Manifest) // opening the tenant reports that
	return m
}

// floor is a lease above all that the name's files are named after, and below all of the new cluster's.
func (f Found) floor() lease.Number {
	used := f.Head.Lease
	for _, k := range f.Kept {
		used = max(used, k.Deletion.Before)
	}
	for _, file := range f.Files {
		used = max(used, pagefile.WrittenBy(file.Name))
	}
	return used + lease.RestoreGap
}

// wrote says whether a file of that lease is the tenant's, and no namesake's.
func (f Found) wrote(n lease.Number) bool {
	switch {
	case f.Deletion != nil:
		return f.Head.Born <= n && n < f.Deletion.Before
	case len(f.Kept) > 0:
		return f.Head.Born <= n && n < f.floor()
	}
	return n < f.floor()
}

// restorable says whether a backup may have a name, or names with that prefix.
func restorable(name string) bool { return !strings.HasPrefix(name, ".") || storage.IsTemplate(name) }
