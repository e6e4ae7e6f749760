package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/storage/s3"
)

// A Place holds a backup's objects. Keys have slashes between their folders.
type Place interface {
	// String says where it is, with no secret.
	String() string
	// Put returns once the whole object is durable.
	Put(ctx context.Context, key string, data []byte) error
	// Get returns [fs.ErrNotExist] for an object that is missing, and [s3.ErrRefused] for one that exists but can't be read.
	Get(ctx context.Context, key string) ([]byte, error)
	// ReadAt fills dst from an object, starting at offset. It fails as Get does.
	ReadAt(ctx context.Context, key string, offset int64, dst []byte) error
	// Probe reads an object's first byte, and returns its size, or [s3.UnknownSize]. It fails as ReadAt does.
	Probe(ctx context.Context, key string) (size int64, _ error)
	// Delete returns once no power cut can bring the object back.
	Delete(ctx context.Context, key string) error
	// List shows objects that can't be read too.
	List(ctx context.Context, folder string, visit func(key string, tier Tier) error) error
}

// A Tier is what a listing says about reading an object.
type Tier = s3.Tier

// OpenPlace takes an s3:// URL, or a directory. That must exist: one that doesn't may be a disk that isn't mounted.
func OpenPlace(ctx context.Context, location string) (Place, error) {
	return openPlace(ctx, location, nil)
}

func openPlace(ctx context.Context, location string, keys *api.BucketKeys) (Place, error) {
	if strings.Contains(location, "://") {
		return s3.OpenBucketWith(ctx, location, keys)
	}
	if info, err := os.Stat(location); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory: create or mount it, or give s3://BUCKET/PREFIX", location)
	}
	return &directory{root: filepath.Clean(location), syncDir: fsutil.SyncDir}, nil
}

type directory struct {
	root    string
	syncDir func(path string) error
	folders sync.Map // that are known to be on disk
}

func (d *directory) String() string {
	host, _ := os.Hostname() // the rest is better than nothing
	path, _ := filepath.Abs(d.root)
	return host + ":" + path
}

func (d *directory) Put(_ context.Context, key string, data []byte) error {
	path := filepath.Join(d.root, key)
	if err := d.makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return fsutil.Replace(path, bytes.NewReader(data))
}

func (d *directory) makeFolder(path string) error {
	if _, known := d.folders.Load(path); known || path == d.root {
		return nil
	}
	if err := d.makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := d.syncDir(filepath.Dir(path)); err != nil {
		return err
	}
	d.folders.Store(path, true)
	return nil
}

func (d *directory) Get(_ context.Context, key string) ([]byte, error) {
	data, err := fs.ReadFile(os.DirFS(d.root), key)
	return data, readError(err)
}

func readError(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EIO) {
		return refusal{err}
	}
	return err
}

// A refusal is [s3.ErrRefused], in the file system's words.
type refusal struct{ error }

func (r refusal) Unwrap() []error { return []error{r.error, s3.ErrRefused} }

func (d *directory) ReadAt(_ context.Context, key string, offset int64, dst []byte) error {
	file, err := os.Open(filepath.Join(d.root, key))
	if err != nil {
		return readError(err)
	}
	defer file.Close()
	if _, err = file.ReadAt(dst, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("it %w: it ends too soon", errDamaged)
	}
	return readError(err)
}

func (d *directory) Probe(ctx context.Context, key string) (int64, error) {
	info, err := os.Stat(filepath.Join(d.root, key))
	if err != nil {
		return 0, readError(err)
	}
	return info.Size(), d.ReadAt(ctx, key, 0, make([]byte, 1))
}

func (d *directory) Delete(_ context.Context, key string) error {
	path := filepath.Join(d.root, key)
	err := os.Remove(path)
	if err == nil {
		err = d.syncDir(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) List(_ context.Context, folder string, visit func(string, Tier) error) error {
	return fs.WalkDir(os.DirFS(d.root), folder, func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			return visit(key, s3.Online)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// placeID tells the place from others, and from what it was before it lost something. If two callers draw one at once, the later write stands.
func placeID(ctx context.Context, place Place) (uint64, error) {
	id, err := place.Get(ctx, placeIDKey)
	if ruined(err) {
		return newPlaceID(ctx, place)
	}
	return xxh3.Hash(id), err
}

func newPlaceID(ctx context.Context, place Place) (uint64, error) {
	id := []byte(rand.Text())
	return xxh3.Hash(id), place.Put(ctx, placeIDKey, id)
}
