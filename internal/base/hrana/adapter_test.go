package hrana

import (
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// Whatever a call has, its pipeline is one request and a close, so it can't hold a stream or add to the pipeline's fields.
func FuzzAnAdapterMakesOneRequestAndAClose(f *testing.F) {
	f.Add(`{"stmt": {"sql": "SELECT 1"}, "client": "x"}`)
	f.Add(`{"batch": {"steps": []}}`)
	f.Add(`{"statements": ["SELECT 1", {"q": "SELECT ?", "params": [null, true, -1, 1e3, "\"", {"base64": "AA"}]}, {"q": "", "params": {"a": 1}}]}`)
	f.Add(`{"statements": [null, {"params": null}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		for _, adapter := range []*Adapter{ExecuteAdapter, BatchAdapter, StatementsAdapter} {
			_, _, _ = adapter.Answer([]byte(body))
			pipeline, err := adapter.Request([]byte(body))
			var got struct {
				Baton    any
				Requests []struct{ Type string }
			}
			if err == nil && (json.Unmarshal(pipeline, &got) != nil || got.Baton != nil || len(got.Requests) != 2 || got.Requests[1].Type != "close") {
				t.Errorf("%s became %s", body, pipeline)
			}
		}
	})
}

func TestAConversionTakesNoMoreMemoryThanItSays(t *testing.T) {
	many := func(item string) string { return strings.Repeat(item+",", 20_000) + item }
	var names []string
	for i := range 20_000 {
		names = append(names, fmt.Sprintf(`"%x":1`, i))
	}
	params := func(p string) string { return `{"statements":[{"q":"SELECT 1","params":` + p + `}]}` }
	for name, body := range map[string]string{
		"nothing":     `{"statements":[]}`,
		"numbers":     params("[" + many("1") + "]"),
		"texts":       params("[" + many(`""`) + "]"),
		"blobs":       params("[" + many(`{"base64":""}`) + "]"),
		"names":       params("{" + strings.Join(names, ",") + "}"),
		"a long text": params(`["` + strings.Repeat("x,", 1<<19) + `"]`),
		"a long name": params(`{"` + strings.Repeat(`\n`, 1<<19) + `":1}`),
		"a long blob": params(`[{"base64":"` + strings.Repeat("AAAA", 1<<18) + `"}]`),
		"long SQL":    `{"statements":[{"q":"` + strings.Repeat(`\n`, 1<<19) + `"}]}`,
		"statements":  `{"statements":[` + many(`""`) + `]}`,
		"objects":     `{"statements":[` + many(`{}`) + `]}`,
		"fields":      "{" + strings.Join(names, ",") + "}",
		"steps":       `{"batch":{"steps":[` + many(`{}`) + `]}}`,
	} {
		for _, adapter := range []*Adapter{ExecuteAdapter, BatchAdapter, StatementsAdapter} {
			var before, after runtime.MemStats
			text := []byte(body)
			runtime.ReadMemStats(&before)
			claimed := adapter.Memory(text)
			_, _ = adapter.Request(text)
			runtime.ReadMemStats(&after)
			if took := int64(after.TotalAlloc - before.TotalAlloc); took > claimed {
				t.Errorf("%s: %d bytes took %d, and claimed %d", name, len(body), took, claimed)
			}
		}
	}
}
