package amazon

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyHeadsAreHeldToTheRateAndOnlyOnceTheRelayIsSlow(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	r, err := Start("s3://books/a?endpoint="+server.URL, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	r.writes.SetLimit(0) // so that only the first write passes, however long each takes
	put := func(path string) int {
		reply := httptest.NewRecorder()
		r.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPut, path, nil))
		return reply.Code
	}
	head, file := r.heads+"acme", strings.Replace(r.heads, "heads", "files", 1)+"acme/1"
	before := put(head)
	r.Slow()
	if got := [...]int{before, put(head), put(head), put(file)}; got != [...]int{200, 200, 503, 200} || r.Writes.Load() != 1 || r.Refused.Load() != 1 {
		t.Errorf("got %v, with %d writes and %d refusals", got, r.Writes.Load(), r.Refused.Load())
	}
}

func TestABucketMustHaveAPlainEndpoint(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"books", "s3://books", "s3://books?endpoint=https://127.0.0.1:1"} {
		if _, err := Start(location, WriteRate); err == nil {
			t.Errorf("%s was taken", location)
		}
	}
}
