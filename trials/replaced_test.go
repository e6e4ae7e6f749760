package trials

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
)

// ask returns a response's body, or why there was none.
func (tr *trial) ask(method, url, token, body string) string {
	req, err := http.NewRequestWithContext(tr.Context(), method, url, strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	answer, _ := io.ReadAll(resp.Body)
	return string(answer)
}

func askOverSocket(ctx context.Context, url, token, sql string) string {
	conn, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{Subprotocols: []string{"hrana3"}}) //nolint:bodyclose // Dial does
	if err != nil {
		return err.Error()
	}
	defer conn.CloseNow() //nolint:errcheck // it has served
	var answer []byte
	for _, message := range []string{
		fmt.Sprintf(`{"type":"hello","jwt":%q}`, token),
		`{"type":"request","request_id":1,"request":{"type":"open_stream","stream_id":1}}`,
		fmt.Sprintf(`{"type":"request","request_id":2,"request":{"type":"execute","stream_id":1,"stmt":{"sql":%q}}}`, sql),
	} {
		if err = conn.Write(ctx, websocket.MessageText, []byte(message)); err == nil {
			_, answer, err = conn.Read(ctx)
		}
		if err != nil {
			return string(answer) + err.Error()
		}
	}
	return string(answer)
}

// Each case has a tenant whose old writer only the proxy can reach. That writer's own answer would lack what is wanted.
func TestAProxyShowsNothingOfAReplacedWriter(t *testing.T) {
	t.Parallel()
	devtest.Long(t)
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("standbys-restart=", restart), func(t *testing.T) {
			t.Parallel()
			replaceBehindProxy(startTrial(t, verify.Config{Tenants: 1, Cluster: devcluster.Config{Coordinators: 1}}), restart)
		})
	}
}

func replaceBehindProxy(tr *trial, restart bool) {
	tr.n.Plan(firstWriter, func(p *fault.Plan) { p.Off = []fault.Rule{fault.Timeouts} })
	tr.check(tr.StartProxy(tr.Context()))
	other := tr.n.Node("worker-1").URL
	admin := func(method, path, body string) string {
		return tr.ask(method, other+"/v1/tenants/"+path, tr.n.AdminToken, body)
	}
	run := func(url, token, sql string) string {
		return tr.ask(http.MethodPost, url+"/v3/pipeline", token, fmt.Sprintf(`{"requests":[{"type":"execute","stmt":{"sql":%q}},{"type":"close"}]}`, sql))
	}
	commit := func(sql string) func(string) {
		return func(name string) {
			tr.await(sql, func() bool {
				return strings.Contains(run(other+"/db/"+name, tr.n.AdminToken, sql), "affected_row_count")
			})
		}
	}
	overSocket := func(url, token, sql string) string { return askOverSocket(tr.Context(), url, token, sql) }
	update, revoke := commit("UPDATE t SET x = 'fresh'"), func(name string) { admin(http.MethodDelete, name+"/tokens", "") }
	const read = "SELECT x FROM t"
	cases := map[string]struct {
		change    func(name string)
		send      func(url, token, sql string) string
		sql, want string
	}{
		"read":           {update, run, read, "fresh"},
		"long-read":      {update, run, "SELECT zeroblob(200000), x FROM t", "fresh"},
		"socket":         {update, overSocket, read, "fresh"},
		"error":          {commit("CREATE TABLE IF NOT EXISTS u AS SELECT 'fresh' AS x"), run, "SELECT x FROM u", "fresh"},
		"revoked":        {revoke, run, read, "UNAUTHORIZED"},
		"revoked-socket": {revoke, overSocket, read, "UNAUTHORIZED"},
		"namesake":       {func(name string) { admin(http.MethodDelete, name, ""); admin(http.MethodPut, name, "") }, run, read, "UNAUTHORIZED"},
	}
	tokens := map[string]string{}
	for name := range cases {
		admin(http.MethodPut, name, "")
		commit("CREATE TABLE IF NOT EXISTS t AS SELECT 'stale' AS x")(name)
		tr.await("a move", func() bool {
			return !strings.Contains(admin(http.MethodPost, name+"/move", `{"to":"`+firstWriter+`"}`), `"code"`)
		})
		var issued struct{ Token string }
		tr.check(json.Unmarshal([]byte(admin(http.MethodPost, name+"/tokens", "")), &issued))
		tokens[name] = issued.Token
	}
	tr.awaitRedundancy()
	confirmed := func() float64 { return tr.metricAt(tr.ProxyNode(), "paddock_proxy_confirmations_total") }
	for _, token := range tokens {
		before := confirmed()
		tr.await("the proxy to confirm a read", func() bool { return strings.Contains(run(tr.Proxy, token, read), "stale") && confirmed() > before })
	}

	if os.Getenv("OFF") != "" {
		tr.off = []fault.Rule{fault.R3}
		tr.switchOff()
	}
	heal := tr.n.Network.Split([]string{firstWriter}, tr.n.Names("", firstWriter))
	for name, c := range cases {
		commit(read)(name)
		c.change(name)
	}
	for _, name := range tr.n.Names("worker", firstWriter) {
		if node := tr.n.Node(name); restart {
			node.Kill()
			tr.check(node.Start())
			tr.await("a restart", func() bool {
				_, err := tr.n.Call(tr.Context(), http.MethodGet, node.URL+"/readyz")
				return err == nil
			})
		}
	}
	var reads sync.WaitGroup
	for name, c := range cases {
		reads.Go(func() {
			if got := c.send(tr.Proxy, tokens[name], c.sql); !strings.Contains(got, c.want) {
				tr.Errorf("%s: got %s, want %s", name, got[max(len(got)-400, 0):], c.want)
			}
		})
	}
	tr.Pause(temptation)
	heal()
	reads.Wait()
}
