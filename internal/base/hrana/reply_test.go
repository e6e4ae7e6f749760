package hrana

import (
	"encoding/json"
	"testing"
)

func FuzzDecodeReply(f *testing.F) {
	f.Add([]byte(`{"baton":"b","results":[{"type":"error","error":{"code":"X","message":"y"}},{"response":{"result":{"step_errors":[null],
		"step_results":[{"cols":[{"name":"a"}],"rows":[[{"type":"blob","base64":"AQ"},{"type":"float","value":1e999}]],"last_insert_rowid":"1"}]}}}]}`))
	f.Add([]byte(`{"type":"row","row":[{"type":"text","value":"\u00e9"},{"type":"integer","value":"-1"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeReply(data); err == nil && !json.Valid(data) {
			t.Fatal("accepted what is not JSON")
		}
	})
}
