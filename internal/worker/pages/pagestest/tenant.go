package pagestest

import (
	"context"
	"io"
	"sync"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
)

// A Tenant plays a tenant's writer, with no replication: it holds the lease, and the log in memory.
type Tenant struct {
	*pages.DB
	Name    string
	Storage storage.Storage
	Store   func(context.Context, *pages.DB) error // as in [pages.Source]

	mu   sync.Mutex
	head lease.Head
	last lease.TXID
	log  map[lease.TXID][]byte
}

// Open takes over the tenant of that name, and creates it empty if there is none.
func Open(t testing.TB, cache *pages.Cache, s storage.Storage, name string) *Tenant {
	t.Helper()
	tenant := &Tenant{Name: name, Storage: s}
	if err := tenant.Reopen(t.Context(), cache); err != nil {
		t.Fatal(err)
	}
	return tenant
}

// Reopen takes a new lease, and opens the database afresh from the head and the log.
func (t *Tenant) Reopen(ctx context.Context, cache *pages.Cache) error {
	if t.DB != nil {
		t.Close()
	} else {
		t.log = map[lease.TXID][]byte{}
	}
	head, err := storage.Update(ctx, t.Storage, t.Name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !head.Exists() {
			head = lease.Head{Tenant: lease.NewTenantID()}
		}
		head.SweepAt = 0
		return head, nil
	})
	if err != nil {
		return err
	}
	t.head, t.last = head, max(t.last, head.TXID)
	db, err := cache.Open(ctx, pages.Source{
		Name: t.Name, Head: head, Last: t.last, Log: t.records, Store: t.Store,
		Lease: func() lease.Number { return head.Lease },
	})
	if err == nil {
		t.DB = db
	}
	return err
}

func (t *Tenant) records(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
	for txid := after + 1; txid <= upTo; txid++ {
		t.mu.Lock()
		change := t.log[txid]
		t.mu.Unlock()
		if err := fn(txid, change); err != nil {
			return err
		}
	}
	return nil
}

// Record seals the writer's draft, logs it and applies it. It returns the change.
func (t *Tenant) Record(ctx context.Context) ([]byte, error) {
	change, err := t.Writer().Seal(ctx, nil)
	if err != nil {
		t.Writer().Discard()
		return nil, err
	}
	t.mu.Lock()
	t.last++
	t.log[t.last] = change
	t.mu.Unlock()
	t.Writer().Apply(t.last)
	return change, nil
}

// Write commits one write as a record of its own.
func (t *Tenant) Write(ctx context.Context, data []byte, offset int64) error {
	if err := t.Writer().WriteAt(ctx, data, offset); err != nil {
		return err
	}
	t.Writer().Commit()
	_, err := t.Record(ctx)
	return err
}

// Publish publishes a head with the content, and returns it.
func (t *Tenant) Publish(ctx context.Context, content lease.Content) (lease.Head, error) {
	t.head.Seq++
	t.head.Content = content
	return t.head, t.Storage.Publish(ctx, t.Name, t.head)
}

// Save makes a checkpoint, publishes it, and lets the database sweep.
func (t *Tenant) Save(ctx context.Context, options pages.CheckpointOptions) (lease.Head, error) {
	content, err := t.Checkpoint(ctx, options)
	if err != nil {
		return lease.Head{}, err
	}
	head, err := t.Publish(ctx, content)
	if err != nil {
		return lease.Head{}, err
	}
	return head, t.Settled(ctx, content)
}

// Bytes returns the whole of a database as it is now.
func Bytes(ctx context.Context, db *pages.DB) ([]byte, error) {
	s := db.Snapshot()
	defer s.Release()
	all := make([]byte, s.Size())
	_, err := io.ReadFull(s.Reader(ctx), all)
	return all, err
}

// Source returns what a successor would open the database from, read-only.
func (t *Tenant) Source() pages.Source {
	return pages.Source{Name: t.Name, Head: t.head, Last: t.last, Log: t.records}
}
