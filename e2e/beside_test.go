package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
	"paddock/internal/deploy/devcluster"
)

// asProxy opens a shared connection with a tenant's token, and offers another as a proxy's.
func (s site) asProxy(url, token, proxyToken string) *mux.Client {
	s.t.Helper()
	socket, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { socket.Close() })
	fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nUpgrade: %s\r\n%s: %s\r\n\r\n", mux.Path, token, mux.Protocol, mux.HeaderProxy, proxyToken)
	resp, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		s.t.Fatal(err)
	}
	defer resp.Body.Close()
	return mux.NewClient(duplex.New(socket, nil), 1, resp.Header.Get(mux.HeaderProxy) == mux.Trusted)
}

func TestOnlyAProxysTokenGetsUnconfirmedAnswersAndItGetsNothingElse(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	named := bodyOf[struct{ Token string }](s.admin("PUT /v1/tokens/named/proxies", `{"scopes": ["proxy"]}`)).Token
	other := bodyOf[struct{ Token string }](s.admin("PUT /v1/tokens/named/other", `{"scopes": ["sql", "monitor"]}`)).Token
	writer := s.sql(token, "CREATE TABLE t (x)").header.Get(api.HeaderWriterURL)
	for _, unfit := range []string{"", "nonsense", token, other, s.AdminToken} {
		if s.asProxy(writer, token, unfit).Trusted() {
			t.Errorf("%.20s passes for a proxy's token", unfit)
		}
	}
	for _, proxyToken := range []string{s.ProxyToken, named} {
		for _, what := range []string{"POST /db/acme/v2/pipeline", "GET /v1/status", "GET /metrics", "GET /v1/tenants/acme/export", "POST /v1/tenants/acme/tokens"} {
			s.send(proxyToken, what, "").refused(api.Forbidden)
		}
		conn := s.asProxy(writer, token, proxyToken)
		read := func(asked mux.Standby) mux.Answer {
			answer, err := conn.Call(t.Context(), mux.Request[string]{Token: token, Asked: asked.Replica, Body: []byte(statements(nil, "SELECT * FROM t"))})
			if err != nil || answer.Status != http.StatusOK {
				t.Fatal(answer.Status, err)
			}
			return answer
		}
		var standby mux.Standby
		for began := time.Now(); !read(standby).Unconfirmed; { // the writer may be changing its standbys
			stranger := read(mux.Standby{Replica: 1})
			if standby = stranger.Standbys[0]; stranger.Unconfirmed || time.Since(began) > time.Minute {
				t.Fatalf("for a replica that isn't the tenant's, the writer says %+v", stranger.Standing)
			}
		}
		if proxyToken == named {
			s.admin("DELETE /v1/tokens/named/proxies", "")
			if read(standby).Unconfirmed {
				t.Error("a proxy is still trusted after its token was revoked")
			}
		}
	}
}
