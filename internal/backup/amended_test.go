package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

func TestAPassGoesOverTheTenantsAgainAfterAnAmendment(t *testing.T) {
	r := newRig(t)
	var sql atomic.Value
	sql.Store("bad")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path != "/v1/backup/cluster" {
			r.ServeHTTP(w, req)
			return
		}
		record, _ := json.Marshal(&cluster.Record{Level: level.Fourth.Stamp(), Migrations: []byte("\x01" + `{"steps":[{"name":"cents","sql":"` + sql.Load().(string) + `"}]}`)})
		_ = json.NewEncoder(w).Encode(api.StoredCluster{Storage: "one", Record: record, Time: r.now()})
	}))
	defer server.Close()
	r.cluster.Close()
	r.cluster, _ = Connect(client.Config{URLs: []string{server.URL}})

	r.touch("acme")
	r.place.before.Store(new(func(key string) error {
		if strings.HasPrefix(key, "index/") && sql.CompareAndSwap("bad", "good") {
			r.touch("acme") // its rollback
		}
		return t.Context().Err()
	}))
	r.must(r.holds(r.mustRun().Snapshot, r.tenants))
	if sql.Load() != "good" {
		t.Error("nothing was amended")
	}
}

func TestOfAWholeSnapshotOnlyAMissedCopyMayLackARollback(t *testing.T) {
	record, _ := json.Marshal(&cluster.Record{Migrations: []byte("\x01" + `{"steps":[{"name":"cents","sql":"bad"}]}`)})
	view, err := viewOf(t.Context(), nil, &Snapshot{Cluster: api.StoredCluster{Record: record, Time: time.Now()}, Missed: []string{"missed"}})
	if err != nil {
		t.Fatal(err)
	}
	settings := settings.First(migrate.Membership{}, migrate.Progress{}.Took(2), api.Limits{})
	for name, want := range map[string]bool{"missed": true, "read": false} {
		e := entry{head: lease.Head{Content: lease.Content{Settings: settings}}}
		if e.Name = name; (view.found(e).Lagging != nil) != want {
			t.Errorf("the copy of %s is misjudged", name)
		}
	}
}
