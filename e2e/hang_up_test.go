package e2e

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// The client hangs up and the turn comes free between two of a server's own looks for hang-ups, in most rounds.
func TestABeginWhoseClientLeftTheQueueHoldsNobodyUp(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	for _, url := range append(s.URLs(), s.startProxy().URL) {
		for _, header := range []http.Header{{}, {api.HeaderKey: {url}}, {api.HeaderPatience: {"9000"}}} {
			holder := bodyOf[siteResults](s.sql(token, "BEGIN IMMEDIATE").gives("")).Baton
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			queued, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v2/pipeline", strings.NewReader(statements(nil, "BEGIN IMMEDIATE")))
			s.must(err)
			queued.Header = header
			queued.Header.Set("Authorization", "Bearer "+token)
			if resp, err := s.client.Do(queued); err == nil {
				resp.Body.Close()
				t.Fatalf("the second BEGIN got %s", resp.Status)
			}
			cancel()
			s.send(token, "POST /v2/pipeline", statements(holder, "COMMIT")).gives("")
			// A silent transaction that may have a client keeps the turn for 5 s.
			s.send(token, "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES (1)"), api.HeaderPatience, "4000").gives("")
		}
	}
}
