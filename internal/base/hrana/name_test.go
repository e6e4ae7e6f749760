package hrana

import (
	"encoding/json"
	"slices"
	"testing"

	"paddock/internal/base/sqlcall"
)

func FuzzReattach(f *testing.F) {
	f.Add(`{"baton":null,"requests":[{"type":"close"}]}`)
	f.Add("\uFEFF" + ` {"requests":[],"baton":"+own/k3"}`)
	f.Add(`{"requests":[]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var before, after Body
		if before.Decode([]byte(text), false, new(Shapes)) != nil {
			return
		}
		err := after.Decode(Reattach([]byte(text), []byte("k3")), false, new(Shapes))
		if err != nil || len(after.Requests) != len(before.Requests) || len(before.Baton) > 0 && string(after.Baton) != string(before.Baton) {
			t.Fatalf("it became %+v: %v", after, err)
		}
		if _, dropped := Dropped(after.Baton); len(before.Baton) == 0 && !dropped {
			t.Fatalf("it has the baton %q", after.Baton)
		}
	})
}

func FuzzRebase(f *testing.F) {
	f.Add(`,"base_url":"x/y"}`, uint64(1<<64-1), true)
	f.Add(`/a`, uint64(0), true)
	f.Add(`/a`, uint64(0), false)
	f.Fuzz(func(t *testing.T, text string, stream uint64, inTransaction bool) {
		var baton []byte
		want := "url"
		if inTransaction {
			baton, want = AppendName([]byte("+signed"), stream), string(AppendName([]byte(want), stream))
		}
		var a Answer
		a.Reset(nil, false)
		a.Fail(&sqlcall.Error{Message: text})
		answer := a.Finish(baton)
		for range 2 { // at a worker, and at the proxy
			keep, ending := Rebase(answer, func(name []byte) string {
				if len(name) == 0 {
					return "url"
				}
				return "url/" + string(name)
			})
			answer = slices.Concat(answer[:keep], ending)
			var got map[string]any
			if err := json.Unmarshal(answer, &got); err != nil || got["base_url"] != want {
				t.Fatalf("%s: %v", answer, err)
			}
		}
	})
}
