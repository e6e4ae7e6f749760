package e2e

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func describeNotice(n api.Notice) string {
	switch {
	case n.Type == api.NoticeDeleted:
		return n.Tenant + ":deleted"
	case n.RestoredAt > 0:
		return fmt.Sprint(n.Tenant, ":restored:", n.RestoredAt)
	case n.Type == api.NoticeCreated && *n.TXID == 0:
		return n.Tenant + ":new"
	}
	return fmt.Sprint(n.Tenant, ":", *n.TXID)
}

// notices reads the feed of all tenants until it has caught up, and has had each of the notices in a text such as "a:new b:3".
// It returns all that it had, and moves the cursor on.
func (s querySite) notices(c *client.Client, o *client.NoticeOptions, want string) (got map[string]bool) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	got = map[string]bool{}
	for n, err := range c.ChangedTenants(ctx, *o) {
		if err != nil {
			s.t.Fatalf("%v, after %v", err, got)
		}
		if n.Type != api.ChangePosition {
			got[describeNotice(n)] = true
		} else if o.After = n.Cursor; !n.Behind && !slices.ContainsFunc(strings.Fields(want), func(w string) bool { return !got[w] }) {
			return got
		}
	}
	s.t.Fatalf("got %v, want %s", slices.Sorted(maps.Keys(got)), want)
	return nil
}

func TestNoticesNameEachKindOfChangeAtOnce(t *testing.T) {
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		s.addOpen("cold", 1)
		s.addOpen("open", 2)
		s.putToSleep("cold")
		cold, proxied := s.show("cold"), s.clientOf(s.startProxy().URL)
		var o client.NoticeOptions // which doesn't wait
		s.notices(proxied, &o, "cold:1 open:1")
		for _, step := range [][3]string{
			{"PUT /v1/tenants/new", "", "new:new"},
			{"POST /v1/tenants/open/fork", `{"name": "copy"}`, "copy:new"},
			{"POST /db/open/v2/pipeline", `{"requests": [{"type": "execute", "stmt": {"sql": "DELETE FROM t"}}, {"type": "close"}]}`, "open:3"},
			{"POST /v1/tenants/open/restore", `{"at_txid": 1}`, "open:restored:4"},
			{"DELETE /v1/tenants/copy", "", "copy:deleted"},
			{"DELETE /v1/tenants/open", "", "open:deleted"},
			{"POST /v1/tenants/copy/undelete", "", "copy:new"},
		} {
			s.admin(step[0], step[1])
			if got := s.notices(proxied, &o, step[2]); got["cold:1"] {
				s.t.Errorf("a tenant that hasn't changed is among %v", got)
			}
		}
		s.terminal().Prints(`"tenant":"new"`, "changes --all")
		if now := s.show("cold"); now.Lease != cold.Lease {
			s.t.Errorf("the feed has woken %+v", now)
		}
		s.send(s.token("new", `{"changes": true}`), "GET /v1/changes", "").is(http.StatusForbidden)
		for _, query := range []string{"cursor=snapshot", "cursor=" + o.After[1:], "part=0/2", "part=3/2", "part=2"} {
			s.admin("GET /v1/changes?"+query, "").is(http.StatusBadRequest)
		}
	})
}

func TestNoNoticeIsMissedThoughEveryWorkerForgets(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		for _, name := range []string{"slept", "open", "deleted", "quiet"} {
			s.addOpen(name, 1)
			s.putToSleep(name)
		}
		o := client.NoticeOptions{Follow: true}
		s.notices(s.c, &o, "slept:1 open:1 deleted:1 quiet:1")
		s.script("slept", "DELETE FROM t")
		s.script("open", "DELETE FROM t")
		s.putToSleep("slept")
		s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
		s.admin("PUT /v1/tenants/new", "").is(http.StatusCreated)
		s.Kill()
		s.must(s.Restart(s.t.Context()))
		if got := s.notices(s.c, &o, "slept:2 open:2 deleted:deleted new:new"); got["quiet:1"] {
			s.t.Errorf("a tenant that hasn't changed is among %v", got)
		}
	})
}

func TestTheSearchExampleKeepsItsIndex(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	needNode(t, jsClients)
	if out, err := buildJSClients(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s, file := startQuerySite(t, devcluster.Config{}), filepath.Join(t.TempDir(), "search.db")
	finds := func(want string) {
		t.Helper()
		node := exec.CommandContext(t.Context(), "node", jsClients+"/dist/example/search.js", "rent")
		node.Env = append(node.Environ(), "PADDOCK_URL="+s.URLs()[0], "PADDOCK_TOKEN="+s.AdminToken, "INDEX_FILE="+file)
		if out, err := node.CombinedOutput(); string(out) != want {
			t.Fatalf("got %s and %v, want %q", out, err, want)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		s.addOpen(name, 1)
		s.script(name, "INSERT INTO t VALUES ('rent in May'), ('wages')")
	}
	finds("a t 2: rent in May\nb t 2: rent in May\nc t 2: rent in May\n")
	s.script("a", "DELETE FROM t WHERE rowid = 2; UPDATE t SET amount = 'late rent' WHERE rowid = 3")
	s.putToSleep("a")
	s.admin("DELETE /v1/tenants/b", "").is(http.StatusNoContent)
	s.admin("DELETE /v1/tenants/c", "").is(http.StatusNoContent)
	s.addOpen("c", 1)
	s.script("c", "UPDATE t SET amount = 'new rent'")
	finds("a t 3: late rent\nc t 1: new rent\n")
}

func TestCursorsNoticeARestoreOfTheCluster(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startQuerySite(t, devcluster.Config{}), t.TempDir()
	s.addOpen("acme", 1)
	live := s.changes(s.c.Tenant("acme"), "").gives("snapshot create insert:1 commit")
	kept := live.cursor
	s.restoreTerminal().Prints("", "backup run", place)
	s.script("acme", "UPDATE t SET amount = 2")
	lost := live.gives("begin update:1:2 commit").cursor
	var old, early client.NoticeOptions
	s.notices(s.c, &old, "acme:2")

	s.must(s.StartAfresh(t.Context()))
	s.notices(s.clientOf(s.URLs()...), &early, "")
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	s.c, early.Follow = s.clientOf(s.URLs()...), true
	s.notices(s.c, &early, "acme:1")
	s.script("acme", "UPDATE t SET amount = 3") // which has the lost commit's txid
	s.changes(s.c.Tenant("acme"), lost).gives("START_AFRESH")
	s.changes(s.c.Tenant("acme"), kept).gives("begin update:1:3 commit")
	s.admin("GET /v1/changes?cursor="+old.After, "").is(http.StatusGone)
}

func TestNoticesCanStartNow(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("cold", 1)
	s.putToSleep("cold")
	s.addOpen("open", 1)
	s.notices(s.c, new(client.NoticeOptions), "cold:1") // for which a slow machine might not wait below
	s.script("open", "INSERT INTO t VALUES (2)")
	o := client.NoticeOptions{After: api.AfterNow}
	if got := s.notices(s.c, &o, ""); len(got) > 0 {
		t.Errorf("earlier changes are told: %v", got)
	}
	s.script("open", "DELETE FROM t")
	s.notices(s.c, &o, "open:3")
}
