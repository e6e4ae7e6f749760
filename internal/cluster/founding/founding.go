// Package founding keeps a cluster's secret and id in files, and founds the cluster on its storage once.
//
// Every node has a copy of the secret and the id. Only the place where the id was drawn has a third file,
// the permit, and founding uses that up. So no copy of what the nodes have can found the cluster again.
package founding

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/fsutil"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

// Files is the path of a cluster's secret. The other files lie beside it.
type Files string

// IDFile returns the path of the file that holds the id.
func (f Files) IDFile() string { return string(f) + ".id" }

// permitFile is hidden, so that it isn't copied to the hosts with the other two.
func (f Files) permitFile() string {
	return filepath.Join(filepath.Dir(string(f)), "."+filepath.Base(string(f))+".founding")
}

// KeepSecret returns the secret, which it makes if it is missing.
func (f Files) KeepSecret(ctx context.Context) ([]byte, error) {
	err := f.create(ctx, string(f), func() error {
		return fsutil.Replace(string(f), strings.NewReader(rand.Text()+rand.Text()+"\n"))
	})
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(string(f))
	return cluster.TrimSecret(text), err
}

// ID returns the cluster's id. Its error is [fs.ErrNotExist] if there is none yet.
func (f Files) ID() (clusterid.ID, error) {
	text, err := os.ReadFile(f.IDFile())
	if err != nil {
		return clusterid.ID{}, err
	}
	id, err := clusterid.Parse(string(cluster.TrimSecret(text)))
	if err != nil {
		return id, fmt.Errorf("%s: %w", f.IDFile(), err)
	}
	return id, nil
}

// Draw returns the cluster's id. If there is none, it draws one that [Files.Found] may found.
func (f Files) Draw(ctx context.Context) (clusterid.ID, error) {
	id := clusterid.Draw()
	return f.keepID(ctx, func() error {
		if err := f.writePermit(permit{id: id}); err != nil {
			return err
		}
		return f.writeID(id)
	})
}

// Adopt returns the cluster's id. If there is none, it saves that of a cluster which exists already.
func (f Files) Adopt(ctx context.Context, id clusterid.ID) (clusterid.ID, error) {
	return f.keepID(ctx, func() error { return f.writeID(id) })
}

func (f Files) keepID(ctx context.Context, write func() error) (clusterid.ID, error) {
	if err := f.create(ctx, f.IDFile(), write); err != nil {
		return clusterid.ID{}, err
	}
	return f.ID()
}

// writeID lets anyone read the id, which is no secret, since nodes may run as another user.
func (f Files) writeID(id clusterid.ID) error {
	if err := fsutil.Replace(f.IDFile(), strings.NewReader(id.String()+"\n")); err != nil {
		return err
	}
	return os.Chmod(f.IDFile(), 0o644)
}

// Unfounded says whether the id was drawn here, and its founding hasn't finished.
func (f Files) Unfounded() (bool, error) {
	_, held, err := f.readPermit()
	return held, err
}

// Found gives empty storage to the cluster, if that is [Files.Unfounded]. After a failure or a crash it may be called again.
func (f Files) Found(ctx context.Context, s storage.Storage) error {
	return f.locked(ctx, func() error {
		p, held, err := f.readPermit()
		if !held {
			return err
		}
		there, err := storage.ReadIdentity(ctx, s)
		if err != nil {
			return err
		}
		if p.reservation == 0 && there.Cluster != p.id { // or else a copy of the permit has founded it, and this one must go too
			if p.reservation, err = storage.Reserve(ctx, s); err != nil {
				return err
			}
			if err := f.writePermit(p); err != nil {
				return err
			}
		}
		if err := storage.Found(ctx, s, p.reservation, p.id); err != nil {
			return err
		}
		if bindable, ok := s.(storage.Bindable); ok {
			bindable.Bind(storage.ID(p.id.Number))
		}
		if err := giveLevel(ctx, s, there.Cluster == p.id); err != nil {
			return err
		}
		return cmp.Or(os.Remove(f.permitFile()), fsutil.SyncDir(filepath.Dir(string(f))))
	})
}

// giveLevel leaves alone a cluster that has run since an earlier try, since its nodes may be of an earlier release.
// Workers of this one wait for a level before they enrol.
func giveLevel(ctx context.Context, s storage.Storage, again bool) error {
	if again {
		if ran, err := cluster.HasRun(ctx, s); ran || err != nil {
			return err
		}
	}
	return cluster.Found(ctx, s)
}

// A permit allows one id to be founded: on any empty storage, or once it has a reservation, only there.
type permit struct {
	id          clusterid.ID
	reservation storage.Reservation
}

const permitLayout = "1 %s %x\n"

func (f Files) writePermit(p permit) error {
	return fsutil.Replace(f.permitFile(), strings.NewReader(fmt.Sprintf(permitLayout, p.id, p.reservation)))
}

// readPermit says that none is held if it is for another id than the file's, since that may have been founded elsewhere.
func (f Files) readPermit() (p permit, held bool, err error) {
	if p.id, err = f.ID(); err != nil {
		return p, false, err
	}
	text, err := os.ReadFile(f.permitFile())
	if errors.Is(err, fs.ErrNotExist) {
		return p, false, nil
	} else if err != nil {
		return p, false, err
	}
	var id string
	if _, err := fmt.Sscanf(string(text), permitLayout, &id, &p.reservation); err != nil {
		return p, false, fmt.Errorf("%s is damaged, or of a later release: %w", f.permitFile(), err)
	}
	return p, id == p.id.String(), nil
}

// create calls write if a file is missing. Of rivals, only one does.
func (f Files) create(ctx context.Context, path string, write func() error) error {
	unlessThere := func(do func() error) error {
		_, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return do()
		}
		return err
	}
	return unlessThere(func() error { return f.locked(ctx, func() error { return unlessThere(write) }) })
}

func (f Files) locked(ctx context.Context, do func() error) error {
	lock := flock.New(filepath.Dir(string(f)), flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return err
	}
	return errors.Join(do(), lock.Unlock())
}
