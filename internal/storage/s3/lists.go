package s3

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/aws/aws-sdk-go-v2/aws"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/leaselist"
)

const listsFolder = "leases/"

// KeepLists must come before any other call of a process that writes tenants' heads. The caller runs the lists.
func (s *Storage) KeepLists(cfg leaselist.Config) *leaselist.Lists {
	s.lists = leaselist.New(listBucket{s}, cfg)
	return s.lists
}

// Leases implements [storage.Storage].
func (s *Storage) Leases(ctx context.Context, writers func(string) bool) ([]storage.Entry, error) {
	if s.lists == nil {
		return storage.ScanLeases(ctx, s)
	}
	return s.lists.Leases(ctx, writers)
}

// Changes implements [storage.Storage].
func (s *Storage) Changes(ctx context.Context, since storage.Cursor) (storage.Changes, error) {
	if s.lists == nil {
		return storage.Changes{}, nil
	}
	return s.lists.Changes(ctx, since)
}

// expect has a name's listing overlap with the calls that come before its head's write.
func (s *Storage) expect(name string, urgent bool) {
	if s.lists != nil {
		s.lists.Expect(name, urgent)
	}
}

// replaceListed is replace for an object that may have a new head.
func (s *Storage) replaceListed(ctx context.Context, name string, old, next object) (etag string, _ error) {
	if s.lists == nil || next.Head.Version == old.Head.Version {
		return s.replace(ctx, name, old, next)
	}
	ctx, cancel := context.WithTimeout(ctx, leaselist.WriteLimit)
	defer cancel()
	done, err := s.lists.Admit(ctx, name, next.Head)
	if err != nil {
		return "", err
	}
	switch etag, err = s.replace(ctx, name, old, next); {
	case err == nil:
		done(leaselist.Applied)
	case errors.Is(err, errConflict):
		done(leaselist.Over)
	default:
		done(leaselist.Unknown)
	}
	return etag, err
}

// listBucket is a [leaselist.Bucket]. Like a head's, each of its objects starts with the storage's identity.
type listBucket struct{ s *Storage }

func (b listBucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	type found struct {
		data []byte
		etag string
	}
	o, err := hedged(ctx, &b.s.reads, func(ctx context.Context) (o found, err error) {
		o.data, o.etag, err = b.s.get(ctx, listsFolder+key, nil, nil)
		return o, err
	})
	if missing(err) {
		return nil, "", b.s.confirm(ctx)
	}
	const idSize = 8
	if err == nil && (len(o.data) < idSize || storage.ID(binary.LittleEndian.Uint64(o.data)) != b.s.id()) {
		return nil, o.etag, b.s.confirm(ctx) // if that passes, the object is damaged
	} else if err != nil {
		return nil, "", err
	}
	return o.data[idSize:], o.etag, nil
}

func (b listBucket) Swap(ctx context.Context, key, etag string, data []byte) (string, error) {
	etag, err := b.s.swapObject(ctx, listsFolder+key, etag, append(wire.Fixed(nil, b.s.id()), data...))
	if errors.Is(err, errConflict) {
		err = leaselist.ErrConflict
	}
	return etag, err
}

func (b listBucket) Put(ctx context.Context, key string, data []byte) error {
	_, err := b.s.put(ctx, listsFolder+key, append(wire.Fixed(nil, b.s.id()), data...), condition{})
	return err
}

func (b listBucket) Keys(ctx context.Context, folder string) (keys []string, _ error) {
	for page, err := range b.s.pages(ctx, listsFolder+folder, "", "", maxKeys) {
		if err != nil {
			return nil, err
		}
		for _, o := range page {
			keys = append(keys, o.key)
		}
	}
	return keys, nil
}

func (b listBucket) Names(ctx context.Context, after string) (names []string, next string, _ error) {
	all, next, err := b.s.firstNames(ctx, "", storage.Query{After: after}.Start(), maxKeys-1, map[string]uint64{})
	for _, name := range all {
		if lease.ValidName(name) {
			names = append(names, name)
		}
	}
	return names, next, err
}

func (b listBucket) Head(ctx context.Context, name string) (storage.Entry, error) {
	o, err := b.s.load(ctx, name)
	if unreadable(err) {
		return storage.Entry{Name: name, Unreadable: true}, nil
	}
	return storage.Entry{Name: name, Head: o.Head}, err
}

// swapObject replaces the object that has the etag, or with none a missing one. No content may recur under the key.
func (s *Storage) swapObject(ctx context.Context, key, etag string, data []byte) (string, error) {
	if etag != "" {
		// At most one of the two applies, however late the other arrives, since no ETag recurs.
		return hedged(ctx, &s.writes, func(ctx context.Context) (string, error) {
			return s.put(ctx, key, data, condition{match: &etag})
		})
	}
	etag, err := s.put(ctx, key, data, condition{noneMatch: aws.String("*")})
	if err != nil {
		return "", err
	}
	return etag, s.confirm(ctx) // an empty bucket meets that condition too
}
