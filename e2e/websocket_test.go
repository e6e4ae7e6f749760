package e2e

import (
	"database/sql"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A siteSocket speaks Hrana over WebSocket, a message at a time.
type siteSocket struct {
	site
	conn *websocket.Conn
}

func (s site) openSocket(url string) siteSocket {
	conn, _, err := websocket.Dial(s.t.Context(), url, &websocket.DialOptions{Subprotocols: []string{"hrana3"}}) //nolint:bodyclose // Dial sees to that
	s.must(err)
	s.t.Cleanup(func() { _ = conn.CloseNow() })
	return siteSocket{s, conn}
}

func (c siteSocket) say(message, want string) {
	c.t.Helper()
	c.must(c.conn.Write(c.t.Context(), websocket.MessageText, []byte(message)))
	if _, got, err := c.conn.Read(c.t.Context()); err != nil || !strings.Contains(string(got), want) {
		c.t.Fatalf("%s got %s and %v, want %s", message, got, err, want)
	}
}

func (c siteSocket) hello(token, want string) {
	c.t.Helper()
	c.say(fmt.Sprintf(`{"type":"hello","jwt":%q}`, token), want)
}

func (c siteSocket) ask(request, want string) {
	c.t.Helper()
	c.say(`{"type":"request","request_id":1,"request":{"stream_id":1,`+request+`}}`, want)
}

func (c siteSocket) execute(sql, want string) {
	c.t.Helper()
	c.ask(fmt.Sprintf(`"type":"execute","stmt":{"sql":%q}`, sql), want)
}

func TestAWebSocketsTokenIsCheckedOnEveryRequest(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	other := s.create("other", "")
	for name, url := range map[string]string{"worker": s.URLs()[0], "proxy": s.startProxy().URL} {
		s.run(name, func(s site) {
			token, database := s.create(name, ""), url+"/db/"+name
			s.openSocket(database).hello("wrong", `"UNAUTHORIZED"`)
			s.openSocket(database).hello(other, `"FORBIDDEN"`)
			s.openSocket(url).hello(s.AdminToken, "names no tenant")

			s.admin("POST /v1/tenants/"+name+"/sleep", "")
			asleep := s.show(name).State
			c := s.openSocket(url)
			c.hello(token, "hello_ok")
			s.openSocket(database).hello(s.AdminToken, "hello_ok")
			c.ask(`"type":"open_stream"`, "response_ok")
			if state := s.show(name).State; state != asleep {
				s.t.Errorf("idle sockets have made the tenant %s", state)
			}

			c.execute("CREATE TABLE t(a)", "response_ok")
			c.execute("BEGIN", "response_ok")
			c.execute("INSERT INTO t VALUES (1)", "response_ok")
			s.admin("DELETE /v1/tenants/"+name+"/tokens", "").is(http.StatusNoContent)
			c.execute("INSERT INTO t VALUES (2)", "UNAUTHORIZED")
			c.hello(s.token(name, "{}"), "hello_ok")
			c.execute("COMMIT", "STREAM_EXPIRED")
			c.execute("ROLLBACK", "response_ok")
			c.execute("SELECT count(*) FROM t", `"value":"0"`)

			db, err := sql.Open("libsql", strings.Replace(database, "http", "ws", 1)+"?authToken="+token)
			s.must(err)
			defer db.Close()
			if _, err := db.ExecContext(s.t.Context(), "SELECT 1"); err == nil || !strings.Contains(err.Error(), "400") {
				s.t.Errorf("libsql-client-go, which may send a write three times over WebSocket, got %v", err)
			}
		})
	}
}

func TestAWebSocketOutlivesItsWriter(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	_, noNginx := exec.LookPath("nginx")
	devtest.Need(t, "nginx", noNginx)
	s, dir := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.writeCertificates(dir)
	secure := func(url string) string { return strings.Replace(url, "http://127.0.0.1", "https://localhost", 1) }

	proxy, gateway, file := s.startProxy(), s.startProxy(), filepath.Join(dir, "tls.pem")
	proxy.Kill()
	proxy.Argv = append(proxy.Argv, "--tls-cert", file, "--tls-key", file)
	s.must(proxy.Restart(t.Context()))
	gateway.Kill() // it still holds its claim on a port
	s.startNginx(dir, strings.TrimPrefix(gateway.URL, "http://"), "/paddock", "proxy_pass "+s.startProxy().URL+`; proxy_http_version 1.1;
		proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $http_connection;`)

	rig := &clientRig{}
	for name, front := range map[string]string{"at a worker": "", "at a proxy with TLS": secure(proxy.URL), "behind nginx": secure(gateway.URL) + "/paddock"} {
		s.run(name, func(s site) {
			rig.site, rig.front = s, front
			rig.runJavaScript([]string{"NODE_EXTRA_CA_CERTS=" + filepath.Join(dir, "ca.pem")}, "dist/test/websocket.test.js", "dist/test-long/websocket.test.js")
		})
	}
}
