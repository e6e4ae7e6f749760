package shell

import (
	"strings"
	"testing"

	"paddock/client"
)

func TestCSVTellsNullFromEmptyText(t *testing.T) {
	var out strings.Builder
	err := formats["csv"](&out, client.Result{Columns: []string{"a,b"}, Rows: []client.Row{{Values: []any{nil, "", `"`, []byte{1}, int64(2)}}}})
	if want := `"a,b"` + "\n" + `,"","""",x'01',2` + "\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", &out, err)
	}
}
