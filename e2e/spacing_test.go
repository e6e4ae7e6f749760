package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// Each is a path and a body in the form of some client, or of Paddock's own extensions.
var bodyForms = [][2]string{
	{"v2/pipeline", `{"baton":BATON,"requests":[{"type":"execute","stmt":{"sql":SQL}}]}`},
	{"v2/pipeline", `{"requests":[{"type":"execute","stmt":{"sql":SQL}},{"type":"close"}],"baton":BATON}`},
	{"v2/pipeline", `{"baton":BATON,"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":SQL,"want_rows":false}}]}}]}`},
	{"v3/pipeline", `{"baton":BATON,"requests":[{"type":"sequence","sql":SQL}]}`},
	{"v3/pipeline", `{"baton":BATON,"requests":[{"type":"sequence","sql":SQL},{"type":"get_autocommit"}]}`},
	{"v3/pipeline", `{"baton":BATON,"requests":[{"type":"describe","sql":SQL,"sql_id":null,"replication_index":null}]}`},
	{"v3/pipeline", `{"baton":BATON,"pinned":true,"requests":[{"type":"sequence","sql":SQL},{"type":"get_autocommit"}]}`},
	{"v3/pipeline", `{"keyed_transaction":true,"baton":BATON,"requests":[{"type":"execute","stmt":{"sql":SQL}}]}`},
	{"v3/pipeline", `{"token_check":true,"requests":[]}`},
	{"v3/cursor", `{"baton":BATON,"batch":{"steps":[{"stmt":{"sql":SQL,"args":[],"named_args":[],"want_rows":true}}]}}`},
	{"v3/cursor", `{"baton":BATON,"batch":{"steps":[{"stmt":{"sql":SQL,"args":[],"named_args":[],"want_rows":true}},` +
		`{"stmt":{"sql":"SELECT 1"},"condition":{"type":"is_autocommit"}}]}}`},
}

var (
	jsonToken = regexp.MustCompile(`"[^"]*"|\w+|.`)
	batonIn   = regexp.MustCompile(`"baton":("[^"]*"|null)`)
	// These differ between two tenants. A baton's leading signs, which give its state, don't.
	tenantsOwn = regexp.MustCompile(`("baton":"\W*?)[\w-][^"]*|("(?:base_url|holders?)":")[^"]*`)
)

func TestSpacesInTheJSONChangeNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	s.decide(api.Allow, "libsql", "turso-sync") // so that their narrower refusals show
	tokens := [2]string{s.create("compact", ""), s.create("spaced", "")}
	for _, token := range tokens {
		s.sql(token, "CREATE TABLE t(n)").gives("")
	}
	fronts, runs := append(s.URLs(), s.startProxy().URL), 0
	rapid.Check(t, func(t *rapid.T) {
		runs++
		batons := [2]string{"null", "null"}
		defer func() {
			for i, baton := range batons {
				s.send(tokens[i], "POST /v2/pipeline", `{"baton":`+baton+`,"requests":[{"type":"close"}]}`)
			}
		}()
		for step := range rapid.IntRange(1, 4).Draw(t, "steps") {
			form, front := rapid.SampledFrom(bodyForms).Draw(t, "form"), rapid.SampledFrom(fronts).Draw(t, "front")
			sql := rapid.SampledFrom([]string{
				"BEGIN", "BEGIN;", "COMMIT", "ROLLBACK", "INSERT INTO t VALUES (1)", "SELECT count(*), 1 << 60 FROM t LIMIT 0, 1",
				"BEGIN; SELECT nonsense; COMMIT", "SELECT nonsense", "PRAGMA foreign_keys=OFF",
			}).Draw(t, "sql")
			headers := []string{api.HeaderKey, fmt.Sprint(runs, "/", step)}
			if strings.Contains(form[1], "keyed_transaction") {
				headers[1] = fmt.Sprint(runs)
			}
			if rapid.Bool().Draw(t, "behind a gateway") {
				headers = append(headers, "X-Real-Ip", "192.0.2.1")
			}
			var answers [2]string
			for i, token := range tokens {
				body := strings.NewReplacer("BATON", batons[i], "SQL", `"`+sql+`"`).Replace(form[1])
				if i == 1 {
					body = jsonToken.ReplaceAllStringFunc(body, func(token string) string {
						return rapid.SampledFrom([]string{" ", "", "\r\n\t"}).Draw(t, "space") + token
					})
				}
				reply := s.sendTo(front, token, "POST /"+form[0], body, headers...)
				if found := batonIn.FindSubmatch(reply.body); found != nil && strings.Contains(form[1], "BATON") {
					batons[i] = string(found[1])
				}
				answers[i] = fmt.Sprint(reply.status, tenantsOwn.ReplaceAllString(string(reply.body), "$1$2"))
			}
			if answers[0] != answers[1] {
				t.Fatalf("%s with %s:\ncompact: %s\nspaced:  %s", form[1], sql, answers[0], answers[1])
			}
			if strings.Contains(answers[0], `"baton":null`) && !strings.Contains(answers[0], "holders") {
				return // a stream that has closed may have left a transaction, behind which the next would wait
			}
		}
	})
}
