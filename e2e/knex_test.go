package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// startKnex returns a function that gives the application a line, and checks its answer.
func (s site) startKnex(url, token string, validates bool) (say func(line, want string)) {
	app := exec.CommandContext(s.t.Context(), "node", "knex-app.js", url+"/db/acme/?authToken="+token, strconv.FormatBool(validates))
	app.Dir, app.Stderr = schemaTools, s.t.Output()
	in, err := app.StdinPipe()
	s.must(err)
	out, err := app.StdoutPipe()
	s.must(err)
	s.must(app.Start())
	s.t.Cleanup(func() { _ = app.Wait() })
	answers := bufio.NewScanner(out)
	return func(line, want string) {
		s.t.Helper()
		fmt.Fprintln(in, line)
		if answers.Scan(); !strings.Contains(answers.Text(), want) || want == "ok" && answers.Text() != want {
			s.t.Fatalf("%.100s got %.3000q, want %s", line, answers.Text(), want)
		}
	}
}

func TestKnexGoesOnAfterARefusal(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	needNode(t, schemaTools)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.admin("PUT /v1/tenants/acme/limits", `{"request_bytes": 2000}`).is(http.StatusOK)
	say := s.startKnex(strings.Replace(s.url(), "http", "ws", 1), token, false)
	say("CREATE TABLE t(v)", "ok")
	say("INSERT INTO t VALUES (1) -- "+strings.Repeat("x", 2000), "TOO_LARGE")
	say("INSERT INTO t VALUES (2)", "ok")
	s.sql(token, "SELECT v FROM t").gives("2")
}

// This is the set-up of docs/applications/clients/knex.md.
func TestKnexsPoolReplacesAConnectionThatItValidates(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	needNode(t, schemaTools)
	s, port := startSite(t, devcluster.Config{Coordinators: 1}), holdPort(t)
	token := s.create("acme", "")
	stop := port.startProxy(s.URLs()[0])
	defer func() { stop() }()
	say := s.startKnex("ws://"+port.Addr().String(), token, true)
	say("CREATE TABLE t(v)", "ok")

	stop()
	stop = port.startProxy(s.URLs()[0])
	say("INSERT INTO t VALUES ('restarted')", "ok")

	say("transaction: INSERT INTO t VALUES ('lost')", "open")
	s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, s.show("acme").Standbys[0])).is(http.StatusOK)
	say("", "STREAM_EXPIRED")
	say("INSERT INTO t VALUES ('moved')", "ok")
	s.sql(token, "SELECT v FROM t").gives("restarted moved")
}
