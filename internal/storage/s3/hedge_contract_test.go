package s3

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/storage/storagetest"
)

// hedgedContract has the first copy of every third replacement of a head go unanswered, so that its hedge decides.
// If early, that copy has applied by then. Otherwise it arrives once its sender has gone on.
func hedgedContract(t *testing.T, endpoint, prefix string, early bool) {
	target, err := url.Parse(endpoint)
	must(t, err)
	server := httputil.NewSingleHostReverseProxy(target)
	server.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	var s atomic.Pointer[Storage]
	var seen sync.Map
	var writes atomic.Int32
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") == "" || s.Load() == nil {
			server.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		h := &s.Load().writes
		h.mu.Lock()
		h.learned = time.Millisecond // or it would learn to send no hedge
		h.mu.Unlock()
		write := r.URL.Path + r.Header.Get("If-Match") + string(body)
		if _, second := seen.LoadOrStore(write, true); second || writes.Add(1)%3 != 0 {
			server.ServeHTTP(w, r)
			return
		}
		if !early {
			<-r.Context().Done()
		}
		server.ServeHTTP(httptest.NewRecorder(), r.WithContext(context.WithoutCancel(r.Context())))
		<-r.Context().Done()
	}))
	defer relay.Close()
	s.Store(open(t, relay.URL, prefix))
	storagetest.Run(t, s.Load())
	if writes.Load() < 3 {
		t.Error("no write was hedged")
	}
}
