package backup

import (
	"context"
	"errors"
	"io/fs"
	"time"
)

const restoresFolder = "restores"

// A Cut names one state of a backup, which nothing that is written later can change.
type Cut struct {
	Snapshot string    `json:"snapshot"`
	Until    time.Time `json:"until"` // it has every commit that was acknowledged before this
}

// A hold is what a restore leaves in the place, under the id of its new cluster.
type hold struct {
	Cut      Cut  `json:"cut"`
	Fence    bool `json:"fence,omitempty"`    // the old cluster may no longer change the place
	Released bool `json:"released,omitempty"` // the restore has finished, and needs nothing any more
}

func holdKey(by string) string { return restoresFolder + "/" + by }

// Freeze chooses what the cluster by will restore: a snapshot, or for "" all that the place has. Pruning then spares that.
// If it is repeated it returns the same cut, unless it names another snapshot.
func Freeze(ctx context.Context, place Place, snapshot, by string, fence bool) (Cut, error) {
	var h hold
	if err := load(ctx, place, holdKey(by), &h); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Cut{}, err
	}
	if h.Cut.Snapshot == "" || h.Released || snapshot != "" && snapshot != h.Cut.Snapshot {
		s, err := Load(ctx, place, snapshot)
		if err != nil {
			return Cut{}, err
		}
		h.Cut = Cut{Snapshot: s.ID, Until: s.Time}
	}
	return h.Cut, save(ctx, place, holdKey(by), hold{Cut: h.Cut, Fence: fence})
}

// Release lets pruning take what the cluster by has restored. A fence stays.
func Release(ctx context.Context, place Place, by string) error {
	var h hold
	if err := load(ctx, place, holdKey(by), &h); err != nil {
		return err
	}
	h.Released = true
	return save(ctx, place, holdKey(by), h)
}
