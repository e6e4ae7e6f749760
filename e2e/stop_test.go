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
	"paddock/internal/deploy/devcluster"
)

// awaitAudited waits until the audit log has an event with the text, and requires that it has one only.
func (s site) awaitAudited(text string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		count := 0
		for reply := range s.auditPages("") {
			if reply.status != http.StatusOK {
				count = 0
				break
			}
			for _, e := range bodyOf[api.AuditPage](reply).Events {
				count += e.Count * strings.Count(e.Detail+e.Action, text)
			}
		}
		if count == 1 {
			return
		}
		if count > 1 || time.Now().After(deadline) {
			s.t.Fatalf("the audit log has %q %d times", text, count)
		}
	}
}

func TestACleanStopLosesNoAuditEvent(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	s.sql(s.create("acme", ""), "CREATE TABLE late(v)").gives("") // which has an event of its own, from its writer
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	worker := s.Node("worker-0")
	address := strings.TrimPrefix(worker.URL, "http://")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}

	// The request is under way from before the signal until after the worker has stopped listening.
	c, err := net.Dial("tcp", address)
	check(err)
	defer c.Close()
	body, replies := statements(nil, "INSERT INTO late VALUES (1)"), bufio.NewReader(c)
	fmt.Fprintf(c, "POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", s.AdminToken, len(body))
	awaitStatus := func(want int) {
		t.Helper()
		reply, err := http.ReadResponse(replies, nil)
		check(err)
		if check(reply.Body.Close()); reply.StatusCode != want {
			t.Fatalf("got %s, want %d", reply.Status, want)
		}
	}
	awaitStatus(http.StatusContinue)
	stopped := make(chan error)
	go func() { stopped <- worker.Stop() }()
	for ; ; time.Sleep(10 * time.Millisecond) {
		probe, err := net.Dial("tcp", address)
		if err != nil {
			break
		}
		check(probe.Close())
	}
	fmt.Fprint(c, body)
	awaitStatus(http.StatusOK)
	check(<-stopped)
	s.awaitAudited("INSERT INTO late")
}
