package e2e

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A changeFeed is read a few events at a time.
type changeFeed struct {
	t      *testing.T
	next   func() (api.Change, error, bool)
	cursor string
}

func (s querySite) changes(db *client.DB, after string) *changeFeed {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	next, stop := iter.Pull2(db.Changes(ctx, client.ChangeOptions{After: after, Follow: true}))
	s.t.Cleanup(func() { cancel(); stop() })
	return &changeFeed{t: s.t, next: next}
}

// gives compares the next events with a text such as "begin insert:1 update:1:2 commit". It passes over positions.
func (f *changeFeed) gives(want string) *changeFeed {
	f.t.Helper()
	var got []string
	var failure error
	for len(got) < len(strings.Fields(want)) && failure == nil {
		var c api.Change
		c, failure, _ = f.next()
		word := string(c.Type) + string(client.Code(failure))
		for _, row := range []api.Row{c.Before, c.After} {
			if row != nil {
				word += fmt.Sprint(":", row["amount"])
			}
		}
		switch {
		case c.Type == api.ChangePosition:
			continue
		case c.Snapshot:
			word = "snapshot"
		case c.RestoredTo != nil:
			word = fmt.Sprint("restore:", *c.RestoredTo)
		case c.Cursor != "":
			f.cursor = c.Cursor
		}
		got = append(got, word)
	}
	if strings.Join(got, " ") != want {
		f.t.Fatalf("got %q and %v, want %q", got, failure, want)
	}
	return f
}

func (s site) clientOf(urls ...string) *client.Client {
	c, err := client.New(client.Config{URLs: urls, Token: s.AdminToken})
	s.must(err)
	s.t.Cleanup(c.Close)
	return c
}

func TestATenantsFeedGoesThroughItsWholeLife(t *testing.T) {
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		s.addOpen("acme", 1)
		db := s.clientOf(s.startProxy().URL).Tenant("acme")
		live := s.changes(db, api.AfterBirth).gives("snapshot commit begin create insert:1 commit")
		first := live.cursor
		s.script("acme", "UPDATE t SET amount = 2")
		live.gives("begin update:1:2 commit")

		s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, s.show("acme").Standbys[0])).is(http.StatusOK)
		s.script("acme", "DELETE FROM t")
		live.gives("begin delete:2 commit")

		s.putToSleep("acme")
		cold := s.show("acme")
		s.changes(db, first).gives("begin update:1:2 commit begin delete:2 commit")
		s.terminal().Prints(`(?s)"type":"update","table":"t","rowid":1,"before":\{"amount":1\}.*"type":"position"`, "changes acme --after "+first)
		if now := s.show("acme"); now.State != cold.State || now.Lease != cold.Lease {
			s.t.Errorf("its feeds have woken %+v", now)
		}
		s.admin("POST /v1/tenants/acme/restore", `{"at_txid": 1}`).is(http.StatusOK)
		live.gives("restore:1 insert:1 commit")
		s.admin("POST /v1/tenants/acme/fork", `{"name": "copy"}`).is(http.StatusCreated)
		s.changes(s.c.Tenant("copy"), api.AfterBirth).gives("snapshot create insert:1 commit")

		s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
		live.gives("TENANT_NOT_FOUND")
		s.addOpen("acme", 7)
		s.changes(db, first).gives("START_AFRESH")
		s.changes(db, "").gives("snapshot create insert:7 commit")
	})
}

func TestReadingHistoryIsAGrantOfItsOwn(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	s.addOpen("other", 2)
	token := strings.TrimSpace(s.terminal().Prints(`.`, "tenant token acme --changes --read-only"))
	s.send(s.token("acme", ""), "GET /db/acme/changes", "").is(http.StatusForbidden)
	s.send(token, "GET /db/other/changes", "").is(http.StatusForbidden)
	s.send(token, "GET /v1/tenants/acme", "").is(http.StatusForbidden)
	s.send("", "GET /db/acme/changes", "").is(http.StatusUnauthorized)
	s.admin("GET /changes", "").is(http.StatusBadRequest)
	for _, query := range []string{"after=7", "wait=30", "wait=1h", "cursor=0"} {
		s.send(token, "GET /db/acme/changes?"+query, "").is(http.StatusBadRequest)
	}
	other := s.changes(s.c.Tenant("other"), "").gives("snapshot create insert:2 commit")
	s.send(token, "GET /db/acme/changes?after=0", "", "Last-Event-ID", other.cursor).is(http.StatusGone)

	own := s.changes(s.c.Tenant("").WithToken(token), "").gives("snapshot create insert:1 commit")
	granted := strings.TrimSpace(s.terminal().Prints(`.`, "token create indexer --scope changes"))
	named := s.changes(s.c.Tenant("acme").WithToken(granted), "").gives("snapshot create insert:1 commit")
	s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
	s.admin("DELETE /v1/tokens/named/indexer", "").is(http.StatusNoContent)
	s.script("acme", "INSERT INTO t VALUES (3)")
	own.gives("UNAUTHORIZED")
	named.gives("UNAUTHORIZED")
	s.putToSleep("acme")
	s.send(token, "GET /db/acme/changes", "").is(http.StatusUnauthorized)
}

func TestAPollWaitsForTheNextCommit(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	poll := "GET /db/acme/changes?after=" + s.changes(s.c.Tenant("acme"), "").gives("snapshot create insert:1 commit").cursor
	if body := string(s.admin(poll+"&wait=50ms", "").is(http.StatusOK).body); strings.Contains(body, "begin") || !strings.Contains(body, `"position"`) {
		t.Errorf("with nothing new: %s", body)
	}
	written := make(chan error)
	time.AfterFunc(200*time.Millisecond, func() { written <- s.c.Tenant("acme").Script(t.Context(), "INSERT INTO t VALUES (2)") })
	if body := string(s.admin(poll+"&wait=5m", "").is(http.StatusOK).body); !strings.Contains(body, `{"amount":2}`) {
		t.Errorf("after a commit: %s", body)
	}
	s.must(<-written)
}

func TestATenantsFeedMissesNothingWhenWorkersDie(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 0)
	live := s.changes(s.c.Tenant("acme"), "").gives("snapshot create insert:0 commit")
	for i, worker := range s.Role("worker") {
		s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, worker.Name)).is(http.StatusOK)
		before := live.cursor
		s.script("acme", "UPDATE t SET amount = amount + 1")
		worker.Kill()
		want := fmt.Sprintf("begin update:%d:%d commit", i, i+1)
		s.changes(s.c.Tenant("acme"), before).gives(want)
		live.gives(want)
		s.start(worker)
		s.awaitStatus(true, "")
	}
}

func TestAFeedIsReachedLikeItsTenantsSQL(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	s.addOpen("changes", 2)
	token, page := s.token("acme", `{"changes": true}`), []string{"Origin", "https://app.example"}
	for _, url := range []string{s.url(), s.startProxy().URL} {
		for _, path := range []string{"/db/acme/changes", "/changes", "/a/gateway/db/acme/changes?after=0"} {
			asked := s.sendTo(url, "", "OPTIONS "+path, "", page...).is(http.StatusNoContent)
			got := s.sendTo(url, token, "GET "+path, "", page...).is(http.StatusOK).has(`{"amount":1}`)
			for _, reply := range []siteReply{asked, got} {
				if allowed := reply.header.Values("Access-Control-Allow-Origin"); len(allowed) != 1 {
					t.Errorf("%s allows the origins %q", reply.what, allowed)
				}
			}
		}
		s.sendTo(url, s.token("acme", ""), "GET /gateway/db/acme/changes", "").is(http.StatusForbidden)
		s.sendTo(url, token, "GET /gateway/db/changes/changes", "").is(http.StatusForbidden)
		s.sendTo(url, token, "GET /db/other/db/acme/changes", "").is(http.StatusNotFound)
		s.sendTo(url, s.AdminToken, "GET /v1/tenants/changes", "").is(http.StatusOK).has(`"name":"changes"`)
	}
}
