package s3

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/storage/s3/s3test"
)

func TestASlowDownloadIsNotStartedAgain(t *testing.T) {
	for _, setting := range s3test.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	const size = 200 // bytes, which take longer than a first attempt may be still
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		for range size {
			_, _ = w.Write([]byte{0})
			_ = http.NewResponseController(w).Flush()
			time.Sleep(20 * time.Millisecond)
		}
	}))
	defer server.Close()
	bucket, err := OpenBucket(t.Context(), "s3://backups?endpoint="+server.URL)
	must(t, err)
	if data, err := bucket.Get(t.Context(), "file"); err != nil || len(data) != size || requests.Load() != 1 {
		t.Errorf("%d requests gave %d bytes, %v", requests.Load(), len(data), err)
	}
}
