package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestEveryAnswerHasTheIDOfItsAuditEvent(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	events := map[string]string{} // what the event with each id must say
	note := func(id, text string) {
		t.Helper()
		if !regexp.MustCompile(`^[0-9a-f]{16}$`).MatchString(id) || events[id] != "" {
			t.Errorf("%s got the id %q", text, id)
		}
		events[id] = text
	}
	for way, url := range []string{s.URLs()[0], s.startProxy().URL} {
		for i, headers := range [][]string{nil, nil, nil, {"Origin", "https://books.example"}, {api.HeaderRequestID, `" level=ERROR x=`}} {
			sql := fmt.Sprintf("SELECT ? AS http_%d_%d", way, i)
			note(s.sendTo(url, s.AdminToken, "POST /db/acme/v2/pipeline", statements(nil, sql), headers...).is(http.StatusOK).header.Get(api.HeaderRequestID), sql)
		}
		for _, call := range []struct{ token, what, body, event string }{
			{s.AdminToken, "POST /db/acme/v3/cursor", `{"batch":{"steps":[{"stmt":{"sql":"SELECT 1 AS streamed"}}]}}`, "streamed"},
			{s.AdminToken, "POST /v1/tenants/acme/tokens", "", "/tokens"},
			{"wrong", "POST /db/acme/v2/pipeline", statements(nil, "SELECT 1"), "401"},
			{"wrong", "GET /v1/nodes", "", "401"},
		} {
			note(s.sendTo(url, call.token, call.what, call.body).header.Get(api.HeaderRequestID), call.event)
			own := fmt.Sprintf("%016d", len(events))
			if got := s.sendTo(url, call.token, call.what, call.body, api.HeaderRequestID, own).header.Values(api.HeaderRequestID); len(got) != 1 || got[0] != own {
				t.Errorf("%s chose the id %s, and got %q", call.what, own, got)
			}
			note(own, call.event)
		}

		c := s.openSocket(url + "/db/acme/")
		c.hello(s.AdminToken, "hello_ok")
		c.ask(`"type":"open_stream"`, "response_ok")
		c.must(c.conn.Write(t.Context(), websocket.MessageText,
			[]byte(`{"type":"request","request_id":2,"request":{"stream_id":1,"type":"execute","stmt":{"sql":"SELECT 1 AS socket"}}}`)))
		_, response, err := c.conn.Read(t.Context())
		c.must(err)
		_, id, _ := strings.Cut(string(response), `"paddock_request_id":"`)
		id, _, _ = strings.Cut(id, `"`)
		note(id, "socket")
	}

	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	s.must(err)
	defer c.Close()
	before := len(events)
	_, err = c.Tenant("acme").Exec(client.WithTrace(t.Context(), client.Trace{Sending: func(id string) { note(id, "from_go") }}), "SELECT 1 AS from_go")
	if err != nil || len(events) == before {
		t.Fatalf("the Go client gave no id: %v", err)
	}
	s.soon("the audit log has every id", func() bool {
		for e, err := range c.Audit(t.Context(), client.AuditQuery{}) {
			s.must(err)
			for id := range strings.FieldsSeq(e.RequestIDs) {
				if strings.HasSuffix(e.Action, "/tokens") && !strings.Contains(s.Node(e.Worker).LogTail(1000), "request_id="+id) {
					t.Errorf("%s hasn't logged the id %s", e.Worker, id)
				}
				if strings.Contains(fmt.Sprint(e.Action, e.Detail, e.Status), events[id]) {
					delete(events, id)
				}
			}
		}
		return len(events) == 0
	})
}
