package tenant

import (
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/notices"
)

func TestANoticeNamesNoRecordThatMayYetBeUndone(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	writer := f.workers[0]
	committed := writer.lookup("a").tenure.Last()
	var told lease.TXID
	survey := func() { writer.Changed(func(s notices.State) { told = s.TXID }) }
	f.eventually("a notice of the commit", func() bool { survey(); return told == committed })

	f.storage.heads.Lock() // so that the writer can't go on alone
	defer f.storage.heads.Unlock()
	f.workers[1].kill()
	f.workers[2].kill()
	req := insert("a", "1")
	req.Patience = 500 * time.Millisecond
	f.eventually("a write in doubt", func() bool {
		_, err := writer.Serve(t.Context(), req)
		return api.CodeOf(err) == api.OutcomeUnknown
	})
	if survey(); told != committed {
		t.Errorf("a notice names txid %d, and only %d is committed", told, committed)
	}
}
