package e2e

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/timing"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// Each report ends at its tenant's limit on time, which is an SQL error inside a 200.
func TestAReportOutlivesItsWriterHoweverLongItHasRun(t *testing.T) {
	devtest.Long(t)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t), Dir: s.Dir}, s.URLs(), s.ProxyToken)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	s.create("acme", "")
	token := s.token("acme", "")
	s.sql(token, "CREATE TABLE t(v)").is(http.StatusOK)
	s.admin("PUT /v1/tenants/acme/limits", `{"sql_time_ms": 15000}`).is(http.StatusOK)
	s.awaitStatus(true, "")
	writer := s.Node(s.show("acme").Writer)
	other := s.URLs()[(slices.Index(s.URLs(), writer.URL)+1)%len(s.URLs())]

	post := func(url, body string) (int, string) {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := s.client.Do(req)
		if err != nil {
			return 0, err.Error()
		}
		defer resp.Body.Close()
		answer, _ := io.ReadAll(resp.Body)
		return resp.StatusCode, string(answer)
	}
	for range 10 { // so that the proxy knows the writer, and has a shared connection to it
		post(proxy.URL+"/v3/pipeline", statements(nil, "SELECT 1"))
		time.Sleep(50 * time.Millisecond)
	}
	const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n"
	reports := map[string]string{
		other + "/v3/pipeline":     statements(nil, endless),
		proxy.URL + "/v3/pipeline": statements(nil, endless),
		proxy.URL + "/v3/cursor":   `{"batch": {"steps": [{"stmt": {"sql": "` + endless + `"}}]}}`,
	}
	var answers sync.WaitGroup
	defer answers.Wait()
	for url, body := range reports {
		answers.Go(func() {
			if status, answer := post(url, body); status != http.StatusOK || !strings.Contains(answer, "sql_time_ms") {
				t.Errorf("%s gave %d %s", url, status, answer)
			}
		})
	}
	time.Sleep(timing.Promise)
	if running := bodyOf[api.Activity](s.admin("GET /v1/tenants/acme/activity", "")).Running; len(running) != len(reports) {
		t.Errorf("these are running: %+v", running)
	}
	writer.Kill()
}
