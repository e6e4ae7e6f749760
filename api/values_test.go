package api

import (
	"encoding/json"
	"reflect"
	"testing"
)

func FuzzValuesKeepTheirTypesInJSON(f *testing.F) {
	f.Add(`[null, 9223372036854775807, -0.0, 2.0, 1e21, 1e-7, -1e999, "a\u0000", {"base64": ""}, {"base64": "/w=="}]`)
	f.Fuzz(func(t *testing.T, text string) {
		var values, again Values
		if json.Unmarshal([]byte(text), &values) != nil || values == nil {
			return
		}
		encoded, err := json.Marshal(values)
		if err != nil || json.Unmarshal(encoded, &again) != nil || !reflect.DeepEqual(again, values) {
			t.Fatalf("%#v comes back through %s as %#v: %v", values, encoded, again, err)
		}
	})
}

func TestWhatIsNoValueIsRefused(t *testing.T) {
	t.Parallel()
	for _, text := range []string{`[true]`, `[[1]]`, `[{}]`, `[{"base64": "?"}]`, `[{"type": "blob", "base64": ""}]`, `[9223372036854775808]`, `{}`} {
		var values Values
		if json.Unmarshal([]byte(text), &values) == nil {
			t.Errorf("%s was taken for %#v", text, values)
		}
	}
}
