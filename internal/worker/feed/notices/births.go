package notices

import (
	"context"

	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Watch returns s, with each creation and deletion that is published through it noted in the ledger. That is
// the one step which creating, importing, forking, undeleting, deleting and expiring all take.
func (l *Ledger) Watch(s storage.Storage) storage.Storage {
	return &births{s, l, hint.New[string, lease.Version](4096)}
}

type births struct {
	storage.Storage
	ledger *Ledger
	read   *hint.Cache[string, lease.Version] // to publish one of these only settles it (S3), and is no news
}

func beginsOrEnds(name string, head lease.Head) bool {
	return head.Cold() && (head.Deleted || head.Lease == head.Born) && head.Tenant != lease.TenantID{} && lease.ValidName(name)
}

func (b *births) Read(ctx context.Context, name string) (storage.State, error) {
	state, err := b.Storage.Read(ctx, name)
	if beginsOrEnds(name, state.Head) {
		b.read.Put(name, state.Head.Version)
	}
	return state, err
}

func (b *births) Publish(ctx context.Context, name string, head lease.Head) error {
	err := b.Storage.Publish(ctx, name, head)
	if err == nil && beginsOrEnds(name, head) {
		if read, _ := b.read.Get(name); read != head.Version {
			b.ledger.Note(State{Name: name, ID: head.Tenant, Born: head.Born, TXID: head.TXID, Deleted: head.Deleted})
		}
	}
	return err
}
