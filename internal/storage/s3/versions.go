package s3

import (
	"context"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"paddock/internal/base/parallel"
)

type version struct{ key, id *string }

// eraseDeleted removes for good the deleted objects whose keys start with prefix. A bucket with
// versioning only hides them behind a marker.
func (s *Storage) eraseDeleted(ctx context.Context, prefix string) error {
	if !s.versioned.Load() {
		return nil
	}
	return s.eraseAnyDeleted(ctx, prefix)
}

// eraseAnyDeleted is eraseDeleted even if no reply has shown that the bucket keeps versions. With versioning suspended, none may.
func (s *Storage) eraseAnyDeleted(ctx context.Context, prefix string) error {
	contents, markers, err := s.deletedVersions(ctx, prefix)
	if len(markers) > 0 {
		s.versioned.Store(true)
	}
	if !s.versioned.Load() && showsNoVersions(err) {
		return nil
	}
	return s.eraseVersions(ctx, err, contents, markers) // in this order, so that nothing shows again
}

// showsNoVersions says whether a listing of versions is refused, as it may be for a bucket that has never had any.
// A server that doesn't know the call may take it for the read of an object.
func showsNoVersions(err error) bool {
	return slices.Contains([]string{"AccessDenied", "NotImplemented", "NoSuchKey"}, code(err))
}

// eraseVersions goes through the lists in turn, unless it is given the error of their listing.
func (s *Storage) eraseVersions(ctx context.Context, err error, lists ...[]version) error {
	for _, versions := range lists {
		if err != nil {
			break
		}
		err = parallel.Times(ctx, readsAtOnce, len(versions), func(ctx context.Context, i int) error {
			return s.retry(ctx, 0, func(ctx context.Context) error {
				_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: versions[i].key, VersionId: versions[i].id})
				return err
			})
		})
	}
	if err != nil {
		return fmt.Errorf("the bucket keeps versions, so erasing needs the rights s3:ListBucketVersions and s3:DeleteObjectVersion, and no Object Lock: %w", err)
	}
	return nil
}

func (s *Storage) listVersions(ctx context.Context, prefix string, visit func(*s3.ListObjectVersionsOutput)) error {
	in := &s3.ListObjectVersionsInput{Bucket: s.bucket, Prefix: s.key(prefix)}
	for more := true; more; {
		var page *s3.ListObjectVersionsOutput
		if err := s.retry(ctx, 0, func(ctx context.Context) (err error) {
			if page, err = s.client.ListObjectVersions(ctx, in); err != nil {
				return err
			}
			return checkListing(page.IsTruncated, page.NextKeyMarker)
		}); err != nil {
			return err
		}
		more, in.KeyMarker, in.VersionIdMarker = *page.IsTruncated, page.NextKeyMarker, page.NextVersionIdMarker
		visit(page)
	}
	return nil
}

func (s *Storage) deletedVersions(ctx context.Context, prefix string) (contents, markers []version, _ error) {
	deleted := map[string]bool{}
	err := s.listVersions(ctx, prefix, func(page *s3.ListObjectVersionsOutput) {
		for _, v := range page.Versions {
			contents = append(contents, version{v.Key, v.VersionId})
		}
		for _, m := range page.DeleteMarkers {
			markers = append(markers, version{m.Key, m.VersionId})
			if aws.ToBool(m.IsLatest) {
				deleted[aws.ToString(m.Key)] = true
			}
		}
	})
	exists := func(v version) bool { return !deleted[aws.ToString(v.key)] }
	return slices.DeleteFunc(contents, exists), slices.DeleteFunc(markers, exists), err
}

// eraseEarlier removes for good all the versions of an object but the present one.
func (s *Storage) eraseEarlier(ctx context.Context, key string) error {
	var present *s3.HeadObjectOutput
	if err := s.retry(ctx, 0, func(ctx context.Context) (err error) {
		present, err = s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: s.key(key)})
		return err
	}); err != nil {
		return err
	}
	var earlier []version
	err := s.listVersions(ctx, key, func(page *s3.ListObjectVersionsOutput) {
		for _, v := range page.Versions {
			if aws.ToString(v.Key) == *s.key(key) && !aws.ToBool(v.IsLatest) {
				earlier = append(earlier, version{v.Key, v.VersionId})
			}
		}
	})
	if present.VersionId == nil && !s.versioned.Load() && showsNoVersions(err) {
		return nil
	}
	return s.eraseVersions(ctx, err, earlier)
}
