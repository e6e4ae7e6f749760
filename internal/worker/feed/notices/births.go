package notices

import (
	"context"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Watch returns s, with each creation and deletion that is published through it noted in the ledger. That is
// the one step which creating, importing, forking, undeleting, deleting and expiring all take.
func (l *Ledger) Watch(s storage.Storage) storage.Storage {
	return &births{s, l}
}

type births struct {
	storage.Storage
	ledger *Ledger
}

func beginsOrEnds(name string, head lease.Head) bool {
	return head.Cold() && (head.Deleted || head.Lease == head.Born) && head.Tenant != lease.TenantID{} && lease.ValidName(name)
}

func (b *births) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	err := b.Storage.Publish(ctx, name, head, opts...)
	switch {
	case !beginsOrEnds(name, head) || slices.Contains(opts, storage.Settling):
	case err != nil: // and yet the head may stand
		b.ledger.miss()
	default:
		b.ledger.Note(State{Name: name, ID: head.Tenant, Born: head.Born, TXID: head.TXID, Deleted: head.Deleted})
	}
	return err
}
