package s3test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A Condition is what a mock says of an object.
type Condition struct {
	Class   string // in listings
	Refusal string // the code with which reads fail, if they do
}

// A Mock is a bucket in memory, with the storage classes and refusals that SeaweedFS lacks. It has no conditional
// writes, and lists all in one page.
type Mock struct {
	Endpoint string

	mu         sync.Mutex
	objects    map[string][]byte
	conditions map[string]Condition
	fresh      Condition
	reads      int
}

// StartMock serves one until the test ends.
func StartMock(t testing.TB) *Mock {
	m := &Mock{objects: map[string][]byte{}, conditions: map[string]Condition{}}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	m.Endpoint = server.URL
	return m
}

// Set gives a condition to the objects whose keys start with prefix, until they are written again. It returns how many those are.
func (m *Mock) Set(prefix string, c Condition) (n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key := range m.objects {
		if strings.HasPrefix(key, prefix) {
			m.conditions[key], n = c, n+1
		}
	}
	return n
}

// SetFresh gives a condition to the objects that are written from now on.
func (m *Mock) SetFresh(c Condition) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fresh = c
}

// Reads returns how many times an object was asked for.
func (m *Mock) Reads() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads
}

func (m *Mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	key := strings.TrimPrefix(r.URL.Path, "/"+bucket+"/")
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case r.Method == http.MethodPut:
		m.objects[key], m.conditions[key] = body, m.fresh
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	case r.Method == http.MethodDelete:
		delete(m.objects, key)
	case r.URL.Query().Has("list-type"):
		m.list(w, r.URL.Query().Get("prefix"))
	default:
		m.get(w, r, key)
	}
}

func (m *Mock) get(w http.ResponseWriter, r *http.Request, key string) {
	m.reads++
	switch data, exists := m.objects[key]; {
	case !exists:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	case m.conditions[key].Refusal != "":
		refuse(w, http.StatusForbidden, m.conditions[key].Refusal)
	default:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}
}

func (m *Mock) list(w io.Writer, prefix string) {
	fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		if strings.HasPrefix(key, prefix) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><StorageClass>%s</StorageClass></Contents>", key, m.conditions[key].Class)
		}
	}
	fmt.Fprint(w, "</ListBucketResult>")
}
