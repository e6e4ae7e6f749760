// Package s3 keeps Paddock's shared storage in an S3 bucket, fenced by conditional writes.
// docs/internals/formats.md describes the objects.
package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	lru "github.com/hashicorp/golang-lru/v2"

	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pace"
	"paddock/internal/storage"
	"paddock/internal/storage/leaselist"
)

const (
	maxConnections = 1024
	readsAtOnce    = 32   // of one listing's heads
	maxKeys        = 1000 // in a page
	cachedHeads    = 32 << 10
	attemptTimeout = 3 * time.Second // at first; it doubles with each attempt that runs out of it
	slowBytesPerS  = 4 << 20
)

// Storage is a storage.Storage beneath one prefix of a bucket.
type Storage struct {
	client *s3.Client
	http   *http.Client
	keys   *keyring
	url    *url.URL
	bucket *string
	prefix string

	encryption    types.ServerSideEncryption // that each upload asks for, if any
	encryptionKey *string

	reads, writes         hedge
	headReads, headWrites *pace.Gate

	// heads saves the read before a conditional write. An entry that is out of date only costs a try.
	heads *lru.Cache[string, object]
	lists *leaselist.Lists // nil in a process that writes no tenant's head
	bound atomic.Uint64    // a storage.ID
	// versioned is set once a deletion has only hidden its object.
	versioned atomic.Bool
}

var _ storage.Bindable = (*Storage)(nil)

// Open connects to s3://BUCKET[/PREFIX][?endpoint=URL][&region=REGION][&sse=ALGORITHM][&kms-key=KEY], with the keys that the AWS
// SDK finds. It refuses a server that ignores the conditions on writes.
func Open(ctx context.Context, location string) (*Storage, error) {
	s, err := connect(ctx, location)
	if err != nil {
		return nil, err
	}
	if err := s.probe(ctx); err != nil {
		return nil, fmt.Errorf("can't use bucket %s: %w", *s.bucket, err)
	}
	return s, nil
}

// probe checks that the server refuses each kind of conditional write that it should.
func (s *Storage) probe(ctx context.Context) error {
	key := "probes/" + rand.Text()
	etag, err := s.put(ctx, key, nil, condition{})
	if err != nil {
		return err
	}
	for _, stale := range []condition{{noneMatch: aws.String("*")}, {match: aws.String(`"00000000000000000000000000000000"`)}} {
		if _, err := s.put(ctx, key, nil, stale); err == nil {
			return errors.New("the server ignores If-Match or If-None-Match on writes, so it could not stop a superseded writer; use one with conditional writes")
		} else if !errors.Is(err, errConflict) {
			return err
		}
	}
	if _, err := s.put(ctx, key, nil, condition{match: &etag}); err != nil {
		return fmt.Errorf("a write whose condition holds: %w", err)
	}
	if err := s.unlink(ctx, key); err != nil {
		return err
	}
	return s.eraseAnyDeleted(ctx, key) // which finds out whether the bucket keeps versions
}

// TryUpload sends data as if it were a file, and deletes it again in the background.
func (s *Storage) TryUpload(ctx context.Context, _ string, data []byte) error {
	key := "probes/" + rand.Text()
	_, err := s.put(ctx, key, data, condition{})
	go func() { _ = s.delete(context.WithoutCancel(ctx), key) }() // what is left costs only space
	return err
}

var errConflict = errors.New("the object has changed")

var retries = backoff.Policy{First: 10 * time.Millisecond, Last: time.Second, Budget: time.Minute}

// retry repeats a request of about size bytes, for as long as its failure may pass. An attempt is given up
// once it has been still for too long: see [moving].
func (s *Storage) retry(ctx context.Context, size int, request func(context.Context) error) (err error) {
	patience := attemptTimeout + time.Duration(size)*time.Second/slowBytesPerS
	for range retries.Tries(ctx) {
		var signer aws.Credentials
		attempt, moved, cancel := ctxtime.WithStall(ctx, patience)
		err = request(context.WithValue(context.WithValue(attempt, movedKey{}, moved), signerKey{}, &signer))
		stalled := attempt.Err() != nil && ctx.Err() == nil
		cancel()
		if stalled && err != nil {
			s.http.CloseIdleConnections()                                                           // they may have died with this one
			patience, err = 2*patience, fmt.Errorf("%w: %s", context.DeadlineExceeded, err.Error()) // nobody cancelled it
			continue
		}
		if renewed := keysRefused(err) && s.keys.renew(ctx, signer); !renewed && !mayPass(err) || throttled(err) && ctx.Value(gatedKey{}) != nil {
			return err
		}
	}
	return errors.Join(err, ctx.Err())
}

type movedKey struct{}

// A moving body tells its attempt of every read, so that a slow link isn't taken for a dead one.
type moving struct {
	io.Reader
	moved func()
}

func newMoving(attempt context.Context, body io.Reader) moving {
	return moving{body, attempt.Value(movedKey{}).(func())}
}

func (m moving) Read(p []byte) (int, error) {
	defer m.moved()
	return m.Reader.Read(p)
}

// mayPass says whether a request failed on the way, or at a server that is busy or in trouble.
func mayPass(err error) bool {
	if errors.Is(err, errKeysLate) {
		return true
	}
	var reply *awshttp.ResponseError
	if !errors.As(err, &reply) {
		return errors.Is(err, errBadReply) || errors.Is(err, context.DeadlineExceeded)
	}
	if throttled(err) {
		return true
	}
	switch code(err) {
	case "", "RequestTimeout", "BadDigest": // no whole reply came, or no whole request
		return true
	case "RequestTimeTooSkewed": // the SDK has learnt the server's time from this reply
		return true
	}
	status := reply.HTTPStatusCode()
	return status == http.StatusConflict || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

// throttled also knows the 400 by which Amazon passes on the throttling of its key service, with or without that service's name.
func throttled(err error) bool {
	_, is := awsretry.DefaultThrottleErrorCodes[strings.TrimPrefix(code(err), "KMS.")]
	return is
}

func code(err error) string {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		return api.ErrorCode()
	}
	return ""
}

// missing is true only of an object. A missing bucket must not make a tenant look absent.
func missing(err error) bool { return code(err) == "NoSuchKey" }

func (s *Storage) key(key string) *string { return aws.String(s.prefix + key) }

type condition struct{ match, noneMatch *string }

// put returns errConflict if the condition fails, which may be the work of its own earlier attempt.
func (s *Storage) put(ctx context.Context, key string, data []byte, c condition) (etag string, err error) {
	// A bucket with Object Lock takes no upload without a checksum. Every server knows this one, unlike the SDK's own.
	sum := md5.Sum(data)
	checksum := base64.StdEncoding.EncodeToString(sum[:])
	err = s.retry(ctx, len(data), func(ctx context.Context) error {
		content := bytes.NewReader(data)
		body := struct {
			moving
			io.Seeker
		}{newMoving(ctx, content), content}
		out, err := s.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: s.bucket, Key: s.key(key), Body: body, ContentMD5: &checksum, IfMatch: c.match, IfNoneMatch: c.noneMatch,
			ServerSideEncryption: s.encryption, SSEKMSKeyId: s.encryptionKey,
		})
		if err != nil {
			return err
		}
		if etag = aws.ToString(out.ETag); etag == "" {
			return fmt.Errorf("%w: it has no ETag", errBadReply)
		}
		return nil
	})
	if code(err) == "PreconditionFailed" || missing(err) {
		return "", errConflict
	}
	return etag, err
}

// errBadReply is a 200 that isn't the answer to its request, as a faulty gateway may send.
var errBadReply = errors.New("the reply was cut short, or isn't S3's")

// checkListing refuses a reply that doesn't say whether it is the last, or where to go on. The SDK reads
// an empty body, or a page of HTML, as a listing of nothing.
func checkListing(truncated *bool, next *string) error {
	if truncated == nil || *truncated && aws.ToString(next) == "" {
		return fmt.Errorf("%w: it is no listing", errBadReply)
	}
	return nil
}

// get reads an object, or a range of it, into dst if that has the reply's size.
func (s *Storage) get(ctx context.Context, key string, byteRange *string, dst []byte) (data []byte, etag string, err error) {
	err = s.retry(ctx, len(dst), func(ctx context.Context) error {
		out, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: s.key(key), Range: byteRange})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		data, etag = dst, aws.ToString(out.ETag)
		if len(dst) > 0 && aws.ToInt64(out.ContentLength) == int64(len(dst)) {
			_, err = io.ReadFull(newMoving(ctx, out.Body), dst)
		} else {
			data, err = io.ReadAll(io.LimitReader(newMoving(ctx, out.Body), storage.MaxFile))
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errBadReply, err)
		}
		return nil
	})
	return data, etag, err
}

func (s *Storage) delete(ctx context.Context, key string) error {
	if err := s.unlink(ctx, key); err != nil {
		return err
	}
	return s.eraseDeleted(ctx, key)
}

// unlink deletes an object, but not the versions that the bucket may keep of it.
func (s *Storage) unlink(ctx context.Context, key string) error {
	return s.retry(ctx, 0, func(ctx context.Context) error {
		out, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: s.key(key)})
		if err == nil && aws.ToBool(out.DeleteMarker) {
			s.versioned.Store(true)
		}
		return err
	})
}

// A listed object is one of a page.
type listed struct{ key, etag string }

// pages yields, without the folder, the keys in it that start with prefix and follow after.
func (s *Storage) pages(ctx context.Context, folder, prefix, after string, size int) iter.Seq2[[]listed, error] {
	return func(yield func([]listed, error) bool) {
		start := ""
		if after >= prefix && after != "" {
			start = folder + after
		}
		asked := prefix
		if prefix == "." || prefix == ".." { // which MinIO refuses, as part of a path
			asked = ""
		}
		for page, err := range s.objects(ctx, folder+asked, start, size) {
			keys, beyond := make([]listed, 0, len(page)), false
			for _, o := range page {
				if key := strings.TrimPrefix(aws.ToString(o.Key), *s.key(folder)); strings.HasPrefix(key, prefix) {
					keys = append(keys, listed{key, aws.ToString(o.ETag)})
				} else if key > prefix {
					beyond = true
				}
			}
			if !yield(keys, err) || beyond {
				return
			}
		}
	}
}

// objects yields, a page at a time, the objects whose keys start with prefix and follow after.
func (s *Storage) objects(ctx context.Context, prefix, after string, size int) iter.Seq2[[]types.Object, error] {
	return func(yield func([]types.Object, error) bool) {
		in := &s3.ListObjectsV2Input{Bucket: s.bucket, Prefix: s.key(prefix), MaxKeys: aws.Int32(int32(min(max(size, 1), maxKeys)))}
		if after != "" {
			in.StartAfter = s.key(after)
		}
		for {
			var out *s3.ListObjectsV2Output
			if err := s.retry(ctx, 0, func(ctx context.Context) (err error) {
				if out, err = s.client.ListObjectsV2(ctx, in); err != nil {
					return err
				}
				return checkListing(out.IsTruncated, out.NextContinuationToken)
			}); err != nil {
				yield(nil, err)
				return
			}
			if len(out.Contents) == 0 {
				if err := s.confirm(ctx); err != nil {
					yield(nil, err)
					return
				}
			}
			if !yield(out.Contents, nil) || !aws.ToBool(out.IsTruncated) {
				return
			}
			in.ContinuationToken, in.StartAfter = out.NextContinuationToken, nil
		}
	}
}
