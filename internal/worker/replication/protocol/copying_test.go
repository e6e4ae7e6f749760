package protocol

import (
	"strings"
	"testing"
	"time"
)

// lagging returns an overloaded writer with no credit, whose second standby has missed a record.
func lagging(t *testing.T) (s *script, writer, first *scripted, second *stream) {
	s, writer, first, spare := withSpare(t)
	writer.env.Health.CommitsQueue(time.Millisecond)
	writer.append("missed")
	s.lose(spare.name)
	writer.copying.credit = -1000
	committed := writer.append("next")
	s.run()
	expect(t, "a commit beside a lagging standby", committed, nil)
	second = writer.tenure.standby(spare.name)
	if !second.held || writer.Status().Repairing != 1 {
		t.Fatalf("the standby is %+v, and the status %+v", second, writer.Status())
	}
	return s, writer, first, second
}

func TestAHeldCopyGoesOn(t *testing.T) {
	const review = int(2 * reviewInterval / TickInterval)
	for name, then := range map[string]func(s *script, writer, first *scripted){
		"once commits have earned it": func(s *script, writer, _ *scripted) {
			writer.append(strings.Repeat("x", 1000))
			s.tick(review)
		},
		"once the overload is over": func(s *script, _, _ *scripted) { s.tick(6 * review) },
		"once a commit needs it": func(s *script, writer, first *scripted) {
			first.held = true
			committed := writer.append("x")
			s.tick(3 * review)
			expect(t, "a commit without the first standby", committed, nil)
		},
	} {
		s, writer, first, second := lagging(t)
		s.beats = true
		s.tick(review)
		if !second.held {
			t.Errorf("%s: it went on before", name)
		}
		then(s, writer, first)
		if now := writer.tenure.standby(second.node); now == nil || now.acked != writer.tenure.Last() {
			t.Errorf("%s: the standby is %+v", name, now)
		}
	}
}

func TestACopyWaitsForRoomInTheWindow(t *testing.T) {
	s, writer, _, spare := withSpare(t)
	c, second := &writer.copying, writer.tenure.standby(spare.name)
	unanswered := copyBatch{tenure: writer.tenure, to: second, upTo: 1000, bytes: c.window, sentAt: writer.now}
	c.inUse, c.flying = unanswered.bytes, []copyBatch{unanswered}
	writer.append("missed")
	s.lose(spare.name)
	committed := writer.append("next")
	s.beats = true
	s.tick(int(lostCopy / TickInterval))
	expect(t, "a commit beside a lagging standby", committed, nil)
	if !second.held || len(c.queued) != 1 {
		t.Fatalf("with a full window: %+v", second)
	}
	s.tick(1)
	if second.acked != writer.tenure.Last() || c.inUse != 0 || c.window >= usualCopyWindow {
		t.Errorf("after a batch was lost: %+v, %+v", second, c)
	}
}

func TestACopyThatWaitsItsTurnAfterASwapIsNoRepair(t *testing.T) {
	s, writer, _, spare := withSpare(t)
	opened := writer.tenure.Head().Lease
	writer.tenure.regrouping = true
	writer.consider(writer.tenure.tenant)
	s.beats = true
	s.tick(2)
	writer.copying.inUse = writer.copying.window
	writer.append("missed")
	s.lose(spare.name)
	writer.append("next")
	s.run()
	if writer.tenure.Head().Lease == opened || !writer.tenure.standby(spare.name).queued || writer.Status().Repairing != 0 {
		t.Errorf("lease %d has the standby %+v, and the status is %+v", writer.tenure.Head().Lease, writer.tenure.standby(spare.name), writer.Status())
	}
}
