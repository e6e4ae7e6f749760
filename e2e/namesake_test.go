package e2e

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

// The admin token works on every tenant that the name will ever have, and each has receipts of its own.
func TestAResendNeverReachesALaterTenantOfTheName(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	ctx := t.Context()
	connect := func(url string) *client.Client {
		c, err := client.New(client.Config{URLs: []string{url}, Token: s.AdminToken})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		return c
	}
	admin := connect(s.URLs()[0])
	create := func() error {
		_, err := admin.CreateTenant(ctx, "acme")
		return errors.Join(err, admin.Tenant("acme").Script(ctx, "CREATE TABLE t(n)"))
	}
	replace := func() {
		if err := errors.Join(admin.DeleteTenant(ctx, "acme"), create()); err != nil {
			t.Error(err)
		}
	}

	var loseAnswer atomic.Bool
	worker, _ := url.Parse(s.URLs()[0])
	relay := httputil.NewSingleHostReverseProxy(worker)
	relay.ModifyResponse = func(resp *http.Response) error {
		resp.Header.Del(api.HeaderWriterURL) // so that the client stays with the relay
		if resp.Request.Method == http.MethodPost && loseAnswer.Swap(false) {
			replace()
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	lossy := httptest.NewServer(relay)
	defer lossy.Close()
	db := connect(lossy.URL).Tenant("acme")
	rows := func() (n int) {
		t.Helper()
		if err := db.QueryRow(ctx, "SELECT count(*) FROM t").Scan(&n); err != nil {
			t.Fatal(err)
		}
		return n
	}

	if err := create(); err != nil || rows() != 0 {
		t.Fatal(err)
	}
	loseAnswer.Store(true)
	if _, err := db.Exec(ctx, "INSERT INTO t VALUES (1)"); !errors.Is(err, client.ErrOutcomeUnknown) || rows() != 0 {
		t.Fatalf("a write to the first tenant gave %v, and the second has %d rows", err, rows())
	}
	replace()
	if _, err := db.Exec(ctx, "INSERT INTO t VALUES (2)"); err != nil || rows() != 1 {
		t.Fatalf("a new write to the third tenant gave %v, and it has %d rows", err, rows())
	}
}
