package tenant

import (
	"context"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
)

func TestAnAnswerThatCouldNotBeRepeatedIsNotDelegated(t *testing.T) {
	for _, c := range []struct {
		bytes             int
		moving, delegated bool
	}{{100, false, true}, {receipt.MaxAnswer, false, false}, {100, true, false}} {
		a := new(attempt)
		a.Request, a.t = &call.Request{Sender: "w1"}, new(tenant)
		a.held.answer.Body = make([]byte, c.bytes)
		if c.moving {
			a.t.life.Begin(lifecycle.Move, nil).Next(0, nil)
		}
		if got := a.recipient(); (got != replication.Recipient{}) != c.delegated {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestATenantThatHasOnlyReadCommitsAKeyedWriteWithoutStorage(t *testing.T) {
	f := newFleet(t, 2, Config{})
	f.create("acme")
	must(f.send(insert("acme", "earliest")))
	f.admin("acme", call.Sleep, "") // so that this key's file has no page that is still in use
	must(f.send(insert("acme", "earlier")))
	other := f.workers[0]
	if other.lookup("acme") != nil {
		other = f.workers[1]
	}
	f.admin("acme", call.Sleep, "")
	f.eventually("the other worker opens it", func() bool {
		_, err := other.Serve(f.Context(), request("acme", call.PipelineV2, pipeline("", true, "PRAGMA integrity_check")))
		return err == nil
	})
	f.eventually("it has read ahead", func() bool {
		d := other.lookup("acme").data.Load()
		if d.keysDue.get() != 0 {
			return false
		}
		time.Sleep(50 * time.Millisecond) // so that the outage below seldom makes it try again
		f.storage.unreadable.Store(true)
		defer f.storage.unreadable.Store(false)
		ctx, cancel := context.WithTimeout(f.Context(), 50*time.Millisecond)
		defer cancel()
		_, _, err := d.book.Find(ctx, insert("acme", "later").Key, d.state.Now())
		return err == nil
	})
	f.storage.unreadable.Store(true)
	must(other.Serve(f.Context(), insert("acme", "later")))
}
