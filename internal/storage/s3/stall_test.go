package s3

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
)

func TestARequestThatStallsGetsANewConnection(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	const pooled = 8
	var dead sync.Map
	var arrived atomic.Int32
	full := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, used := dead.LoadOrStore(r.RemoteAddr, true); used {
			<-r.Context().Done()
		} else if arrived.Add(1) == pooled {
			close(full)
		}
		<-full
		w.Header().Set("Content-Range", "bytes 0-0/1")
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write([]byte{7})
	}))
	defer server.Close()
	s, err := connect(t.Context(), "s3://books?endpoint="+server.URL, config.WithCredentialsProvider(credentials.NewStaticCredentialsProvider("key", "secret", "")))
	if err != nil {
		t.Fatal(err)
	}
	read := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 5*attemptTimeout) // for three attempts
		defer cancel()
		if err := s.ReadFile(ctx, "acme", "1-1", 0, make([]byte, 1)); err != nil {
			t.Error(err)
		}
	}
	var burst sync.WaitGroup
	for range pooled {
		burst.Go(read)
	}
	burst.Wait()
	read()
}
