package restore

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"paddock/internal/storage"
	"paddock/internal/worker/keys"
)

// This file brings wrapped keys from their backup: each when it is first read, and all in the first share.

// readKey is [Restorer.Read] for a wrapped key. Nobody else makes a head of that name, so it needs no claim.
func (r *Restorer) readKey(ctx context.Context, name string) (state storage.State, err error) {
	from, failure := r.behind(ctx, "", func() bool {
		state, err = r.Storage.Read(ctx, name)
		return err == nil && state.Head.Lease == 0
	})
	if from == nil {
		return state, cmp.Or(failure, err)
	}
	head, ok, err := from.Key(ctx, name)
	if !ok {
		return state, unread(err)
	}
	if err := r.Publish(ctx, name, head); err != nil {
		return state, err
	}
	return r.Storage.Read(ctx, name)
}

// restoreKey returns once storage has a key for good.
func (c *copier) restoreKey(ctx context.Context, name string) error {
	state, err := c.readKey(ctx, name)
	if err == nil && state.Head.Lease == 0 {
		return fmt.Errorf("%w: the backup of the keys lacks %s, so give another with --keys", ErrDamaged, name)
	}
	if err == nil {
		state.Head, err = storage.SettledHead(ctx, c.Storage, name)
	}
	if key, _ := keys.Parse(name, state.Head); err == nil && key.IsFork() {
		err = c.restoreNote(ctx, key.ForkNote())
	}
	return err
}

// restoreNote goes by a fork's key, which a backup may have got without the note.
func (c *copier) restoreNote(ctx context.Context, note keys.Record) error {
	state, err := c.Storage.Read(ctx, note.Name)
	if err != nil || state.Head.Lease != 0 {
		return err
	}
	return c.Publish(ctx, note.Name, note.RestoredHead())
}

// givesUpKey says whether the operator has given up a key, by its own name or its tenant's. That counts only if it is damaged.
func (s *source) givesUpKey(name string) bool {
	return slices.Contains(s.Without, name) || slices.Contains(s.Without, keys.Record{Name: name}.TenantName())
}

// keysThenTemplates yields the names of the first share that follow after.
func keysThenTemplates(ctx context.Context, b Backup, after string) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) {
		for name, err := range b.KeyNames(ctx, after) {
			if !yield(Found{Name: name}, err) || err != nil {
				return
			}
		}
		b.After(ctx, true, after)(yield) // a key's name sorts before any template's
	}
}
