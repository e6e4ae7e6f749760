package s3

import (
	"context"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
)

// wantKey serves a bucket that takes only the key whose id is in accepted.
func wantKey(t *testing.T, accepted *atomic.Value) (location string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential="+accepted.Load().(string)+"/") {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, "<Error><Code>ExpiredToken</Code></Error>")
		}
	}))
	t.Cleanup(server.Close)
	return "s3://books?endpoint=" + server.URL
}

func TestKeysThatAreRenewedInTheirFileAreRead(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	var accepted atomic.Value
	renew := func(id string) {
		accepted.Store(id)
		must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id="+id+"\naws_secret_access_key=secret\n"), 0o600))
	}
	renew("first")
	bucket, err := OpenBucket(t.Context(), wantKey(t, &accepted))
	must(t, err)
	for _, id := range []string{"first", "second", "third"} {
		renew(id)
		_, err := bucket.Get(t.Context(), "file")
		must(t, err)
	}

	accepted.Store("none that it has")
	if _, err := bucket.s.fetch(t.Context(), "acme"); !keysRefused(err) || unreadable(err) {
		t.Errorf("with no good keys, a head's read gave %v", err)
	}
}

func TestASourceOfKeysThatFailsForAMomentFailsNoRequest(t *testing.T) {
	var accepted atomic.Value
	accepted.Store("key")
	var asked atomic.Int32
	source := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		if asked.Add(1) == 2 {
			return aws.Credentials{}, os.ErrNotExist
		}
		return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", CanExpire: true, Expires: time.Now()}, nil
	})
	s, err := connect(t.Context(), wantKey(t, &accepted), config.WithCredentialsProvider(source))
	must(t, err)
	for range 2 {
		_, err := Bucket{s}.Get(t.Context(), "file")
		must(t, err)
	}
	if asked.Load() < 3 {
		t.Errorf("the source was asked %d times", asked.Load())
	}
}

func TestAServerThatOffersHTTP2IsAskedByHTTP1(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", authority)
	bucket, err := OpenBucket(t.Context(), "s3://books?endpoint="+server.URL)
	must(t, err)
	if version, err := bucket.Get(t.Context(), "file"); err != nil || string(version) != "HTTP/1.1" {
		t.Errorf("it used %q, %v", version, err)
	}
}

func TestUploadsAskForTheEncryptionThatTheURLNames(t *testing.T) {
	asked := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Header.Get("X-Amz-Server-Side-Encryption") + "," + r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id")
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	location := "s3://books?endpoint=" + server.URL
	for options, want := range map[string]string{"": ",", "&sse=AES256": "AES256,", "&sse=aws:kms&kms-key=alias/books": "aws:kms,alias/books"} {
		bucket, err := OpenBucket(t.Context(), location+options)
		must(t, err)
		must(t, bucket.Put(t.Context(), "file", nil))
		if got := <-asked; got != want {
			t.Errorf("with %q it asked for %q", options, got)
		}
	}
	for _, options := range []string{"&sse=yes", "&kms-key=k", "&sse=AES256&kms-key=k"} {
		if _, err := OpenBucket(t.Context(), location+options); err == nil {
			t.Errorf("%q was accepted", options)
		}
	}
}

func TestALocationCarriesTheRegionAndEndpointOfTheEnvironment(t *testing.T) {
	t.Setenv("AWS_REGION", "eu-west-3")
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	bucket, err := OpenBucket(t.Context(), "s3://books/prod?sse=AES256")
	must(t, err)
	if got, want := bucket.Location(), "s3://books/prod?endpoint=http%3A%2F%2F127.0.0.1%3A1&region=eu-west-3&sse=AES256"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
