package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestACallThatItsCallerGaveUpSparesALaterTenant(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7")
	late := s.Role("worker")[0]
	for _, what := range []string{"DELETE /v1/tenants/acme", "POST /v1/tenants/acme/purge", "DELETE /v1/tenants/acme/tokens"} {
		token := s.token("acme", "{}")
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(late.URL, "http://"))
		s.must(err)
		var deadline string // only a purge needs one, and the others must be dropped without
		if irreversibleCall.MatchString(what) {
			deadline = "Paddock-Deadline: 99999999999999\r\n"
		}
		late.Pause()
		_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: paddock\r\nContent-Length: 0\r\n%sAuthorization: Bearer %s\r\n\r\n", what, deadline, s.AdminToken)
		s.must(err)
		s.must(conn.(*net.TCPConn).CloseWrite()) // which the worker can't tell from a close, and lets us await its verdict
		late.Resume()
		_, _ = io.Copy(io.Discard, conn)
		s.must(conn.Close())
		s.sql(token, "SELECT * FROM t").is(http.StatusOK).gives("7")
	}
}
