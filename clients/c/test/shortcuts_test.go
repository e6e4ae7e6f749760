package test

import (
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"
)

// counts says whether a counter has left 0 at some worker.
func (r *rig) counts(metric string) bool {
	for _, url := range r.cluster.URLs() {
		req, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, url+"/metrics", nil)
		req.Header.Set("Authorization", "Bearer "+r.cluster.AdminToken)
		resp, err := http.DefaultClient.Do(req)
		must(r.T, err)
		text, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if regexp.MustCompile(`\n` + metric + ` [1-9]`).Match(text) {
			return true
		}
	}
	return false
}

func TestTransactionsGetReadLeasesAndLoans(t *testing.T) {
	for name, c := range map[string]struct {
		begin, metric string
		direct        bool
	}{
		"a lease at the writer":      {"BEGIN IMMEDIATE;", "paddock_leased_statements_total", true},
		"a loan at BEGIN IMMEDIATE":  {"BEGIN IMMEDIATE;", "paddock_borrowed_requests_total", false},
		"a loan at the first INSERT": {"BEGIN;", "paddock_borrowed_requests_total", false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLendingRig(t)
			server := r.proxy
			r.shell(nameAt(server), "CREATE TABLE t(a);")
			if tenant, err := r.admin.ShowTenant(r.Context(), "acme"); err == nil && c.direct {
				server = r.cluster.Node(tenant.Writer).URL
			}
			for limit := time.Now().Add(2 * time.Minute); !r.counts(c.metric) && !t.Failed(); {
				got := r.shell(nameAt(server), c.begin, "INSERT INTO t VALUES (1);", "INSERT INTO t VALUES (2);", "SELECT total_changes(), count(*) % 2 FROM t;", "COMMIT;")
				if matches(t, got, `^2\|0$`); time.Now().After(limit) {
					t.Fatal(c.metric, "stays 0")
				}
			}
		})
	}
}
