package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

const someTrace, someSpan = "0123456789abcdef0123456789abcdef", "fedcba9876543210"

func TestASlowRequestIsTracedAcrossWorkers(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--balance=false"}})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	writer := s.Node(s.show("acme").Writer)

	// A transaction keeps the write turn for over a second, while a write waits that came through another worker.
	baton := bodyOf[siteResults](s.sql(token, "BEGIN IMMEDIATE").gives("")).Baton
	answered := make(chan struct{})
	receiver := s.Role("worker")[0]
	if receiver == writer {
		receiver = s.Role("worker")[1]
	}
	through := s
	through.Cluster = &devcluster.Cluster{Nodes: []*devcluster.Node{receiver}}
	go func() {
		defer close(answered)
		through.send(token, "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES ('confidential')"), api.HeaderKey, "invoice-7",
			api.HeaderRequestID, "00000000000000ab", "traceparent", "00-"+someTrace+"-"+someSpan+"-01")
	}()
	time.Sleep(2 * time.Second)
	s.send(token, "POST /v2/pipeline", statements(baton, "COMMIT")).is(http.StatusOK)
	<-answered

	sum := sha256.Sum256([]byte("invoice-7"))
	common := fmt.Sprintf(`.* request_id=00000000000000ab request=%x tenant=acme took=[\d.]+s outcome=answered `, sum[:16])
	for node, pattern := range map[*devcluster.Node]string{
		receiver: `msg="slow request"` + common + `attempts=\d .*` + writer.Name + ` at \S+ for [\d.]+s: answered"`,
		writer:   `msg="slow request at its writer"` + common + `opening=0s queue=[1-9][\d.]*s sql=(0s|\d+ms) storage=0s commit=`,
	} {
		line := regexp.MustCompile(pattern + ".* trace_id=" + someTrace + " span_id=" + someSpan)
		for start := time.Now(); !line.MatchString(node.LogTail(1000)); time.Sleep(20 * time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Fatalf("%s logged nothing like %s", node.Name, pattern)
			}
		}
		if log := node.LogTail(1000); strings.Contains(log, "confidential") || strings.Contains(log, token) {
			t.Errorf("%s logged SQL or a token", node.Name)
		}
	}
}
