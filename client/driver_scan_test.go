//go:build go1.27

package client

import (
	"database/sql"
	"fmt"
	"testing"
	"time"
)

func TestATimeThatIsScannedAsTextIsTheStoredText(t *testing.T) {
	noon := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	written, _ := stored(noon)
	for _, column := range []struct{ declared, text string }{
		{"TEXT", written}, {"", written}, {"DATETIME", written}, {"TEXT", "2026-03-01T12:00:00Z"}, {"TIMESTAMP", "2026-03-01 12:00:00"},
	} {
		w := startWorker(t, answer(fmt.Sprintf(`{"results":[{"type":"ok","response":{"type":"execute","result":{"cols":[{"name":"at","decltype":%q}],`+
			`"rows":[[{"type":"text","value":%q}],[{"type":"null"}]]}}}]}`, column.declared, column.text)))
		db := sql.OpenDB(connect(t, time.Second, w.URL).Tenant("acme").Connector())
		defer db.Close()
		rows, err := db.Query("SELECT at FROM t")
		if err != nil || !rows.Next() {
			t.Fatal(err)
		}
		scan := func(dest ...any) {
			for _, d := range dest {
				if err := rows.Scan(d); err != nil {
					t.Fatal(err)
				}
			}
		}

		type key string
		var text struct {
			plain   string
			named   key
			pointer *string
			bytes   []byte
			null    sql.NullString
			generic sql.Null[string]
		}
		scan(&text.plain, &text.named, &text.pointer, &text.bytes, &text.null, &text.generic)
		for i, got := range []string{text.plain, string(text.named), *text.pointer, string(text.bytes), text.null.String, text.generic.V} {
			if got != column.text {
				t.Errorf("%v came as %s, in destination %d", column, got, i)
			}
		}

		var at time.Time
		var null sql.NullTime
		var value any
		if scan(&at, &null, &value); !at.Equal(noon) || !null.Time.Equal(noon) || !value.(time.Time).Equal(noon) {
			t.Errorf("%v came as %v, %v and %v", column, at, null, value)
		}

		rows.Next()
		if scan(&text.pointer); text.pointer != nil || rows.Next() || rows.Err() != nil {
			t.Errorf("the last row has %v: %v", text.pointer, rows.Err())
		}
	}
}
