package tenant

import (
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
)

// A record can commit before its writer has applied it, if that goroutine is held up.
func TestNoAnswerNamesATXIDThatAReadCannotSeeYet(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	txidOf := func(sql string) lease.TXID {
		return must(f.send(request("a", call.PipelineV2, pipeline("", false, sql)))).TXID
	}
	a := f.workers[0].lookup("a")
	d := a.data.Load()
	must(a.append(d, receipt.Receipt{}.Append([]byte{recordFormat}), receipt.Receipt{}, nil, func(txid lease.TXID) {
		if first, second := txidOf("BEGIN CONCURRENT"), txidOf("SELECT * FROM t"); second < first {
			t.Errorf("txid %d came after %d", second, first)
		}
		d.db.Advance(txid)
	}))
}
