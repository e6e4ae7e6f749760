package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// Such a tag would lack the tenants that were deleted since its time, and a sum over the others would pass for the whole.
func TestARestoredClusterTagsNoGroupAtATimeBeforeTheRestore(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.cli.Prints("", "group create books")
	for _, name := range []string{"stays", "leaves"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	then := s.clusterNow().Format(time.RFC3339Nano)
	s.cli.Prints("", "tenant delete leaves")
	s.backUp(place)
	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	cli := s.restoreTerminal()
	for _, group := range []string{"default", "books"} {
		cli.Fails("outside the group's history", "tag create december --group", group, "--at-time", then)
	}
	cli.Prints("", "tag create december --tenant stays --at-time", then)
	cli.Prints("", "tag create january --group default")
	cli.Prints("stays,7", "query --group default --at january", "SELECT * FROM t")
}

// hasDeleted restores the place, and checks that the tag of a deleted tenant is there, and in a query across it.
func (s vaultSite) hasDeleted(place, name string) {
	s.t.Helper()
	s.must(s.StartAfresh(s.t.Context()))
	if complaint := s.restoreCluster(place); complaint != "" {
		s.t.Fatal(complaint)
	}
	s.restoreTerminal().Prints(name+",7", "query --group default --at december", "SELECT * FROM t")
	s.cli.Prints("december", "backup tags", place, name)
}

func (s vaultSite) tagTwo() {
	for _, name := range []string{"stays", "leaves"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	s.cli.Prints("", "tag create december --group default --keep 10y")
}

func TestARunOfOnlyWhatChangedKeepsTheTagsOfATenantThatIsDeletedMeanwhile(t *testing.T) {
	s := startFileSite(t)
	place := largePlace(s.site)
	s.tagTwo()
	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	var deleteNow atomic.Bool
	gateway := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(worker) },
		ModifyResponse: func(r *http.Response) error {
			if r.Request.URL.Path != "/v1/backup/changes" || !deleteNow.Load() {
				return nil
			}
			body, err := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			var changes api.StoredChanges
			if json.Unmarshal(body, &changes) == nil && changes.AllDeleted && slices.Contains(changes.Tenants, "leaves") {
				s.admin("DELETE /v1/tenants/leaves", "")
				deleteNow.Store(false)
			}
			return err
		},
	})
	t.Cleanup(gateway.Close)
	deleteNow.Store(true)
	token := s.token("leaves", "")
	s.eventually("a run reads only what has changed", func() bool {
		s.sql(token, "UPDATE t SET rowid = rowid + 1").gives("")
		s.cli.Prints("Snapshot", "backup run --url", gateway.URL, place)
		return !deleteNow.Load()
	})
	s.hasDeleted(place, "leaves")
}

// The worker that takes the call makes the record of a deleted tenant, and otherwise the janitor does.
func TestARunKeepsTheTagsOfATenantWhoseDeletionWasCutShort(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	plans, place := t.TempDir(), t.TempDir()
	disks := diskSite{plans: plans, site: startSite(t, devcluster.Config{Coordinators: 1, Workers: 2, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+filepath.Join(plans, n.Name))
	}})}
	s := vaultSite{site: disks.site, cli: disks.terminal()}
	s.tagTwo()
	s.backUp(place)
	s.sql(s.token("leaves", ""), "SELECT 1").gives("1")
	writer := s.Node(s.show("leaves").Writer)
	disks.set(writer.Name, fault.Plan{ReplyDelay: time.Second})
	time.Sleep(100 * time.Millisecond) // for the plan to be read

	ctx, hangUp := context.WithCancel(t.Context())
	req, err := http.NewRequestWithContext(ctx, http.MethodDelete, writer.URL+"/v1/tenants/leaves", nil)
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+s.AdminToken)
	var deleting sync.WaitGroup
	deleting.Go(func() {
		if reply, err := s.client.Do(req); err == nil {
			_ = reply.Body.Close()
		}
	})
	s.soon("the tombstone", func() bool { return !bytes.Contains(s.admin("GET /v1/tenants", "").body, []byte("leaves")) })
	writer.Kill()
	hangUp()
	deleting.Wait()
	disks.set(writer.Name, fault.Plan{})
	s.must(writer.Start())
	s.must(s.WaitReady(t.Context()))
	s.backUp(place)
	s.hasDeleted(place, "leaves")
}
