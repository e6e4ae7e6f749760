package protocol

import (
	"errors"
	"testing"

	"paddock/internal/base/lease"
)

// lateHeads takes each head, and never says so.
type lateHeads struct{ scriptedHeads }

func (h lateHeads) Publish(tenant string, head lease.Head, _ func(error)) {
	h.scriptedHeads.Publish(tenant, head, func(error) {})
}

func (w *scripted) hearOfNoHead() { w.env.Heads = lateHeads{scriptedHeads{w}} }

// What becomes of a read at its writer.
const (
	waits   = "waits"
	refused = "is refused"
	proved  = "is proved by the writer"
	left    = "is left to its finisher"
)

// fateOfRead runs one read, whose finisher knows that standby.
func fateOfRead(writer *scripted, standby lease.Member, finisher string) string {
	var condition lease.Condition
	t, outcome := writer.tenure, errPending
	done := func(err error) { outcome = err }
	switch finisher {
	case "the writer":
		t.Await(t.Last(), true, done)
	case "a standby":
		t.Hold(Recipient{Worker: standby.Node}, t.Last(), true, &condition, done)
	default:
		t.Hold(Recipient{Offer: lease.Offer{Replica: standby.Replica, Near: finisher == "a near proxy"}}, t.Last(), true, &condition, done)
	}
	switch writer.script.run(); {
	case errors.Is(outcome, errPending):
		return waits
	case outcome != nil:
		return refused
	case condition.Open:
		return left
	default:
		return proved
	}
}

func TestTheStateOfATenureDecidesAReadWhoeverFinishesIt(t *testing.T) {
	t.Parallel()
	for state, c := range map[string]struct {
		enter         func(s *script, writer *scripted)
		alone, shared string
	}{
		"settled": {func(*script, *scripted) {}, proved, left},
		"doubted": {func(_ *script, w *scripted) { w.tenure.doubted = true }, proved, left},
		"checkpointing": {func(_ *script, w *scripted) {
			w.hearOfNoHead()
			w.tenure.Publish(lease.Content{TXID: 1}, func(error) {})
		}, proved, left},
		"bound by a full head": {func(s *script, w *scripted) {
			w.SetFullHeads(true)
			s.beats = true
			s.tick(int(4 * reviewInterval / TickInterval))
		}, proved, proved},
		"attaching": {func(s *script, w *scripted) {
			s.workers["b"].held, s.workers["c"].held = true, true
			w.tenure.regrouping = true
			w.consider(w.tenure.tenant)
		}, waits, waits},
		"proposed": {func(_ *script, w *scripted) {
			w.hearOfNoHead()
			w.tenure.regrouping = true
			w.consider(w.tenure.tenant)
		}, waits, waits},
		"with no standby": {func(s *script, w *scripted) {
			w.tenure.Publish(lease.Content{TXID: 1}, func(error) {})
			w.SetFleet(nil, []string{"b", "c"})
			s.tick(int(reviewInterval / TickInterval))
		}, proved, proved},
		"going to sleep": {func(_ *script, w *scripted) {
			w.hearOfNoHead()
			w.tenure.Sleep(lease.Content{TXID: 1}, func(error) {})
		}, refused, refused},
		"being deleted": {func(_ *script, w *scripted) {
			w.hearOfNoHead()
			w.tenure.Delete(lease.Content{}, func(error) {})
		}, refused, refused},
		"moved away": {func(s *script, _ *scripted) {
			s.workers["b"].hearOfNoHead()
			s.take("b")
		}, refused, refused},
	} {
		for finisher, want := range map[string]string{"the writer": c.alone, "a standby": c.shared, "a near proxy": c.shared, "a far proxy": c.shared} {
			s, writer, _, _ := withSpare(t)
			s.commit(writer, "1")
			standby := writer.tenure.Head().Members[1]
			c.enter(s, writer)
			if s.run(); len(writer.tenure.Head().Members) > 1 {
				standby = writer.tenure.Head().Members[1]
			}
			if got := fateOfRead(writer, standby, finisher); got != want {
				t.Errorf("%s: a read that %s would finish %s; want: it %s", state, finisher, got, want)
			}
		}
	}
}
