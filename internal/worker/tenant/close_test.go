package tenant

import (
	"bytes"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/pages"
)

// The data closes between a request's last statement and its record, as it did when a worker stopped.
func TestNoRecordIsAppendedOnceTheDataIsClosed(t *testing.T) {
	for name, closeData := range map[string]func(*Host, *data){
		"with its host": func(h *Host, _ *data) { h.Close() },
		"by itself":     func(_ *Host, d *data) { d.db.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, Config{})
			f.create("a")
			host := f.workers[0].Host
			a := host.lookup("a")
			d, last := a.data.Load(), a.tenure.Last()
			by := &attempt{Request: keyed(request("a", call.PipelineV2, ""), "k")}
			by.host, by.t, by.d, by.settings = host, a, d, a.settings.Load()
			err := d.sql.Exclusive(t.Context(), func(w *pages.Writer) error {
				if err := w.WriteAt(t.Context(), bytes.Repeat([]byte{1}, pages.PageSize), pages.PageSize); err != nil {
					t.Fatal(err)
				}
				w.Commit()
				closeData(host, d)
				f.eventually("the data is closed", func() bool { return d.db.Err() != nil })
				_, err := d.commit(t.Context(), w, by, []byte("done"), 0)
				return err
			})
			_, noted := d.note(t.Context(), receipt.Receipt{})
			if err == nil || noted == nil || a.tenure.Last() != last {
				t.Errorf("the commit gave %v and the note %v, and the log went from txid %d to %d", err, noted, last, a.tenure.Last())
			}
		})
	}
}

func TestATenureStopsBeforeItsDataCloses(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := f.workers[0].lookup("a")
	f.workers[0].Close()
	f.eventually("the data is closed", func() bool { return a.data.Load().db.Err() != nil })
	if !ended(a.tenure) {
		t.Error("the tenure outlives its data")
	}
}
