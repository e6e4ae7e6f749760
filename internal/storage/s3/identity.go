package s3

import (
	"context"

	"paddock/internal/storage"
)

// Bind implements [storage.Bindable]. A head says which storage it was written for. Whatever seems
// to be missing costs one more request, to see that the storage's identity is still there.
func (s *Storage) Bind(id storage.ID) { s.bound.Store(uint64(id)) }

func (s *Storage) id() storage.ID { return storage.ID(s.bound.Load()) }

// confirm returns an error unless the bucket still has the identity that s is bound to.
func (s *Storage) confirm(ctx context.Context) error {
	if s.id() == 0 {
		return nil
	}
	o, err := s.fetch(ctx, storage.IdentityName)
	if err != nil {
		return err
	}
	found, err := storage.IdentityOf(o.Head)
	if err == nil && found.ID() != s.id() {
		return storage.ErrWrongStorage
	}
	return err
}
