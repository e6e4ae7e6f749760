package e2e

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A provider is npm's oidc-provider, beside a cluster.
type provider struct {
	site
	address string
}

func startProvider(t *testing.T) provider {
	return startProviderBeside(t, devcluster.Config{Coordinators: 1})
}

func startProviderBeside(t *testing.T, config devcluster.Config) provider {
	const dir = "testdata/issuer"
	needNode(t, dir)
	s := startSite(t, config)
	cmd := exec.Command("node", dir+"/provider.js")
	in, err := cmd.StdinPipe()
	s.must(err)
	out, err := cmd.StdoutPipe()
	s.must(err)
	s.must(cmd.Start())
	t.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "http://") {
			return provider{s, lines.Text()}
		}
	}
	t.Fatal("the provider didn't start")
	return provider{}
}

// issue returns a token for an audience, with further claims in JSON.
func (p provider) issue(audience, claims string) string {
	reply := p.sendTo(p.address, "", "POST /token", "grant_type=client_credentials&resource=urn:"+audience, "X-Claims", claims,
		"Content-Type", "application/x-www-form-urlencoded", "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("app:secret")))
	return bodyOf[map[string]any](reply.is(http.StatusOK))["access_token"].(string)
}

// order returns how often the provider has been asked for its keys.
func (p provider) order(what string) int {
	fetches, err := strconv.Atoi(string(p.sendTo(p.address, "", "GET /test/"+what, "").body))
	p.must(err)
	return fetches
}

// answers waits until every worker gives a token that status.
func (p provider) answers(token string, status int) {
	p.t.Helper()
	for _, url := range p.URLs() {
		p.soon(fmt.Sprint("the status ", status), func() bool {
			return p.sendTo(url, token, "POST /v2/pipeline", statements(nil, "SELECT 1")).status == status
		})
	}
}

func TestAnIssuersTokensOpenATenantOrGiveScopes(t *testing.T) {
	t.Parallel()
	p := startProvider(t)
	cli := p.operator()
	p.sql(p.create("acme", ""), "CREATE TABLE t(v)", payrollSchema).gives("")
	p.create("other", "")
	ann := p.issue("paddock", `{"sub": "ann", "org": "acme"}`)
	p.sql(ann, "SELECT 1").refused(api.Unauthorized).has("issuer list")

	cli.Fails("give the audience", "issuer add "+p.address+" --tenant-claim org")
	cli.Fails("can't get its keys", "issuer add "+p.address+"/ --audience paddock --tenant-claim org")
	cli.Prints("but not the schema", "issuer add "+p.address+" --audience paddock --tenant-claim org")
	cli.Fails("ALREADY_EXISTS", "issuer add "+p.address+" --audience paddock --tenant-claim org")
	cli.Prints("", "issuer add "+p.address+" --audience books --tenant-claim org --rights-claim may --allow t:read,insert")
	cli.Prints("", "issuer add "+p.address+" --audience ops --scope-claim roles --scope tenants,fix")
	cli.Prints(`(?s)paddock +1 .*books +1 .*t:read,insert.*ops +1 .*tenants,fix`, "issuer list")

	for _, url := range p.URLs() {
		p.sendTo(url, ann, "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES ('by ann')")).gives("")
	}
	p.sql(ann, "DROP TABLE t").has("lacks the right to change the schema")
	socket := p.openSocket(p.url())
	socket.hello(ann, "hello_ok")
	for _, call := range []string{"POST /db/other/v2/pipeline", "POST /db/acme@txid-1/v2/pipeline", "GET /changes", "GET /v1/tenants"} {
		p.send(ann, call, "").refused(api.Forbidden)
	}
	p.sql(p.issue("paddock", `{"org": "nobody"}`), "SELECT 1").refused(api.TenantNotFound)
	p.sql(p.issue("another", `{"org": "acme"}`), "SELECT 1").refused(api.Unauthorized)

	clerk := p.issue("books", `{"sub": "bo", "org": "acme", "may": ["*:read"]}`)
	p.sql(clerk, "SELECT count(*) FROM t").gives("3")
	p.sql(clerk, "SELECT * FROM payroll").has("lacks the right read on the table payroll")
	p.sql(clerk, "INSERT INTO t VALUES (1)").has("lacks the right insert")

	operator := p.issue("ops", `{"sub": "cy", "roles": ["paddock:tenants", "paddock:fix", "paddock:delete", "sql"]}`)
	p.send(operator, "GET /v1/tenants", "").is(http.StatusOK)
	p.send(operator, "POST /v1/fix", `{"key": "k", "tenants": ["acme"], "sql": "INSERT INTO t VALUES ('by cy')"}`).is(http.StatusOK)
	for _, call := range []string{"DELETE /v1/tenants/acme", "POST /db/acme/v2/pipeline", "POST /v1/issuers"} {
		p.send(operator, call, "").refused(api.Forbidden)
	}
	by := "issuer:" + p.address
	if got := p.authorsOf("acme"); got["by ann"] != (api.Author{Token: by, Subject: "ann"}) || got["by cy"] != (api.Author{Token: by, Subject: "cy"}) {
		t.Errorf("the authors are %+v", got)
	}
	p.awaitAudited("POST /v1/fix")
	cli.Prints(`200  "POST /v1/fix" by "cy"`, "audit --by "+by)

	cli.Prints("", "tenant revoke acme --subject ann")
	p.sql(ann, "SELECT 1").refused(api.Unauthorized).has("revoked")
	p.sql(clerk, "SELECT 1").gives("1")
	cli.Prints("", "tenant revoke acme")
	p.sql(clerk, "SELECT 1").refused(api.Unauthorized).has("revoked")
	ann = p.issue("paddock", `{"sub": "ann", "org": "acme"}`)
	p.sql(ann, "SELECT 1").gives("1")

	cli.Prints("Removed", "issuer remove "+p.address+" --audience ops")
	for _, url := range p.URLs() {
		p.sendTo(url, operator, "GET /v1/tenants", "").refused(api.Unauthorized)
		p.sendTo(url, ann, "POST /v2/pipeline", statements(nil, "SELECT 1")).gives("1")
	}
	cli.Prints("Removed", "issuer remove "+p.address)
	p.sql(ann, "SELECT 1").refused(api.Unauthorized)
	cli.Fails("no such issuer", "issuer remove "+p.address)

	cli.Prints("", "issuer add "+p.address+" --audience paddock --tenant-claim org")
	cli.Prints("", "issuer add "+p.address+" --audience ops --scope-claim roles --scope tenants")
	p.sql(p.issue("paddock", `{"sub": "ann", "org": "acme"}`), "SELECT 1").gives("1")
	for _, url := range p.URLs() {
		p.sendTo(url, operator, "GET /v1/tenants", "").refused(api.Unauthorized).has("its issuer was removed")
		p.sendTo(url, ann, "POST /v2/pipeline", statements(nil, "SELECT 1")).refused(api.Unauthorized)
	}
}

func TestAnIssuerRotatesItsKeysAndGoesDown(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	p := startProvider(t)
	p.create("acme", "")
	p.operator().Prints("", "issuer add "+p.address+" --audience paddock --tenant-claim org")
	issue := func() string { return p.issue("paddock", `{"org": "acme"}`) }
	first := issue()
	p.answers(first, http.StatusOK)

	p.order("keys/second,first")
	second := issue()
	p.answers(second, http.StatusOK)
	p.answers(first, http.StatusOK)

	p.order("keys/third,second")
	third, unseen := issue(), issue()
	p.answers(third, http.StatusOK)
	p.answers(first, http.StatusUnauthorized)

	began, before := time.Now(), p.order("count")
	_, rest, _ := strings.Cut(third, ".")
	for i := range 300 {
		forged := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"alg":"RS256","kid":"%d"}`, i)) + "." + rest
		if status := p.sql(forged, "SELECT 1").status; status != http.StatusUnauthorized && status != http.StatusServiceUnavailable {
			t.Fatalf("an unknown key got %d", status)
		}
	}
	if fetches, most := p.order("count")-before, len(p.URLs())*(1+int(time.Since(began)/(5*time.Second))); fetches > most {
		t.Errorf("unknown keys caused %d fetches, and may cause %d", fetches, most)
	}

	p.order("down/true")
	p.must(devcluster.StopInOrder(p.Nodes))
	p.must(p.Restart(t.Context()))
	p.answers(unseen, http.StatusOK)
	p.answers(second, http.StatusOK)
	p.answers(first, http.StatusServiceUnavailable) // whose key may be back, for all that a worker can tell
}
