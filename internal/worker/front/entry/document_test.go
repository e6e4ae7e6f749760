package entry

import (
	"bytes"
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/admit"
)

// It measures the process's allocations, and so runs alone.
func TestDecodingTakesNoMoreThanItsClaim(t *testing.T) {
	e := &Entry{Config: Config{Spool: admit.NewPool("disk", 1<<30), SpoolDir: t.TempDir()}, documents: admit.NewPool("memory", documentMemory)}
	list := func(field, item string) string {
		return `{"` + field + `":[` + strings.Repeat(item+",", 50_000) + item + "]}"
	}
	for _, body := range []string{
		list("args", "1"), list("args", "{}"), list("args", `{"base64":""}`), list("tenants", `"a"`), list("then", "{}"),
		`{"args":["` + strings.Repeat("x", 1<<20) + `"]}`, `{"sql":"` + strings.Repeat(`\\\",`, 1<<18) + `"}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		document, err := e.ReadDocument(t.Context(), strings.NewReader(body), 16<<20)
		if err != nil || string(document.Text[len(body)-9:]) != body[len(body)-9:] {
			t.Fatal(err)
		}
		var into any = new(api.Fix)
		if strings.HasPrefix(body, `{"then"`) {
			into = new(api.AddMigrations)
		}
		_ = json.NewDecoder(bytes.NewReader(document.Text)).Decode(into) // a refusal takes memory too
		runtime.ReadMemStats(&after)
		if took := int64(after.TotalAlloc - before.TotalAlloc); took > document.Memory.Bytes() {
			t.Errorf("%.30s took %d bytes, and claimed %d", body, took, document.Memory.Bytes())
		}
		document.Memory.Release()
	}
	for body, want := range map[string]api.Code{
		"[" + strings.Repeat("1,", MaxValues) + "1]":   api.TooLarge,
		`["\"` + strings.Repeat(",", MaxValues) + `"]`: "",
		strings.Repeat(" ", 2<<20+1):                   api.TooLarge,
	} {
		document, err := e.ReadDocument(t.Context(), strings.NewReader(body), 2<<20)
		if document.Memory.Release(); api.CodeOf(err) != want || e.Spool.Used()+e.documents.Used() != 0 {
			t.Errorf("%.10q gave %v, and left %d bytes claimed", body, err, e.Spool.Used()+e.documents.Used())
		}
	}
}
