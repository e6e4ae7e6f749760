package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/worker/engine/enginetest"
)

// One stream of random SQL, through every worker in turn, must get what a connection to plain
// SQLite gets, while its tenant sleeps and moves.
func TestBehavesLikePlainSQLite(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	requests := rapid.SliceOfN(enginetest.Statements("text"), 1, 4)
	for seed := range 8 {
		name := fmt.Sprint("seed-", seed)
		c := plainTwin{site: s, token: s.create(name, ""), plain: enginetest.NewPlain(t)}
		s.send(c.token, "POST /v2/pipeline", fmt.Sprintf(`{"requests": [{"type": "sequence", "sql": %q}]}`, enginetest.Schema)).gives("")
		for step := range 100 {
			c.compare(requests.Example(seed*1000 + step)...)
			if step%10 != 9 {
				continue
			}
			c.compare(`COMMIT`, `DROP TABLE scratch`) // which a writer can't hand over
			if step%20 == 9 {
				s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
			} else {
				s.admin("POST /v1/tenants/"+name+"/move", fmt.Sprintf(`{"to": "worker-%d"}`, step%3)).is(http.StatusOK)
			}
			c.compare(enginetest.Audit...)
		}
	}
}

type plainTwin struct {
	site
	token string
	baton any
	plain *enginetest.Plain
}

func (c *plainTwin) compare(sql ...string) {
	c.t.Helper()
	body := strings.TrimSuffix(statements(c.baton, sql...), "}") + `,"pinned":true}`
	answer := bodyOf[siteResults](c.send(c.token, "POST /v3/pipeline", body).is(http.StatusOK))
	c.baton = answer.Baton
	for i, result := range answer.Results[:len(sql)] {
		var rows []string
		for _, row := range result.Response.Result.Rows {
			var cells []string
			for _, cell := range row {
				cells = append(cells, fmt.Sprint(cmp.Or[any](cell.Value, "NULL")))
			}
			rows = append(rows, strings.Join(cells, ","))
		}
		if result.Error != nil {
			rows = []string{result.Error.Error()}
		}
		if err := c.plain.Agrees(sql[i], strings.Join(rows, ";")); err != nil {
			c.t.Fatal(err)
		}
	}
}
