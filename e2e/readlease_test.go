package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

// leasedStatements returns how many the workers have answered with no confirmation.
func (s site) leasedStatements() (sum int) {
	for _, worker := range s.Role("worker") {
		_, rest, _ := strings.Cut(string(s.sendTo(worker.URL, s.AdminToken, "GET /metrics", "").is(http.StatusOK).body), "\npaddock_leased_statements_total ")
		count, err := strconv.Atoi(strings.Fields(rest)[0])
		s.must(err)
		sum += count
	}
	return sum
}

// leasesStatements runs a transaction of many statements, and says whether any needed no confirmation.
func (s site) leasesStatements(config client.Config, begin, statement string) bool {
	before := s.leasedStatements()
	c, err := client.New(config)
	s.must(err)
	defer c.Close()
	session := c.Tenant("acme").Session()
	for _, sql := range append(append([]string{begin}, strings.Split(strings.Repeat(statement+";", 50), ";")[:50]...), "COMMIT") {
		_, err := session.Exec(s.t.Context(), sql)
		s.must(err)
	}
	s.must(session.Close(s.t.Context()))
	return s.leasedStatements() > before
}

func TestOnlyTheTurnsHolderWithASecondMachinesClockHasAReadLease(t *testing.T) {
	t.Parallel()
	for _, apart := range []bool{true, false} {
		t.Run(fmt.Sprint("apart=", apart), func(t *testing.T) {
			t.Parallel()
			s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: apart})
			token := s.create("acme", "")
			writer := s.sql(token, "CREATE TABLE t (x)").header.Get(api.HeaderWriterURL)
			s.awaitStatus(true, "")
			const insert, read = "INSERT INTO t VALUES (1)", "SELECT count(*) FROM t"
			for way, url := range map[string]string{"the Go client": writer, "the proxy": s.startProxy().URL} {
				config := client.Config{URLs: []string{url}, Token: token}
				if apart {
					s.soon("a read lease for "+way, func() bool { return s.leasesStatements(config, "BEGIN IMMEDIATE", read) })
					s.soon("one after a plain BEGIN", func() bool { return s.leasesStatements(config, "BEGIN", insert) })
				} else if s.leasesStatements(config, "BEGIN IMMEDIATE", insert) {
					t.Errorf("%s has a read lease on the writer's own machine", way)
				}
				for begin, statement := range map[string]string{"BEGIN": read, "BEGIN TRANSACTION READONLY": read, "BEGIN CONCURRENT": insert} {
					if s.leasesStatements(config, begin, statement) {
						t.Errorf("through %s, %s has a read lease with no write turn", way, begin)
					}
				}
			}
		})
	}
}

func TestPaddockFetchSendsItsClock(t *testing.T) {
	t.Parallel()
	r := &clientRig{site: startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})}
	r.soon("a read lease", func() bool {
		r.runJavaScript(nil, "dist/test/clock.test.js")
		return r.leasedStatements() > 0
	})
}
