package watermark

import (
	"fmt"
	"runtime"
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

func TestASaveHasAMirroredHeadOrTheRaiseThatStandsForIt(t *testing.T) {
	for range 2000 {
		f := NewFrontier()
		for i := range 100 { // so that a save takes a while
			f.Add(Mark{Name: fmt.Sprint(i)}, 1, 0, 0)
		}
		mirrored, enrolment := Mark{Name: "tenant"}, Mark{Name: "enrolment"}
		f.Mirror("b", []Mark{mirrored}, 1)
		go f.Raised(enrolment, 2, 3, func(string) int { return 0 })
		for saved := f.All(); !slices.Contains(saved, enrolment); saved = f.All() {
			if !slices.Contains(saved, mirrored) {
				t.Fatal("it has neither")
			}
			runtime.Gosched()
		}
	}
}
