package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/deleted"
)

// This file tells a backup what has changed since its last snapshot. The cursor for that is kept in storage, and stored only once
// the snapshot is whole. So storage that has gone back to before any of that snapshot's reads has no cursor for it.

// A backupCursor is the content of an [api.StoredChanges.Cursor].
type backupCursor struct {
	Storage storage.Cursor `json:"storage"`
	Era     string         `json:"era"`
	Record  uint64         `json:"record"` // a hash of all that says which deleted tenants are kept
}

func backupName(place uint64) string { return fmt.Sprintf("%s%016x", storage.BackupPrefix, place) }

// StoredChanges returns the names that may differ from a place's snapshot, if it can tell.
func (t *Tenants) StoredChanges(ctx context.Context, place uint64, snapshot string) (changes api.StoredChanges, _ error) {
	if err := t.refresh(ctx); err != nil {
		return changes, err
	}
	record := t.Record()
	if record.Copying() { // the backup that it comes from has tenants which storage lacks
		return changes, nil
	}
	portable, err := json.Marshal(record.Portable())
	if err != nil {
		return changes, err
	}
	state, err := t.state(ctx, backupName(place))
	if err != nil {
		return changes, err
	}
	var last api.BackupCursor
	var then backupCursor
	now := backupCursor{Era: fmt.Sprint(record.Era(""), record.Rewound), Record: xxh3.Hash(portable)}
	if json.Unmarshal(state.Head.Settings, &last) != nil || last.Snapshot != snapshot || json.Unmarshal(last.Cursor, &then) != nil || then.Era != now.Era {
		then = backupCursor{}
	}
	found, err := t.Storage.Changes(ctx, then.Storage)
	if now.Storage = found.Next; err != nil {
		return changes, noStorage(err)
	}
	for _, name := range found.Names {
		if deleted.IsKey(name) {
			changes.Deleted = append(changes.Deleted, name)
		} else {
			changes.Tenants = append(changes.Tenants, name)
		}
	}
	changes.Complete, changes.AllDeleted = found.Complete, found.Complete && then.Record == now.Record
	changes.Cursor, err = json.Marshal(now)
	return changes, err
}

// maxCursor leaves room for 20,000 workers.
const maxCursor = 1 << 20

// SaveCursor keeps the cursor of a place's latest snapshot.
func (t *Tenants) SaveCursor(ctx context.Context, cursor api.BackupCursor) (none struct{}, _ error) {
	settings, err := json.Marshal(cursor)
	if err != nil || len(settings) > maxCursor {
		return none, api.Errorf(api.BadRequest, "that is no backup's cursor")
	}
	_, err = read(ctx, func(ctx context.Context) (lease.Head, error) {
		return storage.Update(ctx, t.Storage, backupName(cursor.Place), func(lease.Number, lease.Head) (lease.Head, error) {
			return lease.Head{Content: lease.Content{Settings: settings}}, nil
		})
	})
	return none, err
}

// StoredHeads is [Tenants.ListStored] for some tenants, or [Tenants.ListKept] for some records of deleted ones.
func (t *Tenants) StoredHeads(ctx context.Context, ask api.StoredNames) (list api.StoredList, _ error) {
	names := slices.Compact(slices.Sorted(slices.Values(ask.Names)))
	if len(names) == 0 || len(names) > api.MaxStoredNames || slices.ContainsFunc(names, func(name string) bool {
		return !storage.Tracked(name) || deleted.IsKey(name) != deleted.IsKey(names[0])
	}) {
		return list, api.Errorf(api.BadRequest, "give 1 to %d names of tenants, or as many of deleted tenants' records", api.MaxStoredNames)
	}
	q := storage.Query{Names: names, Limit: len(names), AllKnown: true} // which gives the tags, and leaves none of these unread
	if !deleted.IsKey(names[0]) {
		return t.listStored(ctx, q)
	}
	if err := t.refresh(ctx); err != nil {
		return list, err
	}
	list, _, err := t.listKept(ctx, q)
	return list, err
}
