package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

func TestAQueryNamesATenantWhoseHeadCantBeReadAndAnswersForTheOthers(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var refusing atomic.Bool
	endpoint := s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if refusing.Load() && strings.HasSuffix(r.URL.Path, "/heads/b") {
			return s3test.Deny
		}
		return s3test.None
	})
	s := startSite(t, devcluster.Config{
		Storage: s3test.Location(endpoint, "books"), Coordinators: 1,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
	for _, name := range []string{"a", "b", "c"} {
		s.create(name, "")
	}
	refusing.Store(true)
	lines := string(s.admin("POST /v1/query", `{"all": true, "sql": "SELECT 'answered' x"}`).has(`"done":true`).has(`"b"`).has("AccessDenied").body)
	if strings.Count(lines, "answered") != 2 {
		t.Errorf("the query gave %s", lines)
	}
}
