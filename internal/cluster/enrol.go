package cluster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Each worker that has ever run has a head under this prefix, whose settings are its name. Unlike a
// view, that list is never behind. A worker writes its head and then reads the record, and whoever
// changes the record and then lists the heads either finds the worker, or was read by it.
const enrolledPrefix = ".worker."

// enrolmentName hashes a worker's name, since storage's names have no capitals.
func enrolmentName(worker string) string {
	return fmt.Sprintf("%s%x", enrolledPrefix, sha256.Sum256([]byte(worker)))
}

// Enrolled is closed once this worker is in [Records.Workers], and OnChange has since shown a record
// from storage. Until then the record may be an old copy from the disk.
func (r *Records) Enrolled() <-chan struct{} { return r.enrolled }

func (r *Records) enrol() {
	for range recordRetries.Tries(r.node.ctx) {
		if r.tryEnrol(r.node.ctx, r.node.config.Name) == nil {
			r.record.update(func(same *Record) *Record { return same }) // waits for subscribers that are being told
			close(r.enrolled)
			return
		}
	}
}

func (r *Records) tryEnrol(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	_, err := storage.Update(ctx, r.storage, enrolmentName(name), func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Settings = encode(name)
		return head, nil
	})
	if err == nil {
		_, err = r.Refresh(ctx)
	}
	return err
}

// Workers returns, in no order, the workers that enrolled before the call and aren't removed.
func (r *Records) Workers(ctx context.Context) (names []string, _ error) {
	for entry, err := range storage.Scan(ctx, r.storage, enrolledPrefix) {
		if err != nil {
			return nil, fmt.Errorf("listing the workers: %w", err)
		}
		var name string
		if err := decode("a worker's head", entry.Head.Settings, &name); err != nil {
			return nil, err
		}
		if !slices.Contains(r.Current().Removed, name) {
			names = append(names, name)
		}
	}
	return names, nil
}
