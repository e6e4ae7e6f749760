package s3

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"paddock/internal/storage"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
)

// testVersioning leaves the bucket with versioning on.
func testVersioning(t *testing.T, server string) {
	s, ctx := open(t, server, "versions"), t.Context()
	_, err := s.Claim(ctx, "t", 1)
	must(t, err)
	must(t, s.PutFile(ctx, "t", 1, "older-than-versioning", []byte("secret")))
	_, err = s.client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: s.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	must(t, err)
	for _, file := range []string{"kept", "sent-twice", "sent-twice", "hidden"} {
		must(t, s.PutFile(ctx, "t", 1, file, []byte("secret")))
	}
	wantVersions := func(want ...string) {
		t.Helper()
		out, err := s.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: s.bucket, Prefix: s.key(filesFolder("t"))})
		must(t, err)
		var got []string
		for _, v := range out.Versions {
			got = append(got, aws.ToString(v.Key)[len(*s.key(filesFolder("t"))):])
		}
		slices.Sort(got)
		if !slices.Equal(got, want) {
			t.Errorf("the bucket has versions of %q, want %q", got, want)
		}
	}
	must(t, s.DeleteFiles(ctx, "t", 1, []string{"older-than-versioning", "sent-twice"}))
	wantVersions("hidden", "kept")

	must(t, s.unlink(ctx, filesFolder("t")+"hidden")) // by a worker that then died
	wantVersions("hidden", "kept")
	must(t, open(t, server, "versions").DeleteFiles(ctx, "t", 1, nil))
	wantVersions("kept")

	// Neither storage nor the keys' backup keeps an earlier version of a key that was shredded.
	versionsOf := func(prefix string) int {
		out, err := s.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: s.bucket, Prefix: s.key(prefix)})
		must(t, err)
		return len(out.Versions)
	}
	for seq := range uint64(3) {
		head := storagetest.Head(1, seq+1)
		head.Deleted = seq == 2
		must(t, s.Publish(ctx, storage.KeyPrefix+"t.1", head))
		must(t, Bucket{s}.Put(ctx, "keys/t/1.0", []byte("wrapped")))
	}
	must(t, Bucket{s}.Erase(ctx, "keys/t/1.0", "keys/t/1."))
	if stored, copied := versionsOf(headsFolder+storage.KeyPrefix), versionsOf("keys/"); stored != 1 || copied != 0 {
		t.Errorf("storage has %d versions of a shredded key's head, and its backup %d", stored, copied)
	}

	// With versioning suspended, some servers' replies don't show that there are versions.
	must(t, Bucket{s}.Put(ctx, "keys/t/2.0", []byte("wrapped")))
	must(t, s.Publish(ctx, storage.KeyPrefix+"t.2", storagetest.Head(1, 1)))
	target, _ := url.Parse(server)
	relay := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target); r.Out.Host = r.In.Host },
		ModifyResponse: func(r *http.Response) error {
			r.Header.Del("X-Amz-Version-Id")
			r.Header.Del("X-Amz-Delete-Marker")
			return nil
		},
	}
	silent := httptest.NewServer(relay)
	defer silent.Close()
	suspended, shredded := open(t, silent.URL, "versions"), storagetest.Head(1, 2)
	shredded.Deleted = true
	must(t, suspended.Publish(ctx, storage.KeyPrefix+"t.2", shredded))
	must(t, suspended.DeleteFiles(ctx, "t", 1, []string{"kept"}))
	wantVersions()
	suspended.versioned.Store(false)
	must(t, Bucket{suspended}.Erase(ctx, "keys/t/2.0", "keys/t/2."))
	if stored, copied := versionsOf(headsFolder+storage.KeyPrefix+"t.2"), versionsOf("keys/"); stored != 1 || copied != 0 {
		t.Errorf("behind silent replies, storage has %d versions of a shredded key's head, and its backup %d", stored, copied)
	}

	names := []string{"a", "a-b", "a-b-c", "a-b-d", "a-c", "a0", "b", "b-a", "c-d"}
	for _, name := range names {
		must(t, s.Publish(ctx, name, storagetest.Head(1, 1)))
	}
	for limit := 1; limit <= len(names); limit++ {
		var listed []string
		for page, err := range storage.Pages(ctx, s, storage.Query{Limit: limit}) {
			must(t, err)
			for _, e := range page.Entries {
				listed = append(listed, e.Name)
			}
			if len(page.Entries) > limit || len(listed) > len(names) {
				t.Fatalf("pages of %d have come to %q", limit, listed)
			}
		}
		if !slices.Equal(listed, names) {
			t.Errorf("pages of %d list %q", limit, listed)
		}
	}

	denying := s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
		if r.URL.Query().Has("versionId") {
			return s3test.Deny
		}
		return s3test.None
	})
	refused(t, s3test.Location(denying, "versions"), "s3:DeleteObjectVersion")
}
