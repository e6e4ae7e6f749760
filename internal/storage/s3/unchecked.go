package s3

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Releases up to 0.6.0 gave heads no checksum, and so does this one below level 5. Such a head is believed only if what would have its
// files erased has a second witness. This comes before any write, which would otherwise give the damage a sound checksum.

// deletedAt is the sweep time with which every deletion begins.
const deletedAt = 1

// corroborate fails for an unchecked object that no release can have written.
func (s *Storage) corroborate(ctx context.Context, name string, o object) error {
	why := contradiction(name, o)
	if why == "" && needsWitness(name, o.Head) {
		// The reminder comes first, since it goes only once there is a record.
		witnessed, err := s.remindsOfDeletion(ctx, name)
		if err == nil && !witnessed {
			witnessed, err = s.hasRecord(ctx, name, o.Head)
		}
		if err != nil || witnessed {
			return err
		}
		why = "nothing else tells of its tenant's deletion"
	}
	if why != "" {
		return undecodable{errors.New("it is damaged, since " + why), o.etag}
	}
	return nil
}

// contradiction says how an object contradicts itself, if it does.
func contradiction(name string, o object) string {
	head, isRecord := o.Head, strings.HasPrefix(name, storage.DeletedPrefix)
	switch {
	case head.Lease > o.Promised:
		return "its lease was never promised"
	case head.SweepAt > 0 && head.SweepAt != o.reminded:
		return "its two copies of the sweep time differ"
	case head.Deleted && !head.Cold():
		return "it is a tombstone that names workers"
	case head.Deleted && isRecord && len(head.Manifest) > 0:
		return "it is an ended record that names files"
	case !head.Deleted && (isRecord || hasPages(name)) && len(head.Manifest) == 0 && head.TXID > 0:
		return "it has a checkpoint, but names no files"
	}
	return ""
}

func hasPages(name string) bool { return lease.ValidName(name) || storage.IsTemplate(name) }

// needsWitness is true of a live head whose flag has flipped. It is also true while a creation takes over a tombstone that no janitor has seen.
func needsWitness(name string, head lease.Head) bool {
	return hasPages(name) && head.Deleted && len(head.Manifest) > 0 && head.SweepAt != deletedAt && head.SweepAt != lease.Reserved
}

func (s *Storage) remindsOfDeletion(ctx context.Context, name string) (bool, error) {
	for keys, err := range s.pages(ctx, dueFolder, fmt.Sprintf("%019d!%s!", deletedAt, name), "", 1) {
		if err != nil || len(keys) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

func (s *Storage) hasRecord(ctx context.Context, name string, tombstone lease.Head) (bool, error) {
	record, err := s.fetch(ctx, storage.DeletedName(name, tombstone.Born))
	return record.Head.Lease != 0 && record.Head.Tenant == tombstone.Tenant, err
}
