package check

import (
	"testing"
	"time"

	"paddock/internal/lab/verify/history"
)

// frozenTransaction has a transaction that is answered by lease 1 at second 11, after lease 2 has revoked its token and answered a read.
func frozenTransaction() (h *history.History, op *history.Op, f *history.Fault) {
	h = sound()
	seen := sight(4, 12, 13)
	successor := add(h, ok(history.Read, 10, seen))
	successor.Lease, successor.Writer, h.Ops[last].Sends[0].Lease, h.Ops[last].Sends[0].Writer = 2, "x", 2, "x"
	sends := []history.Send{ok(history.Begin, 8, seen), ok(history.Linger, 11, seen), ok(history.Commit, 12), ok(history.Revoke, 10)}
	for i := range sends[:3] {
		sends[i].Worker, sends[i].TXID, sends[i].Timed = history.Proxy, 8, true
	}
	refuse(&sends[2], 200, streamExpired)
	sends[3].Writer = ""
	h.Ops = append(h.Ops, history.Op{ID: 9, Tenant: tenant, Sends: sends})
	h.Faults = []history.Fault{{Compound: true, Freezes: []history.Freeze{
		{Node: "w", Start: 9 * time.Second, End: 11 * time.Second}, {Node: history.Proxy, Start: 9 * time.Second, End: 11 * time.Second},
	}}}
	return h, &h.Ops[len(h.Ops)-1], &h.Faults[0]
}

func TestALateAnswerIsExcusedOnlyWithBothClocksFrozen(t *testing.T) {
	for name, doctor := range map[string]func(*history.Op, *history.Fault){
		"both were frozen": func(*history.Op, *history.Fault) {},
		"they ran on for 0.2 s": func(_ *history.Op, f *history.Fault) {
			f.Freezes[0].End, f.Freezes[1].End = 10800*time.Millisecond, 10800*time.Millisecond
		},
		"its borrower was frozen": func(op *history.Op, f *history.Fault) { op.Sends[1].Lent, f.Freezes[0].Node = true, "y" },
	} {
		h, op, f := frozenTransaction()
		doctor(op, f)
		if report := History(h); !report.OK() {
			t.Errorf("%s, and yet:\n%s", name, report)
		}
	}
	for name, doctor := range map[string]func(*history.Op, *history.Fault){
		"only the writer was frozen": func(_ *history.Op, f *history.Fault) { f.Freezes = f.Freezes[:1] },
		"only the proxy was":         func(_ *history.Op, f *history.Fault) { f.Freezes = f.Freezes[1:] },
		"that was before it began":   func(_ *history.Op, f *history.Fault) { f.Freezes[0].Start, f.Freezes[0].End = 0, 7*time.Second },
		"or after the answer": func(_ *history.Op, f *history.Fault) {
			f.Freezes[1].Start, f.Freezes[1].End = 12*time.Second, time.Minute
		},
		"another worker was frozen":   func(_ *history.Op, f *history.Fault) { f.Freezes[0].Node = "y" },
		"the writer ran on for 0.4 s": func(_ *history.Op, f *history.Fault) { f.Freezes[0].End -= 400 * time.Millisecond },
		"the proxy did":               func(_ *history.Op, f *history.Fault) { f.Freezes[1].End -= 400 * time.Millisecond },
		"they froze too late": func(_ *history.Op, f *history.Fault) {
			f.Freezes[0].Start, f.Freezes[1].Start = 10900*time.Millisecond, 10900*time.Millisecond
		},
		"its proxy has no clock":     func(op *history.Op, _ *history.Fault) { op.Sends[1].Timed = false },
		"it came by another clock":   func(op *history.Op, _ *history.Fault) { op.Sends[1].Worker = "w" },
		"it has no write turn":       func(op *history.Op, _ *history.Fault) { op.Sends[1].Step = history.Reread },
		"it is the first answer":     func(op *history.Op, _ *history.Fault) { op.Sends = op.Sends[1:]; op.Sends[0].Step = history.Begin },
		"its empty COMMIT succeeded": func(op *history.Op, _ *history.Fault) { op.Sends[2].Code = "" },
	} {
		h, op, f := frozenTransaction()
		doctor(op, f)
		if report := History(h); report.Broken[Fenced].Count == 0 || report.Broken[Revokes].Count == 0 {
			t.Errorf("%s, and yet:\n%s", name, report)
		}
	}
}
