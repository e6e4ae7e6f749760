package e2e

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/lease"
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
	var timer *mux.VerdictTimer
	if resp.Header.Get(mux.HeaderProxy) == mux.Trusted {
		timer = mux.NewVerdictTimer()
	}
	return mux.NewClient(duplex.New(socket, nil), 1, timer)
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
			answer, err := conn.Call(t.Context(), mux.Request[string]{Token: token, Offer: lease.Offer{Replica: asked.Replica}, Body: []byte(statements(nil, "SELECT * FROM t"))})
			if err != nil || answer.Status != http.StatusOK {
				t.Fatal(answer.Status, err)
			}
			return answer
		}
		var standby mux.Standby
		for began := time.Now(); !read(standby).Condition.Open; { // the writer may be changing its standbys
			stranger := read(mux.Standby{Replica: 1})
			if standby = stranger.Standbys[0]; stranger.Condition.Open || time.Since(began) > time.Minute {
				t.Fatalf("for a replica that isn't the tenant's, the writer says %+v", stranger.LeaseInfo)
			}
		}
		if proxyToken == named {
			s.admin("DELETE /v1/tokens/named/proxies", "")
			if read(standby).Condition.Open {
				t.Error("a proxy is still trusted after its token was revoked")
			}
		}
	}
}

func TestAStandbyVouchesForACommitThatWasLeftToAProxy(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	writer := s.asProxy(s.sql(token, "CREATE TABLE t (x)").header.Get(api.HeaderWriterURL), token, s.ProxyToken)
	var standby mux.Standby
	for began := time.Now(); time.Since(began) < time.Minute; { // the writer may be changing its standbys, or find one late
		answer, err := writer.Call(t.Context(), mux.Request[string]{
			Token: token, Offer: lease.Offer{Replica: standby.Replica, Near: true}, Body: []byte(statements(nil, "INSERT INTO t VALUES (1)")),
		})
		if err != nil {
			t.Fatal(err)
		}
		if standby = cmp.Or(answer.Standbys[1], standby); answer.Condition.Stored.TXID == 0 {
			continue
		}
		conn, verdict := s.asProxy(standby.URL, token, s.ProxyToken), make(chan bool, 1)
		vouches := func(c lease.Condition) bool {
			conn.Ask(c, time.Now()).Then(func(met bool) { verdict <- met })
			return <-verdict
		}
		met, later := vouches(answer.Condition), answer.Condition
		if later.Stored.TXID++; vouches(later) || uint64(answer.Condition.Stored.TXID) != answer.TXID {
			t.Fatalf("the standby vouches for a commit that nobody has made, or txid %d has the condition %+v", answer.TXID, answer.Condition)
		}
		if met {
			return
		}
	}
	t.Fatal("no commit was left to the proxy and vouched for")
}
