package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/audit"
	"paddock/internal/worker/tenant/migrate"
)

// fieldsOf has the fields that each call uses. A call that isn't here takes none.
var fieldsOf = map[string]string{
	"POST /v1/issuers":                    "url audience tenant_claim allow rights_claim schema scope_claim scopes",
	"POST /v1/nodes/{node}/remove":        "accept_loss",
	"POST /v1/accept-loss":                "tenants all stores",
	"POST /v1/store-groups":               "stores",
	"PUT /v1/store-groups/{node}/weight":  "weight",
	"PUT /v1/settings":                    "retention_s concurrent commit_disks",
	"PUT /v1/tenants/{name}":              "template group",
	"POST /v1/tenants/{name}/undelete":    "id as at_txid at_time at_tag",
	"POST /v1/tenants/{name}/tokens":      "read_only changes expires_in_s subject allow no_schema",
	"POST /v1/tenants/{name}/move":        "to",
	"POST /v1/tenants/{name}/fork":        "name at_txid at_time branch expires_in_s at_tag",
	"POST /v1/tenants/{name}/restore":     "at_txid at_time undoes at_tag",
	"POST /v1/tenants/{name}/purge":       "tags",
	"POST /v1/tenants/{name}/shred":       "tags left_behind",
	"PUT /v1/tenants/{name}/key":          "kms",
	"PUT /v1/groups/{name}/encryption":    "kms",
	"PUT /v1/backup/cursor":               "place snapshot cursor",
	"POST /v1/backup/heads":               "names",
	"POST /v1/backup/keys/forget":         "where changes current every_s",
	"PUT /v1/backup/keys":                 "where changes current every_s",
	"PUT /v1/tenants/{name}/tags/{tag}":   "at_txid at_time at_tag keep_s",
	"PUT /v1/groups/{name}/tags/{tag}":    "at_txid at_time at_tag keep_s",
	"PATCH /v1/tenants/{name}/tags/{tag}": "keep_s",
	"PATCH /v1/groups/{name}/tags/{tag}":  "keep_s",
	"PUT /v1/tenants/{name}/legal-hold":   "reason",
	"PUT /v1/groups/{name}/retention":     "retention_s inherited",
	"POST /v1/tenants/{name}/cancel":      "id all",
	"PUT /v1/tokens/named/{name}":         "name scopes",
	"PUT /v1/groups/{name}":               "unless_similar",
	"POST /v1/migrations":                 "name sql paused only then has hold",
	"POST /v1/migrations/dry-run":         "sql then tenants sample",
	"POST /v1/migrations/sweep":           "per_s",
	"POST /v1/migrations/release":         "tenant has stay",
	"PUT /v1/migrations/{id}":             "name sql keep",
	"PUT /v1/migrations/{id}/audience":    "tenants percent",
	"POST /v1/migrations/{id}/skip":       "tenant",
	"PUT /v1/backup/latest":               "due_s unfollowed place where",
	"PUT /v1/backup/follow/mark":          "place parts missed where",
	rebuildRoute:                          "place cut without dry_run",
	queryRoute:                            "sql all tenants group at_tag",
	fixRoute:                              "sql all tenants group at_tag key dry_run",
}

// administrativeRoutes finds them in the source, since a ServeMux doesn't list its patterns.
func administrativeRoutes(t *testing.T) (patterns []string) {
	files, _ := filepath.Glob("*.go")
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`"([A-Z]+ /v1/[^"*]*)"`).FindAllSubmatch(source, -1) {
			if pattern := string(match[1]); !strings.HasSuffix(file, "_test.go") && pattern != "GET /v1/time" { // which is public
				patterns = append(patterns, pattern)
			}
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// refuses checks that a call gets 400. The rig has no cluster, so one that was carried out would panic.
func (r rig) refuses(call, body, complaint string) {
	r.t.Helper()
	method, path, _ := strings.Cut(call, " ")
	req, err := http.NewRequestWithContext(r.t.Context(), method, "http://"+r.addr+path, strings.NewReader(body))
	if err != nil {
		r.t.Fatal(err)
	}
	req.Header.Set("Authorization", "Bearer "+token.Admin(secret))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		r.t.Fatal(call, body, err)
	}
	defer resp.Body.Close()
	if answer, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusBadRequest || !strings.Contains(string(answer), complaint) {
		r.t.Errorf("%s with %s: got %d %s", call, body, resp.StatusCode, answer)
	}
}

func TestEveryAdministrativeCallRefusesWhatItWouldIgnore(t *testing.T) {
	r := newRig(t, echoLength, func(c *Config) { c.Migrations = new(migrate.Fleet) })
	patterns, fields := administrativeRoutes(t), []string{"purge"}
	for pattern, own := range fieldsOf {
		if fields = append(fields, strings.Fields(own)...); !slices.Contains(patterns, pattern) {
			t.Errorf("%s wasn't found", pattern)
		}
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)
	for _, pattern := range patterns {
		call := regexp.MustCompile(`{\w+}`).ReplaceAllString(pattern, "acme")
		r.refuses(call+"?dry_run=true", "", "has no parameter")
		if pattern == "PUT /v1/templates/{name}" || strings.HasSuffix(pattern, "/tenants/{name}/limits") { // a file, and what the tenant's writer checks
			continue
		}
		for _, field := range fields {
			if !slices.Contains(strings.Fields(fieldsOf[pattern]), field) && (field != "concurrent" || !strings.HasSuffix(pattern, "/limits")) {
				r.refuses(call, fmt.Sprintf(`{%q: "1"}`, field), "unknown field")
			}
		}
	}
	for _, parameter := range []string{"has=cents", "hold=true", "limits={}", "max_bytes=1", "has=&has=cents"} {
		r.refuses("PUT /v1/templates/acme?"+parameter, "", "parameter")
	}
	r.refuses("PUT /v1/templates/acme?has=&float_digits=1", "", "float_digits must be")
	r.refuses("PUT /v1/migrations/cents", `{"name": ""}`, "needs")
	r.refuses("PUT /v1/migrations/cents", `{"name": "euros", "sql": ""}`, "rename")
	r.refuses("POST /v1/migrations", `{"name": "a", "sql": "SELECT 1", "added": "2027-01-05T09:30:00Z"}`, "added")
	r.refuses("PUT /v1/tokens/named/ci", `{"name": "other"}`, "the path names it")
}

func TestAnImportCanSwitchConcurrencyOff(t *testing.T) {
	if how, err := parseImport(url.Values{"limits": {`{"concurrent": false}`}}); err != nil || !how.Limits.NotConcurrent {
		t.Errorf("got %+v, %v", how.Limits, err)
	}
}

func TestACallIsRecordedWithoutValues(t *testing.T) {
	for body, want := range map[string]string{
		`{"to": "w1", "n": [1.50, true]}`:                     `{"to": "w1", "n": [1.50, true]}`,
		`{"SQL" : "SELECT 'key', 7", "name": "sql"}`:          `{"SQL" : "SELECT ?, ?", "name": "sql"}`,
		`{"then":["SELECT 1",{"name":"2","sql":"SELECT 2"}]}`: `{"then":["SELECT ?",{"name":"2","sql":"SELECT ?"}]}`,
		`{"name": "a", "sql": "SELECT 'cut sho`:               `{"name": "a", "sql"`,
		`INSERT INTO t VALUES ('a dump')`:                     ``,
	} {
		if got := detailOf([]byte(body)); got != want {
			t.Errorf("%s: got %s", body, got)
		}
	}
}

func FuzzDetailOf(f *testing.F) {
	f.Add([]byte(`{"sql": "SELECT 1", "then": ["a"]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if got := detailOf(body); len(got) > audit.MaxDetail {
			t.Errorf("got %d bytes", len(got))
		}
	})
}
