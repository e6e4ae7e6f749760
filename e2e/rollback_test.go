package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

func TestARollbackKnowsWhoHasAMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	cli.With("CREATE TABLE t AS SELECT 5 AS n").Prints("", "migrate add - --name first")
	restored, spoilt := s.create("restored", ""), s.create("spoilt", "")
	s.sql(spoilt, "ALTER TABLE libsql_migrations RENAME COLUMN name TO id").gives("")
	cli.With("UPDATE t SET n = 0").Prints("", "migrate add - --name bad --tenant restored")
	s.sql(restored, "SELECT n FROM t").gives("0")
	s.admin("POST /v1/tenants/restored/restore", fmt.Sprintf(`{"at_txid": %d}`, s.show("restored").TXID)).is(http.StatusOK)
	s.admin("PUT /v1/templates/model", string(s.admin("GET /v1/tenants/restored/export", "").is(http.StatusOK).body)).is(http.StatusCreated)
	s.create("cold", `{"template": "model"}`)
	s.admin("POST /v1/tenants/cold/fork", `{"name": "fork"}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/fork/sleep", "").is(http.StatusOK)
	s.create("untouched", `{"template": "model"}`)

	cli.Prints(`cold +-\nfork +-\nrestored +\d+\nuntouched +-\n$`, "migrate tenants bad")
	cli.Prints(`first +5 `, "migrate status")
	if got := s.show("untouched"); got.State != api.TenantCold {
		t.Errorf("it was woken: %+v", got)
	}
	narrow := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/deploy", `{"scopes": ["migrate"]}`).is(http.StatusCreated)).Token
	cli.Fails("scopes migrate, tenants and data", "migrate roll-back bad --dry-run --token", narrow)
	cli.Fails("(?s)templates start out with bad .*: model.*3 tenants may still have", "migrate roll-back bad")
	s.sql(restored, "SELECT n FROM t").gives("5")
}

func TestARollbackNamesTheTxidThatUndoesIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, token := s.terminal(), s.create("a", "")
	cli.With("CREATE TABLE t(n)").Prints("", "migrate add - --name first")
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	s.ok(err)
	defer c.Close()
	var acknowledged atomic.Int64
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() { // until the table is gone
			for {
				if _, err := c.Tenant("a").Exec(t.Context(), "INSERT INTO t VALUES (1)"); err != nil {
					return
				}
				acknowledged.Add(1)
			}
		})
	}
	waitUntil(t, "they write", func() bool { return acknowledged.Load() > 20 })
	var report []struct {
		LaterCommits int64 `json:"later_commits"`
		LastTXID     int64 `json:"last_txid"`
	}
	s.ok(json.Unmarshal([]byte(cli.Prints("", "migrate roll-back first --json")), &report))
	writers.Wait()
	if report[0].LaterCommits < acknowledged.Load() {
		t.Errorf("it undid %d commits, and reports %+v", acknowledged.Load(), report)
	}
	cli.Prints("", "tenant restore a --at-txid", fmt.Sprint(report[0].LastTXID))
	s.sql(token, "SELECT count(*) FROM t").gives(fmt.Sprint(acknowledged.Load()))
}
