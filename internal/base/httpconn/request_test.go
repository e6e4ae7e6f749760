package httpconn

import (
	"strings"
	"testing"
)

func FuzzSQLPath(f *testing.F) {
	f.Add("/db/acme/v2/pipeline")
	f.Add("/db/v3/cursor")
	f.Add("/paddock/db/acme/tx/k3/v3/cursor")
	f.Add("/v1/db/acme/v3")
	f.Fuzz(func(t *testing.T, path string) {
		target := parsePath([]byte(path))
		ok, before := target.Endpoint != NotHrana, string(target.prefix)+"/db/"+string(target.Tenant)
		if ok && strings.HasPrefix(path, "/v1/") || ok && len(target.Tenant) > 0 && !strings.HasPrefix(path, before+"/v") && !strings.HasPrefix(path, before+"/tx/") {
			t.Fatalf("%q was taken for SQL to %q", path, target.Tenant)
		}
	})
}
