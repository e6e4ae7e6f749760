package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

func TestALatePurgeSparesTheNamesLaterTenant(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	held, deliver, purged := make(chan struct{}, 1), make(chan struct{}), make(chan error, 1)
	gateway := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		if r.SetURL(worker); r.In.Method == http.MethodPost {
			held <- struct{}{}
			select {
			case <-deliver:
			case <-t.Context().Done():
			}
		}
	}})
	t.Cleanup(gateway.Close)
	c, err := client.New(client.Config{URLs: []string{gateway.URL}, Token: s.AdminToken})
	s.must(err)
	defer c.Close()

	go func() { purged <- c.PurgeTenant(t.Context(), "acme") }()
	<-held
	s.admin("POST /v1/tenants/acme/purge", "").is(http.StatusNoContent)
	later := s.create("acme", "")
	close(deliver)
	if err := <-purged; err == nil {
		t.Error("the late purge succeeded")
	}
	s.sql(later, "SELECT 1").gives("1")
	s.must(c.PurgeTenant(t.Context(), "acme"))
}
