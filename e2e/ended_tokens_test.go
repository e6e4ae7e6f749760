package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// trickle sends 100 KB of white space, and a space now and then until it is answered or the time is up. Then it sends the body.
func (s site) trickle(token, body string, during time.Duration) int {
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		_, err := io.WriteString(to, strings.Repeat(" ", 100<<10))
		for end := time.Now().Add(during); err == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			_, err = io.WriteString(to, " ")
		}
		_, err = io.WriteString(to, body)
		to.CloseWithError(err)
	}()
	req, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.url()+"/v2/pipeline", from)
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := s.client.Do(req)
	s.must(err)
	defer resp.Body.Close()
	return resp.StatusCode
}

func TestATokenIsJudgedWhenItsRequestRuns(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	const insert, brief = "INSERT INTO t VALUES (1)", `{"expires_in_s": 1}`
	lasting := s.create("acme", "")
	s.sql(lasting, "CREATE TABLE t(v)").gives("")
	if status := s.trickle(s.token("acme", brief), statements(nil, insert), 2500*time.Millisecond); status != http.StatusUnauthorized {
		t.Errorf("a body that outlasted its token got %d", status)
	}

	token, waiting := s.token("acme", brief), make(chan siteReply)
	baton := bodyOf[siteResults](s.sqlOnAcme(lasting, nil, "BEGIN IMMEDIATE").gives("")).Baton
	for _, url := range s.URLs() {
		go func() { waiting <- s.sendTo(url, token, "POST /v2/pipeline", statements(nil, insert)) }()
	}
	time.Sleep(2500 * time.Millisecond)
	s.sqlOnAcme(lasting, baton, "COMMIT")
	for range s.URLs() {
		(<-waiting).refused(api.Unauthorized)
	}
	s.sql(lasting, "SELECT count(*) FROM t").gives("0")
}

func TestARevokedTokenOpensNoSocketAndFetchesNoRows(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	for _, url := range []string{s.URLs()[0], s.startProxy().URL} {
		token, c := s.token("acme", "{}"), s.openSocket(url)
		c.hello(token, "hello_ok")
		c.ask(`"type":"open_stream"`, "response_ok")
		c.ask(`"type":"open_cursor","cursor_id":1,"batch":{"steps":[{"stmt":{"sql":"SELECT 7"}}]}`, "response_ok")
		s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
		s.openSocket(url).hello(token, "was revoked")
		time.Sleep(1100 * time.Millisecond)
		c.ask(`"type":"fetch_cursor","cursor_id":1,"max_count":9`, "was revoked")

		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
		asleep := s.show("acme").State
		if s.openSocket(url).hello(token, "was revoked"); s.show("acme").State != asleep {
			t.Error("a revoked token has woken its tenant")
		}
	}
}

func TestAStreamingCursorOutlastsItsTokenOnlyIfThatIsRenewed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	const rows, lasts = 30_000, 6
	lasting, urls := s.create("acme", ""), append(s.URLs(), s.startProxy().URL)
	batch := fmt.Sprintf(`"batch":{"steps":[{"stmt":{"sql":"WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) SELECT zeroblob(1000) FROM n"}}]}`, rows)
	var sockets []siteSocket
	for _, url := range urls {
		c := s.openSocket(url)
		c.conn.SetReadLimit(-1)
		c.hello(s.token("acme", fmt.Sprintf(`{"expires_in_s": %d}`, lasts)), "hello_ok")
		c.ask(`"type":"open_stream"`, "response_ok")
		c.ask(`"type":"open_cursor","cursor_id":1,`+batch, "response_ok")
		c.hello(lasting, "hello_ok")
		sockets = append(sockets, c)
	}
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, urls[0]+"/v3/cursor", strings.NewReader("{"+batch+"}"))
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+s.token("acme", fmt.Sprintf(`{"expires_in_s": %d}`, lasts)))
	unrenewed, err := http.DefaultClient.Do(req)
	s.must(err)
	defer unrenewed.Body.Close()

	time.Sleep((lasts + 1) * time.Second)
	if all, _ := io.ReadAll(unrenewed.Body); !strings.Contains(string(all), "the token expired") {
		t.Errorf("a cursor that nobody renewed gave %d bytes", len(all))
	}
	for i, c := range sockets {
		var got int
		var last []byte
		for !strings.Contains(string(last), `"done":true`) && !strings.Contains(string(last), "error") {
			s.must(c.conn.Write(t.Context(), websocket.MessageText, []byte(`{"type":"request","request_id":1,"request":{"type":"fetch_cursor","cursor_id":1,"max_count":99}}`)))
			_, last, err = c.conn.Read(t.Context())
			s.must(err)
			got += strings.Count(string(last), `"type":"row"`)
		}
		if got != rows {
			t.Errorf("%s gave %d rows, and then %s", urls[i], got, last[max(len(last)-200, 0):])
		}
	}
}

func TestNoLogHoldsAToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	tokens := []string{s.create("acme", ""), s.named("job"), s.AdminToken}
	for _, token := range tokens {
		s.send("", "GET /db/acme/changes?authToken="+token, "")
		s.send(token, "POST /db/"+token+"/v2/pipeline", statements(nil, "SELECT 1"))
		s.admin("PUT /v1/tenants/other", `{"token": "`+token+`"}`)
		s.admin("DELETE /v1/tenants/"+token+"/tokens", "")
		s.admin("DELETE /v1/tokens/named/"+token, "")
	}
	logs := auditOf(s, "")
	for _, worker := range s.Role("worker") {
		logs += worker.LogTail(1000)
	}
	for _, token := range tokens {
		if strings.Contains(logs, token[len(token)-20:]) || !strings.Contains(logs, "/v1/tokens/named/(token)") {
			t.Fatalf("the logs have %s, or lack its call:\n%s", token, logs)
		}
	}
}
