package feed_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/feed/rows"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
)

// diff runs statements as one commit, and returns the changes of rows that a differ finds in it.
func (r *rig) diff(describer *rows.Describer, statements ...string) (found string) {
	ctx := r.t.Context()
	before := content(must(pagestest.Bytes(ctx, r.tenant.DB)))
	r.exec(statements...)
	after := content(must(pagestest.Bytes(ctx, r.tenant.DB)))
	var changed []uint32
	for at := 0; at < min(len(before), len(after)); at += 4096 {
		if !bytes.Equal(before[at:][:4096], after[at:][:4096]) {
			changed = append(changed, uint32(at/4096))
		}
	}
	must(0, rows.NewDiffer(describer).Diff(ctx, before, after, changed, unmetered{}, func(e *rows.Event) error {
		if e.Before != nil || e.After != nil {
			found += fmt.Sprint(e.Type, e.Before, e.After, "; ")
		}
		return nil
	}))
	return found
}

func TestAnOldFileLendsNobodyTheOrderOfItsKeys(t *testing.T) {
	t.Parallel()
	const create = "CREATE TABLE rates(day, PRIMARY KEY (day DESC)) WITHOUT ROWID"
	for _, formats := range [][]byte{{1, 4}, {4, 1}} {
		describer := rows.NewDescriber(newRig(t, nil).feeds.Engine)
		for _, format := range formats {
			file := newFile(t, create)
			file[47] = format
			r := newRig(t, file)
			r.exec("INSERT INTO rates VALUES (1), (2), (3)")
			if got := r.diff(describer, "DELETE FROM rates WHERE day = 2"); got != "delete[2] []; " {
				t.Errorf("format %d of %v: %s", format, formats, got)
			}
		}
	}
}

func TestADefaultHasItsTenantsDigits(t *testing.T) {
	t.Parallel()
	describer := rows.NewDescriber(newRig(t, nil).feeds.Engine)
	for digits, third := range map[int]string{api.ShortFloats: "0.333333333333333", api.LongFloats: "0.33333333333333332"} {
		r := newRig(t, sqlitefile.EmptyIn(sqlitefile.Dialect{FloatDigits: digits}))
		r.exec("CREATE TABLE t AS SELECT 1", "ALTER TABLE t ADD share TEXT DEFAULT (CAST(0.3333333333333333 AS REAL))")
		if got := r.diff(describer, "DELETE FROM t"); got != "delete[1 "+third+"] []; " {
			t.Errorf("with %d digits: %s", digits, got)
		}
	}
}

func TestAVeryWideTableHasAFeed(t *testing.T) {
	t.Parallel()
	r, columns := newRig(t, nil), make([]string, 1900)
	for i := range columns {
		columns[i] = fmt.Sprint("c", i)
	}
	r.exec("CREATE TABLE t(" + strings.Join(columns, ",") + ")")
	if got := r.diff(rows.NewDescriber(r.feeds.Engine), "INSERT INTO t(c0) VALUES (7)"); !strings.HasPrefix(got, "insert[] [7 ") {
		t.Errorf("got %.50s", got)
	}
}

func TestANewDefaultIsSpelledWhereTheOldOnesArePrinted(t *testing.T) {
	t.Parallel()
	file := newFile(t, "CREATE TABLE t AS SELECT 1; ALTER TABLE t ADD old TEXT DEFAULT 1.10")
	(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.LongFloats, Habits: sqlitefile.PrintsDefaults}, core.CheckedStamp)
	r := newRig(t, file)
	r.exec("ALTER TABLE t ADD [New] TEXT DEFAULT 2.50")
	if got := r.diff(rows.NewDescriber(r.feeds.Engine), "DELETE FROM t"); got != "delete[1 1.1 2.50] []; " {
		t.Error(got)
	}
}
