package httpconn

import (
	"strings"
	"testing"
)

func FuzzSQLPath(f *testing.F) {
	f.Add("/db/acme/v2/pipeline")
	f.Add("/db/v3/cursor")
	f.Fuzz(func(t *testing.T, path string) {
		target := parsePath([]byte(path))
		ok := target.Endpoint != NotHrana
		if ok && strings.HasPrefix(path, "/v1/") || ok && len(target.Tenant) > 0 && !strings.HasPrefix(path, "/db/"+string(target.Tenant)+"/") {
			t.Fatalf("%q was taken for SQL to %q", path, target.Tenant)
		}
	})
}
