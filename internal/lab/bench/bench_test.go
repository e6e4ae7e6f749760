package bench

import (
	"os"
	"strings"
	"testing"

	"paddock/client"
	"paddock/internal/lab/ledger"
)

// The file was recorded from @libsql/client 0.18.
func TestBodiesAreThoseOfTheStockClient(t *testing.T) {
	recorded, err := os.ReadFile("testdata/libsql-client.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	ours := appendBatch(nil, ledger.Posting{Ref: "REF", Memo: "MEMO", PostedAt: 1800000000, Debit: 3, Credit: 7, Amount: 250}.Statements())
	ours = append(appendExecute(append(ours, '\n'), client.SQL(ledger.ReadBalance, int64(3))), '\n')
	if string(ours) != string(recorded) {
		t.Fatalf("ours:\n%s\nrecorded:\n%s", ours, recorded)
	}
}

func TestOnlyACommittedPostingPassesTheCheck(t *testing.T) {
	const one = `{"affected_row_count":1},`
	answer := func(results, errors string) []byte {
		return []byte(`{"results":[{},{},{},{"response":{"result":{"step_results":[` + results + `],"step_errors":[` + errors + `]}}},{}]}`)
	}
	none := strings.Repeat("null,", 7) + "null"
	if err := checkPosting(answer(`{},`+strings.Repeat(one, 5)+`{},null`, none)); err != nil {
		t.Error(err)
	}
	for name, body := range map[string][]byte{
		"no commit":      answer(`{},`+strings.Repeat(one, 5)+`null,{}`, none),
		"no row changed": answer(`{},{},`+strings.Repeat(one, 4)+`{},null`, none),
		"too few steps":  answer(`{}`, "null"),
		"not JSON":       []byte("<html>"),
	} {
		if err := checkPosting(body); client.Code(err) != WrongAnswer {
			t.Errorf("%s: %v", name, err)
		}
	}
	failed := checkPosting(answer(`{},`+strings.Repeat("null,", 6)+`{}`, `null,{"code":"SQLITE_FULL"},`+none[10:]))
	if client.Code(failed) != "SQLITE_FULL" || Fate(failed) != ledger.Refused {
		t.Errorf("a statement that failed: %v", failed)
	}
}

func TestTheLastLineNeverChanges(t *testing.T) {
	f := Figures{CommitsPerS: 18276.4, CPUMicroseconds: 379, Waits: Waits{P50: 1.19, P99: 2.333, Max: 10, Failed: 2}}
	if got := f.String(); got != "commits/s=18276 p50_ms=1.19 p99_ms=2.33 max_ms=10.00 cpu_us_per_commit=379.0 errors=2" {
		t.Fatal(got)
	}
}
