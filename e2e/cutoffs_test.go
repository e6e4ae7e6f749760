package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

const annOfAcme = `{"sub": "ann", "org": "acme"}`

func (p provider) addForTenants() {
	p.t.Helper()
	p.admin("POST /v1/issuers", fmt.Sprintf(`{"url": %q, "audience": "paddock", "tenant_claim": "org"}`, p.address)).is(http.StatusCreated)
}

func TestAWritersWrongClockMovesNoCutoff(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, skew := range []time.Duration{-time.Hour, 24 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			plan := filepath.Join(t.TempDir(), "faults.json")
			if err := writeJSON(plan, fault.Plan{ClockSkew: skew}); err != nil {
				t.Fatal(err)
			}
			p := startProviderBeside(t, devcluster.Config{Coordinators: 1, Prepare: func(n *devcluster.Node) {
				if n.Name == "worker-0" {
					n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan)
				}
			}})
			p.addForTenants()
			p.create("acme", "")
			p.soon("the time is settled", func() bool {
				return !bodyOf[api.Time](p.sendTo(p.Node("worker-0").URL, p.AdminToken, "GET /v1/time", "")).InDoubt
			})
			p.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(http.StatusOK)
			for _, whose := range []string{"?subject=ann", ""} {
				earlier := p.issue("paddock", annOfAcme)
				p.sql(earlier, "SELECT 1").gives("1")
				p.admin("DELETE /v1/tenants/acme/tokens"+whose, "").is(http.StatusNoContent)
				p.sql(p.issue("paddock", annOfAcme), "SELECT 1").gives("1")
				p.sql(earlier, "SELECT 1").refused(api.Unauthorized)
			}
		})
	}
}

func TestAClusterThatHasGoneBackOpensNoTenantToANamesFormerUser(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	toCopy := func(p provider, useName func()) {
		stores := p.Role(api.RoleStore)
		p.must(devcluster.StopInOrder(p.Nodes))
		p.must(copyDirs(stores, "", ".old"))
		p.must(p.Restart(p.t.Context()))
		useName()
		p.must(devcluster.StopInOrder(p.Nodes))
		p.must(copyDirs(stores, ".old", ""))
		p.must(process.Each(p.Role(api.RoleWorker), func(n *devcluster.Node) error { return os.Remove(filepath.Join(n.Dir, "cluster", "mark")) }))
		p.must(p.Restart(p.t.Context()))
		p.admin("POST /v1/accept-loss", `{"all": true}`).is(http.StatusOK)
	}
	for name, goBack := range map[string]func(p provider, useName func()){
		"to a backup": func(p provider, useName func()) {
			useName()
			place := p.t.TempDir()
			p.afterDisaster(place)
			if complaint := p.restoreCluster(place); complaint != "" {
				p.t.Fatal(complaint)
			}
			p.addForTenants()
		},
		"to a copy of storage": toCopy,
		"to a copy that has an issuer since removed": func(p provider, useName func()) {
			toCopy(p, func() {
				p.operator().Prints("", "issuer remove "+p.address)
				p.addForTenants()
				useName()
			})
			p.operator().Prints("", "migrate confirm")
			p.addForTenants()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startProvider(t)
			p.addForTenants()
			p.create("other", "")
			var former string
			goBack(p, func() {
				p.create("acme", "")
				former = p.issue("paddock", annOfAcme)
				p.sql(former, "SELECT 1").gives("1")
				p.operator().Prints("", "tenant delete acme")
			})
			p.create("acme", "")
			p.sql(p.issue("paddock", annOfAcme), "SELECT 1").gives("1")
			p.sql(former, "SELECT 1").refused(api.Unauthorized)
		})
	}
}

func TestATenantRestoredIntoAnotherClusterTakesNoEarlierToken(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	first, p, place := startSite(t, devcluster.Config{Coordinators: 1}), startProvider(t), t.TempDir()
	first.withRow("acme")
	first.operator().Prints("", "backup run "+place)
	p.addForTenants()
	earlier := p.issue("paddock", annOfAcme)
	p.operator().Prints("", "backup restore "+place+" acme --as acme")
	p.sql(p.issue("paddock", annOfAcme), "SELECT 1").gives("1")
	p.sql(earlier, "SELECT 1").refused(api.Unauthorized)
}

func TestTheAuditLogNamesTheTenantOfACopyAndOfAChangeOfSchema(t *testing.T) {
	t.Parallel()
	p := startProvider(t)
	p.addForTenants()
	p.decide(api.Allow, "turso-sync")
	p.sql(p.create("acme", ""), "CREATE TABLE entries(amount)").gives("")
	p.send(p.issue("paddock", annOfAcme), "POST /pull-updates", "").is(http.StatusOK)
	p.awaitAudited("POST /pull-updates")
	p.awaitAudited("CREATE TABLE entries")
	p.operator().Prints(`"POST /pull-updates" by "ann" on "acme"`, "audit --tenant acme")
	p.operator().Prints(`"SCHEMA" on "acme"`, "audit --tenant acme")
}

// openLongCursor opens one that has far more rows than any buffer holds.
func (s site) openLongCursor(url, token string) siteSocket {
	c := s.openSocket(url)
	c.conn.SetReadLimit(-1)
	c.hello(token, "hello_ok")
	c.ask(`"type":"open_stream"`, "response_ok")
	c.ask(`"type":"open_cursor","cursor_id":1,"batch":{"steps":[{"stmt":{"sql":"WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000) SELECT zeroblob(1000) FROM n"}}]}`, "response_ok")
	return c
}

// fetchRest counts the rows that are left of that cursor.
func (c siteSocket) fetchRest() (rows int) {
	for last := ""; !strings.Contains(last, `"done":true`) && !strings.Contains(last, "error"); {
		c.must(c.conn.Write(c.t.Context(), websocket.MessageText, []byte(`{"type":"request","request_id":1,"request":{"type":"fetch_cursor","cursor_id":1,"max_count":99}}`)))
		_, message, err := c.conn.Read(c.t.Context())
		c.must(err)
		last = string(message)
		rows += strings.Count(last, `"type":"row"`)
	}
	return rows
}

func TestOnlyItsHoldersTokenRenewsACursorOfThePresentOrThePast(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.withRow("acme")
	s.admin("PUT /v1/tenants/acme/tags/december", "").is(http.StatusCreated)
	const lasts = 6
	var revoked, renewed []siteSocket
	for _, url := range []string{s.url(), s.startProxy().URL} {
		c := s.openLongCursor(url, s.token("acme", `{"subject": "ann"}`))
		c.hello(s.token("acme", `{"subject": "guest"}`), "hello_ok")
		past := s.openLongCursor(url+"/db/acme@december", s.token("acme", fmt.Sprintf(`{"past": true, "expires_in_s": %d}`, lasts)))
		past.hello(s.token("acme", `{"past": true}`), "hello_ok")
		revoked, renewed = append(revoked, c), append(renewed, past)
	}
	s.admin("DELETE /v1/tenants/acme/tokens?subject=ann", "").is(http.StatusNoContent)
	time.Sleep((lasts + 1) * time.Second)
	for i := range revoked {
		if ended, went := revoked[i].fetchRest(), renewed[i].fetchRest(); ended != 0 || went != 30000 {
			t.Errorf("the revoked cursor gave %d rows, and the renewed one %d", ended, went)
		}
	}
}
