package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/storage/s3"
	"paddock/internal/storage/s3/s3test"
)

// bucketDir has an archive's objects as files, if its cluster had no stores.
const bucketDir = "bucket"

// savedPrefix is the same for all archives, since their workers remember where their storage is.
const savedPrefix = "books"

var bucketFolders = []string{"heads", "files", "due", "leases"}

func newBucket(t *testing.T) (location string) { return s3test.Location(s3test.Start(t), savedPrefix) }

// saveBucket copies the objects to a directory.
func saveBucket(t *testing.T, location, dir string) error {
	bucket, err := s3.OpenBucket(t.Context(), location)
	for _, folder := range bucketFolders {
		if err != nil {
			break
		}
		err = bucket.List(t.Context(), folder, func(key string, _ s3.Tier) error {
			path := filepath.Join(dir, key)
			data, err := bucket.Get(t.Context(), key)
			if err == nil {
				err = os.MkdirAll(filepath.Dir(path), 0o700)
			}
			if err == nil {
				err = os.WriteFile(path, data, 0o600)
			}
			return err
		})
	}
	return err
}

// loadBucket undoes saveBucket. It first deletes what another archive has left.
func loadBucket(t *testing.T, location, dir string) error {
	bucket, err := s3.OpenBucket(t.Context(), location)
	if err != nil {
		return err
	}
	for _, folder := range bucketFolders {
		if err := bucket.List(t.Context(), folder, func(key string, _ s3.Tier) error { return bucket.Delete(t.Context(), key) }); err != nil {
			return err
		}
	}
	return fs.WalkDir(os.DirFS(dir), ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, key))
		if err != nil {
			return err
		}
		return bucket.Put(t.Context(), key, data)
	})
}
