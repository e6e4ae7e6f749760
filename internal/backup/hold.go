package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"paddock/api"
)

const (
	restoresFolder = "restores"
	fenceKey       = "fence"

	// briefHold is how long the hold of a command lasts if that is killed.
	briefHold = 48 * time.Hour
)

// A Cut names one state of a backup, which nothing that is written later can change.
type Cut struct {
	Snapshot string    `json:"snapshot"`
	Until    time.Time `json:"until"` // it has every commit that was acknowledged before this
	// The newest state of a continuous backup is no stored snapshot. It is the last of those, if any, and some tips.
	Base string   `json:"base,omitempty"`
	Tips []string `json:"tips,omitempty"`
	By   string   `json:"by,omitempty"` // whose hold has a copy of it, since followers delete their old tips
	// Copy has that state itself, encoded, if the place took no hold.
	Copy []byte `json:"copy,omitempty"`
	// WithKept says that a restore brings back the deleted tenants that are kept too.
	WithKept bool `json:"with_kept,omitempty"`
}

// Cut returns the snapshot's name.
func (s *Snapshot) Cut() Cut {
	if s.held != nil {
		return *s.held
	}
	cut := Cut{Snapshot: s.ID, Until: s.Time}
	if s.unsaved {
		cut.Base = s.Base
		for _, t := range s.Tips {
			cut.Tips = append(cut.Tips, t.key())
		}
	}
	return cut
}

func (c Cut) load(ctx context.Context, place Place) (s *Snapshot, err error) {
	if c.By != "" {
		var h hold
		if err := load(ctx, place, holdKey(c.By), &h); err == nil && h.Snapshot != nil && h.Cut.Snapshot == c.Snapshot && slices.Equal(h.Cut.Tips, c.Tips) {
			return h.Snapshot, checkFormat(holdKey(c.By), h.Snapshot.Format)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if c.Copy != nil {
		s = new(Snapshot)
		return s, decode("the restore's copy of its snapshot", c.Copy, s)
	}
	if len(c.Tips) == 0 {
		return loadSnapshot(ctx, place, snapshotKey(c.Snapshot))
	}
	if s = new(Snapshot); c.Base != "" {
		if s, err = loadSnapshot(ctx, place, snapshotKey(c.Base)); err != nil {
			return nil, err
		}
	}
	keys := slices.DeleteFunc(slices.Clone(c.Tips), func(key string) bool {
		return slices.ContainsFunc(s.Tips, func(t *tip) bool { return t.key() == key })
	})
	tips, err := loadTips(ctx, place, keys)
	if err != nil {
		return nil, err
	}
	return s.with(tips), nil
}

// carry puts a copy of its snapshot in a cut that has tips. One cluster record will do for all of those.
func (c *Cut) carry(s Snapshot) (err error) {
	if len(c.Tips) == 0 {
		return nil
	}
	s.Tips = slices.Clone(s.Tips)
	for i, t := range s.Tips {
		brief := *t
		brief.Cluster, brief.Templates, brief.keptIndex, s.Tips[i] = api.StoredCluster{}, nil, keptIndex{}, &brief
	}
	c.Copy, err = encode(s)
	return err
}

// A hold is what a restore leaves in the place, under a name that starts with the id of its new cluster. Pruning spares all that it needs.
type hold struct {
	Cut      Cut       `json:"cut"`
	Snapshot *Snapshot `json:"snapshot"`
	Lapses   time.Time `json:"lapses,omitzero"`
	// Without has what one run of a restore has given up. Such a hold has nothing else.
	Without []string `json:"without,omitempty"`
}

var holdName = regexp.MustCompile(`^restores/[\w-]+$`)

func holdKey(by string) string { return restoresFolder + "/" + by }

// holds returns the place's, by key, but for its asides.
func holds(ctx context.Context, place Place) (map[string]hold, error) {
	all := map[string]hold{}
	return all, place.List(ctx, restoresFolder, func(key string, _ Tier) error {
		if !holdName.MatchString(key) || strings.HasPrefix(key, asidePrefix) {
			return nil
		}
		var h hold
		err := load(ctx, place, key, &h)
		if err == nil && h.Snapshot != nil {
			all[key] = h
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// take holds a snapshot, or for "" all that the place has. It sets h even if only the writing fails.
//
// A prune deletes snapshots and tips before it reads the holds. So if those are still there after the hold is, nothing has been taken.
func (h *hold) take(ctx context.Context, place Place, id, by string) (err error) {
	for {
		if h.Snapshot, err = Load(ctx, place, id); err != nil {
			h.Cut = Cut{}
			return err
		}
		unheld := h.Snapshot.Cut()
		h.Cut, h.Cut.By = unheld, by
		if err := save(ctx, place, holdKey(by), h); err != nil || h.Snapshot.held != nil {
			return err
		}
		if _, err := unheld.load(ctx, place); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// Hold is [Load] for a command that will read the snapshot's files. Pruning spares them until release, unless the place can't be written.
func Hold(ctx context.Context, place Place, id string) (_ *Snapshot, release func(), _ error) {
	h, by := hold{Lapses: time.Now().Add(briefHold)}, "command-"+rand.Text()
	release = func() { _ = place.Delete(context.WithoutCancel(ctx), holdKey(by)) } // or else it lapses
	if err := h.take(ctx, place, id, by); h.Snapshot == nil {
		return nil, nil, err
	}
	return h.Snapshot, release, nil
}

// Freeze chooses what will be restored: a snapshot, or for "" all that the place has. Pruning then spares that.
// Each call needs a name of its own, by. Without fence it returns the cut even if it can't write.
//
// The fence comes first. A follower looks for it after each tip and before it reports its lag, so the cut has all that was ever reported.
func Freeze(ctx context.Context, place Place, snapshot, by string, fence bool) (Cut, error) {
	if fence {
		if err := place.Put(ctx, fenceKey, []byte(by)); err != nil {
			return Cut{}, err
		}
	}
	var h hold
	err := h.take(ctx, place, snapshot, by)
	if err != nil && h.Snapshot != nil {
		err = errors.Join(err, h.Cut.carry(*h.Snapshot))
	}
	return h.Cut, err
}

// givenUp returns all that the runs of a cluster's restore have given up.
func givenUp(ctx context.Context, place Place, cluster string) (names []string, _ error) {
	err := place.List(ctx, restoresFolder, func(key string, _ Tier) error {
		if !strings.HasPrefix(key, holdKey(cluster)) || !holdName.MatchString(key) {
			return nil
		}
		var h hold
		err := load(ctx, place, key, &h)
		names = append(names, h.Without...)
		return err
	})
	return names, err
}

// Release ends the holds whose names start with by. A fence stays.
func Release(ctx context.Context, place Place, by string) error {
	return place.List(ctx, restoresFolder, func(key string, _ Tier) error {
		if !strings.HasPrefix(key, holdKey(by)) {
			return nil
		}
		return place.Delete(ctx, key)
	})
}

// fencedBy returns the id of the cluster whose restore has fenced the place, or "".
func fencedBy(ctx context.Context, place Place) (string, error) {
	by, err := place.Get(ctx, fenceKey)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	cluster, _, _ := strings.Cut(string(by), "_")
	return cmp.Or(cluster, "unknown"), err
}

var errFenced = errors.New("a new cluster has been restored from that place, so nothing may change it")

func checkFence(ctx context.Context, place Place) error {
	by, err := fencedBy(ctx, place)
	if err != nil || by == "" {
		return err
	}
	return fmt.Errorf("%w: choose another, or if the cluster %.40q was only a drill, delete the place's object %q", errFenced, by, fenceKey)
}
