package hrana

import (
	"encoding/json"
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
