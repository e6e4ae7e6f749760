package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"paddock/api"
	"paddock/internal/storage"
)

// IdentityKey is an object that a bucket has if a cluster keeps its storage beneath the same prefix.
const IdentityKey = headsFolder + storage.IdentityName

// A Bucket holds plain objects beneath a prefix, with no fence. Backups use one.
type Bucket struct{ s *Storage }

// OpenBucket is [Open] for plain objects. It writes nothing, so keys that can only read will do for reading.
func OpenBucket(ctx context.Context, location string) (Bucket, error) {
	return OpenBucketWith(ctx, location, nil)
}

// OpenBucketWith uses the keys, if there are any, in place of those that the AWS SDK finds.
func OpenBucketWith(ctx context.Context, location string, keys *api.BucketKeys) (Bucket, error) {
	var options []func(*config.LoadOptions) error
	if keys != nil {
		options = append(options, config.WithCredentialsProvider(credentials.NewStaticCredentialsProvider(keys.ID, keys.Secret, keys.Session)))
	}
	s, err := connect(ctx, location, options...)
	return Bucket{s}, err
}

// String returns the bucket's name and prefix, with the host of any endpoint.
func (b Bucket) String() string {
	name := strings.TrimSuffix("s3://"+*b.s.bucket+"/"+b.s.prefix, "/")
	if endpoint, err := url.Parse(aws.ToString(b.s.client.Options().BaseEndpoint)); err == nil && endpoint.Host != "" {
		name += " at " + endpoint.Host
	}
	return name
}

// Location returns the bucket's URL with the region and endpoint that this process found, for one that may find others.
func (b Bucket) Location() string {
	u, options, query := *b.s.url, b.s.client.Options(), b.s.url.Query()
	query.Set("region", options.Region)
	if options.BaseEndpoint != nil {
		query.Set("endpoint", *options.BaseEndpoint)
	}
	u.RawQuery = query.Encode()
	return u.String()
}

// Keys returns those that the bucket is used with.
func (b Bucket) Keys(ctx context.Context) (*api.BucketKeys, error) {
	found, err := b.s.keys.Retrieve(ctx)
	return &api.BucketKeys{ID: found.AccessKeyID, Secret: found.SecretAccessKey, Session: found.SessionToken}, err
}

// Put stores an object.
func (b Bucket) Put(ctx context.Context, key string, data []byte) error {
	_, err := b.s.put(ctx, key, data, condition{})
	return err
}

// ErrRefused means that an object exists, and that the server won't give it until an operator does something.
var ErrRefused = errors.New("it is archived, or its key or its permissions forbid reading it")

// readError says of a failed read whether the object is missing or refused.
func readError(key string, err error) error {
	switch c := code(err); {
	case missing(err):
		return fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	case c == "InvalidObjectState" || c == "AccessDenied" || strings.HasPrefix(c, "KMS.") && !mayPass(err):
		return fmt.Errorf("%s: %w: %w", key, ErrRefused, err)
	}
	return err
}

// Get returns an object, [fs.ErrNotExist] or [ErrRefused].
func (b Bucket) Get(ctx context.Context, key string) ([]byte, error) {
	data, _, err := b.s.get(ctx, key, nil, nil)
	return data, readError(key, err)
}

// ReadAt fills dst from an object, and fails as Get does.
func (b Bucket) ReadAt(ctx context.Context, key string, offset int64, dst []byte) error {
	return readError(key, b.s.getRange(ctx, key, offset, dst))
}

// UnknownSize stands for that of an object which nothing has given.
const UnknownSize = -1

// Probe reads an object's first byte, and returns its size, or [UnknownSize]. It fails as Get does.
func (b Bucket) Probe(ctx context.Context, key string) (size int64, _ error) {
	err := b.s.retry(ctx, 0, func(ctx context.Context) error {
		out, err := b.s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.s.bucket, Key: b.s.key(key), Range: aws.String("bytes=0-0")})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		if n, err := io.Copy(io.Discard, io.LimitReader(out.Body, 2)); err == nil && n == 0 {
			return ErrShort // some servers give an empty object whole
		} else if n == 0 {
			return errors.Join(errBadReply, err)
		}
		size = UnknownSize
		_, _ = fmt.Sscanf(aws.ToString(out.ContentRange), "bytes 0-0/%d", &size) // HTTP lets a server leave that out
		return nil
	})
	if code(err) == "InvalidRange" {
		err = ErrShort
	}
	return size, readError(key, err)
}

// Delete removes an object. A bucket with versioning keeps its versions.
func (b Bucket) Delete(ctx context.Context, key string) error { return b.s.unlink(ctx, key) }

// Erase is Delete with the versions. It also finishes what an earlier call left of the objects whose keys have the prefix.
func (b Bucket) Erase(ctx context.Context, key, prefix string) error {
	if err := b.s.unlink(ctx, key); err != nil {
		return err
	}
	return b.s.eraseAnyDeleted(ctx, prefix)
}

// A Tier is what an object's storage class says about reading it.
type Tier int

// The tiers.
const (
	Online   Tier = iota // its class gives it at once
	Archived             // it takes hours to get, and a copy that was fetched from the archive expires again
	Unknown              // only a read can tell
)

func tierOf(class types.ObjectStorageClass) Tier {
	switch class {
	case "", types.ObjectStorageClassStandard, types.ObjectStorageClassReducedRedundancy,
		types.ObjectStorageClassStandardIa, types.ObjectStorageClassOnezoneIa, types.ObjectStorageClassGlacierIr:
		return Online
	case types.ObjectStorageClassGlacier, types.ObjectStorageClassDeepArchive:
		return Archived
	default: // Intelligent-Tiering archives objects without changing their class, and other servers have classes of their own
		return Unknown
	}
}

// List calls visit for each object beneath a folder.
func (b Bucket) List(ctx context.Context, folder string, visit func(key string, tier Tier) error) error {
	for page, err := range b.s.objects(ctx, folder+"/", "", 1000) {
		if err != nil {
			return err
		}
		for _, o := range page {
			if err := visit(strings.TrimPrefix(aws.ToString(o.Key), b.s.prefix), tierOf(o.StorageClass)); err != nil {
				return err
			}
		}
	}
	return nil
}
