package cluster

import (
	"context"
	"encoding/json"
	"errors"

	"paddock/internal/base/clusterid"
	"paddock/internal/storage"
)

// A Source is a backup, as workers find it.
type Source struct {
	Place    string          `json:"place"`
	KeyPlace string          `json:"key_place,omitempty"`
	Keys     []byte          `json:"keys,omitempty"`    // for a bucket, sealed with the cluster's secret; without them each worker uses its own
	Cut      json.RawMessage `json:"cut"`               // encoded by package backup
	Without  []string        `json:"without,omitempty"` // what any run of the command gave up
}

// A Restore is the order to restore a backup. It stays in the record until the command has reported the end.
type Restore struct {
	Source
	Shares int `json:"shares"` // into which the copying is divided
	Round  int `json:"round"`  // how often the command has been run
}

// FromBackup says whether a restore into the cluster has ever begun.
func (r *Record) FromBackup() bool { return r.Restoring != "" || r.Restored != "" }

// A Past says whether a cluster may have tenants from a release before 0.4.0.
type Past string

const (
	youngPast Past = "young"
	oldPast   Past = "old"
)

// Young says whether a cluster, or its backup, is known to have no tenant from a release before 0.4.0.
func (r *Record) Young(id clusterid.ID) bool {
	return r.Past == youngPast || r.Past == "" && !id.Adopted && !r.FromBackup()
}

// Inherit is [Record.Adopt] for the backup of the cluster origin, whose past it notes too.
func (r *Record) Inherit(saved Record, origin clusterid.ID) {
	r.Adopt(saved)
	r.noteRewound()
	if r.Past = oldPast; saved.Young(origin) {
		r.Past = youngPast
	}
}

// Blank says whether a restore may yet begin.
func (r *Record) Blank() bool { return !r.Used && !r.FromBackup() }

// Copying says whether the backup may have tenants or files that storage lacks.
func (r *Record) Copying() bool { return r.Restoring != "" && r.Restore != nil }

// EndCopying notes that storage has all of the backup.
func (r *Record) EndCopying() {
	if r.Copying() {
		order := *r.Restore
		order.Keys = nil
		r.Restoring, r.Restored, r.Restore = "", r.Restoring, &order
		r.Lowerings++ // the heads' sweep times may go by a longer retention, and the janitor has yet to see them
		if r.Encrypts() {
			r.KeyChanges.Note("") // a backup of the keys may have listed only those that were copied by then
		}
	}
}

// MarkUsed returns a record that isn't blank. Unless a restore has begun already, none can afterwards.
// Workers that call it together wait for one of them.
func (r *Records) MarkUsed(ctx context.Context) (*Record, error) {
	if err := r.updateWhile(ctx, (*Record).Blank, func(record *Record) { record.Used = true }); err != nil {
		return nil, err
	}
	return r.Current(), nil
}

// updateWhile is for a change that many workers may make together. They wait for one of them, unless the record then still needs it.
func (r *Records) updateWhile(ctx context.Context, needs func(*Record) bool, change func(*Record)) error {
	made := errors.New("another worker has made the change")
	_, err := r.update(ctx, func(state storage.State) error {
		if found, err := readRecord(state.Head); err != nil || needs(found) {
			return err
		}
		if settled, err := r.Refresh(ctx); err != nil || needs(settled) {
			return err
		}
		return made
	}, func(record *Record) error {
		change(record)
		return nil
	})
	if errors.Is(err, made) {
		return nil
	}
	return err
}

// An OwnKey is the order to give a tenant a master key of its own.
type OwnKey struct {
	Tenant string `json:"id"`
	KMS    string `json:"kms"`
	// Namesakes says that the order was for a later tenant of the name, which may or may not be this one, undeleted.
	Namesakes bool `json:"namesakes,omitempty"`
}

// AwaitKey notes such an order from after the snapshot that is restored. The tenant takes no SQL while it is plain.
func (r *Record) AwaitKey(name string, order OwnKey) {
	r.AwaitedKeys = with(r.AwaitedKeys, name, order)
}
