package tenant

import (
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
)

func TestOnlyATransactionThatOthersWaitForGoesFirst(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	w := f.workers[0]
	next := func(begin string) *call.Request {
		begun := must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline("", false, begin, "SELECT * FROM t"))))
		return request("a", call.PipelineV2, pipeline(parse(begun).Baton, true, "COMMIT"))
	}
	reader, holder := next("BEGIN TRANSACTION READONLY"), next("BEGIN IMMEDIATE")
	if w.holdsOthersUp(holder) {
		t.Error("the holder goes first, though nobody waits")
	}
	waiter, answered := insert("a", "k"), make(chan struct{})
	w.Start(t.Context(), waiter, func(call.Answer, error) { close(answered) })
	f.eventually("the holder goes first", func() bool { return w.holdsOthersUp(holder) })
	for _, other := range []*call.Request{reader, insert("a", "l"), request("b", call.PipelineV2, string(holder.Body))} {
		if w.holdsOthersUp(other) {
			t.Errorf("%s goes first on the tenant %s", other.Body, other.Tenant)
		}
	}
	must(w.Serve(t.Context(), holder))
	<-answered
}

func TestOnAPressedWorkerAnyOpenTransactionGoesFirst(t *testing.T) {
	for _, pressed := range []bool{false, true} {
		h := &Host{cfg: Config{Pressed: func() bool { return pressed }}}
		inside := &call.Request{SQL: hrana.ReadHeader([]byte(`{"baton":"` + string(hrana.Open) + `tx","requests":[]}`))}
		if !inside.SQL.InTransaction() || h.holdsOthersUp(inside) != pressed || h.holdsOthersUp(new(call.Request)) {
			t.Errorf("when pressed is %v, the wrong requests go first", pressed)
		}
	}
}
