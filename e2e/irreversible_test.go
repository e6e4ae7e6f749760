package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

func TestACallThatNothingCanUndoNeedsADeadline(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	bare := func(what, body string) siteReply { return s.send(s.AdminToken, what, body, api.HeaderDeadline, "") }
	for what, body := range map[string]string{
		"POST /v1/tenants/acme/purge":    "",
		"POST /v1/accept-loss":           `{"all": true}`,
		"POST /v1/nodes/worker-0/remove": `{"accept_loss": true}`,
		"PUT /v1/settings":               `{"retention_s": 1}`,
		"POST /v1/upgrade/finish":        "",
	} {
		bare(what, body).refused(api.BadRequest).has(api.HeaderDeadline)
	}
	s.sql(token, "SELECT 1").gives("1")
	bare("PUT /v1/settings", `{"concurrent": true}`).is(http.StatusOK)
	bare("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)

	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	hidesTheTime := http.NewServeMux()
	hidesTheTime.Handle("/", httputil.NewSingleHostReverseProxy(worker))
	hidesTheTime.Handle("/v1/time", http.NotFoundHandler())
	gateway := httptest.NewServer(hidesTheTime)
	t.Cleanup(gateway.Close)
	c, err := client.New(client.Config{URLs: []string{gateway.URL}, Token: s.AdminToken})
	s.must(err)
	defer c.Close()
	s.must(c.PurgeTenant(t.Context(), "acme"))
	s.admin("POST /v1/tenants/acme/undelete", "").refused(api.TenantNotFound)
}
