package migrate

import (
	"encoding/json"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// afterSteps returns the progress of a tenant that took each step i at txid 100+i.
func afterSteps(steps int) (at Progress) {
	for i := range steps {
		at = at.Took(lease.TXID(100 + i))
	}
	return at
}

func firstBytes(level int) []byte { return wire.Uint(wire.Bytes(wire.Len(nil, level), ""), uint64(0)) }

// firstProgress and secondProgress read what releases 0.1.0 and 0.2.0 would have written.
func firstProgress(level int) Progress { return ReadFirstProgress(wire.NewReader(firstBytes(level))) }

func secondProgress(level int, hold api.Hold, until int, commits ...uint64) Progress {
	b := wire.Bool(wire.Len(wire.Bytes(firstBytes(level), hold), until), false)
	for _, txid := range append(commits, 0) {
		b = wire.Uint(b, txid)
	}
	return ReadSecondProgress(wire.NewReader(b))
}

func TestProgressKnowsTheTxidsOfItsLastSteps(t *testing.T) {
	const steps = maxEntries + 3
	at := afterSteps(steps)
	for step := range steps {
		want := lease.TXID(100 + step)
		if step < steps-maxEntries {
			want = 0
		}
		if got := abc.TookAt(at, step); got != want {
			t.Errorf("step %d was taken at txid %d, want %d", step, got, want)
		}
	}
}

// A rollback restores to before the txid, so one that belongs to another step or tenant would lose the wrong data.
func TestProgressNeverNamesAWrongTxid(t *testing.T) {
	at, plan := afterSteps(3), planOf("a", "", "b", "", "c", "", "d", "", "e", "")
	restored := func(at Progress, source, txid lease.TXID) Progress {
		return plan.Rewound(at, source, api.HeldRestore).Restore(source, txid)
	}
	again := restored(at, 100, 110).Took(111)
	vouched, _ := plan.Release(at, "d")
	for name, c := range map[string]struct {
		at   Progress
		want [5]lease.TXID
	}{
		"a copy":                         {at: at.OfCopy()},
		"a failure":                      {at.Fail(plan.Steps[3], "no").Since(105), [5]lease.TXID{100, 101, 102}},
		"a step that was vouched for":    {vouched.Since(105).Took(106), [5]lease.TXID{100, 101, 102, 0, 106}},
		"restored":                       {restored(at, 101, 110), [5]lease.TXID{100, 101}},
		"taken again":                    {again, [5]lease.TXID{100, 111}},
		"restored to the first taking":   {restored(again, 102, 120), [5]lease.TXID{100, 101, 102}},
		"what 0.2.0 knew":                {secondProgress(3, "", 0, 9, 7), [5]lease.TXID{0, 7, 9}},
		"restored to what nobody counts": {at: plan.Rewound(secondProgress(3, "", 0, 9, 7), 2, api.HeldRestore).Restore(2, 10).reach(3).Since(11)},
	} {
		for step, want := range c.want {
			if txid := abc.TookAt(c.at, step); txid != want {
				t.Errorf("%s: step %d is said to be at txid %d, want %d", name, step, txid, want)
			}
		}
	}
}

func TestAReleaseNeedsToKnowWhatTheTenantHas(t *testing.T) {
	imported, _ := abc.Imported("")
	byHand, _ := abc.Release(afterSteps(1), "b")
	for name, c := range map[string]struct {
		at    Progress
		plain api.Code
	}{
		"restored":                            {abc.Rewound(afterSteps(2), 100, api.HeldRestore), ""},
		"restored to before its first":        {abc.Rewound(afterSteps(2), 99, api.HeldRestore), ""},
		"rolled back after an upgrade":        {abc.Rewound(secondProgress(2, "", 0, 9), 8, api.HeldRestore), ""},
		"imported":                            {imported, api.Conflict},
		"restored to before its count begins": {abc.Rewound(secondProgress(2, "", 0, 9), 7, api.HeldRestore), api.Conflict},
		"restored to a change by hand":        {abc.Rewound(byHand.Since(110), 105, api.HeldRestore), api.Conflict},
		"restored by 0.2.0":                   {secondProgress(1, api.HeldRestore, 2), api.Conflict},
	} {
		wants := map[string]api.Code{"": c.plain, "typo": api.NotFound}
		for level, has := range []string{api.HasNone, "a", "b", "c"} {
			if wants[has] = ""; level < c.at.Level {
				wants[has] = api.Conflict
			}
		}
		for has, want := range wants {
			if at, err := abc.Release(c.at, has); api.CodeOf(err) != want || (err == nil) != (at.Held() == "") {
				t.Errorf("%s: %q gave %+v, %v", name, has, at, err)
			}
		}
	}
}

func FuzzProgressSurvivesEncoding(f *testing.F) {
	skipped, _ := abc.Skip(afterSteps(1), "c")
	restored := abc.Rewound(skipped.Since(105), 100, api.HeldRestore).Restore(100, 106)
	for _, at := range []Progress{{}, afterSteps(11).Fail(Step{Attempt: 3}, "no"), skipped, restored} {
		r := wire.NewReader(wire.Bytes(at.Append(nil), "what follows"))
		if got, rest := ReadProgress(r), r.Text(); got != at || rest != "what follows" || r.Close() != nil {
			f.Errorf("%+v came back as %+v, before %q", at, got, rest)
		}
		f.Add(at.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, read := range []func(*wire.Reader) Progress{ReadProgress, ReadFirstProgress, ReadSecondProgress} {
			r := wire.NewReader(b)
			at := read(r)
			if r.Err() != nil {
				continue
			}
			var got Progress
			if err := json.Unmarshal(encode(at)[1:], &got); err != nil || got != at {
				t.Errorf("%+v came back as %+v, %v", at, got, err)
			}
			abc.TookAt(at, 0)
		}
	})
}
