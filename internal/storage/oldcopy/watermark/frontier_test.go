package watermark

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestACopyThatLacksAnyHeadLacksOneOfTheFrontier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type taken struct{ group, at int }
		f := NewFrontier()
		heads := map[Mark]taken{}
		for now := range 40 {
			since := now - rapid.IntRange(0, 5).Draw(t, "took")
			head, fact := Mark{Name: fmt.Sprint(now)}, taken{rapid.IntRange(0, 1).Draw(t, "group"), rapid.IntRange(since, now).Draw(t, "at")}
			heads[head] = fact
			f.Add(head, fact.group, time.Duration(since), time.Duration(now))
			for head, lacked := range heads {
				if !slices.ContainsFunc(f.Own(), func(l Mark) bool { return heads[l].group == lacked.group && heads[l].at >= lacked.at }) {
					t.Fatalf("a copy from just before %v has all of %v", head, f.Own())
				}
			}
			if kept := len(f.Own()); kept > 12 {
				t.Fatalf("%d heads are kept", kept)
			}
		}
	})
}
