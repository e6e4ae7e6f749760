package stock

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

const (
	turso = `{"stmt":{"sql":"SELECT 1","args":[],"named_args":[],"want_rows":true}}`
	probe = `{"stmt":{"sql":"SELECT 1","args":[],"named_args":[],"want_rows":false},"condition":{"type":"is_autocommit"}}`
	asks  = `,{"type":"get_autocommit"}]}`
	rust  = `{"condition":null,"stmt":{"sql":"SELECT 1;","sql_id":null,"args":[],"named_args":[],"want_rows":true,"replication_index":null}}`
)

func decoded(t *testing.T, text string) *sqlcall.Call {
	t.Helper()
	body := new(hrana.Body)
	if err := body.Decode([]byte(text), !strings.Contains(text, "requests"), nil); err != nil {
		t.Fatal(text, err)
	}
	return &body.Call
}

func TestAClientIsKnownHoweverItsJSONIsSpacedOrOrdered(t *testing.T) {
	for text, want := range map[string]string{
		`{"baton":null,"batch":{"steps":[` + rust + `],"replication_index":null}}`:                                            "libsql",
		`{"baton":"b","requests":[{"type":"describe","sql":"SELECT 1","sql_id":null,"replication_index":null}]}`:              "libsql",
		`{"baton":null,"requests":[{"type":"sequence","sql":"BEGIN"}]}`:                                                       "@tursodatabase/sync",
		`{"baton":null,"batch":{"steps":[` + turso + `]}}`:                                                                    "@tursodatabase/sync",
		`{"baton":null,"batch":{"steps":[` + turso + `,` + probe + `]}}`:                                                      "@tursodatabase/serverless",
		`{"baton":"b","requests":[{"type":"batch","batch":{"steps":[` + turso + `]}}` + asks:                                  "@tursodatabase/serverless",
		`{"baton":null,"requests":[{"type":"sequence","sql":"BEGIN"}` + asks:                                                  "@tursodatabase/serverless",
		`{"baton":"b","requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"SELECT 1","want_rows":false}}]}}]}`:       "libsql-client-go",
		`{"baton":"b","requests":[{"type":"execute","stmt":{"sql":"BEGIN;"}}]}`:                                               "knex",
		`{"requests":[{"type":"sequence","sql":"BEGIN"}]}`:                                                                    "",
		`{"requests":[{"type":"sequence","sql":"BEGIN"}` + asks:                                                               "",
		`{"batch":{"steps":[` + turso + `,` + probe + `]}}`:                                                                   "@tursodatabase/serverless",
		`{"requests":[{"type":"batch","batch":{"steps":[` + turso + `]}}` + asks:                                              "@tursodatabase/serverless",
		`{"baton":null,"requests":[]}`:                                                                                        "",
		`{"baton":null,"requests":[{"type":"sequence","sql":"SELECT 1"},{"type":"close"}]}`:                                   "",
		`{"baton":null,"batch":{"steps":[{"stmt":{"sql":"SELECT '\"replication_index\":null'"}}]}}`:                           "",
		`{"baton":"b","batch":{"steps":[` + turso + `]}}`:                                                                     "@tursodatabase/sync",
		`{"baton":"b","client":"websocket","batch":{"steps":[` + turso + `]}}`:                                                "",
		`{"baton":null,"client":"mine","requests":[{"type":"sequence","sql":"BEGIN"}]}`:                                       "",
		`{"baton":"b","requests":[{"type":"sequence","sql":"BEGIN"}]}`:                                                        "",
		`{"pinned":true,"baton":"b","requests":[{"type":"sequence","sql":"BEGIN"}` + asks:                                     "",
		`{"baton":"b","requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"SELECT 1","args":[]}}]}}` + asks:          "",
		`{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1","want_rows":true,"replication_index":2}},{"type":"close"}]}`: "",
	} {
		var spaced bytes.Buffer
		if err := json.Indent(&spaced, []byte(text), " ", "\t"); err != nil {
			t.Fatal(text, err)
		}
		var value any
		_ = json.Unmarshal([]byte(text), &value) // Indent has checked it
		sorted, _ := json.Marshal(value)
		for _, text := range []string{text, spaced.String(), string(sorted)} {
			if got := Recognise(decoded(t, text)).Package; got != want {
				t.Errorf("%s is taken for %q, want %q", text, got, want)
			}
		}
	}
}

func TestAClientIsStillKnownOnceItsShapeIsLearnt(t *testing.T) {
	text := []byte(`{"baton":null,"requests":[{"type":"batch","batch":{"steps":[` + strings.Replace(rust, `"args":[]`, `"args":[{"type":"null"}]`, 1) + `]}}]}`)
	var body hrana.Body
	var known hrana.Shapes
	for i := range 2000 {
		if err := body.Decode(text, false, &known); err != nil || Recognise(&body.Call).Package != "libsql" {
			t.Fatalf("request %d: %+v, %v", i, Recognise(&body.Call), err)
		}
	}
}

// A strict policy enforces every rule, and lists those that it was asked about.
type strict []string

func (s *strict) Refuses(r *Rule, _ string) bool {
	*s = append(*s, r.Name)
	return true
}

// `paddock clients list` shows each use, so a call that no rule covers must not count as one.
func TestThePolicyHearsOnlyOfCallsThatARuleCovers(t *testing.T) {
	var asked strict
	g := NewGuard(decoded(t, `{"baton":null,"batch":{"steps":[`+turso+`,`+probe+`]}}`), &asked, "acme")
	for _, err := range []error{
		g.Check(Statement{SQL: []byte("SELECT ?, ?, ':a' -- :b"), Positional: 2}),
		g.Check(Statement{SQL: []byte("SELECT :a, :a"), Positional: 1}),
		g.CascadeError(sqltext.Modify),
		g.CheckRow([]sqlcall.Value{{Type: sqlcall.Integer, Int: -1 << 53}, {Type: sqlcall.Float, Float: 1e300}}),
		new(NewGuard(decoded(t, `{"batch":{"steps":[`+rust+`]}}`), &asked, "acme")).Check(Statement{SQL: []byte("ROLLBACK;")}),
	} {
		if err != nil || len(asked) > 0 {
			t.Fatal(err, asked)
		}
	}
	if g.CheckRow([]sqlcall.Value{{Type: sqlcall.Integer, Int: -1<<53 - 1}}) == nil || g.Check(Statement{SQL: []byte("SELECT ?, @b"), Positional: 2}) == nil {
		t.Errorf("only %v refused", asked)
	}
}
