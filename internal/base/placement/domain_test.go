package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestTwoDomains(t *testing.T) {
	t.Parallel()
	for pair, want := range map[[2]string]string{
		{"a", "a"}:             "1 true a a",
		{"a", "ab"}:            "0 false  ab",
		{"a/r1/h1", "b/r1/h1"}: "0 false  b",
		{"a/r1/h1", "a/r2/h1"}: "1 false a a/r2",
		{"a/r1/h1", "a/r1/h2"}: "2 false a/r1 a/r1/h2",
		{"a/h1", "a/h10"}:      "1 false a a/h10",
		{"a/r1/h1", "a"}:       "1 true a a",
	} {
		a, b := pair[0], pair[1]
		if got := fmt.Sprintf("%d %v %s %s", Nearness(a, b), Together(a, b), Common(a, b), Branch(a, b)); got != want {
			t.Errorf("%v: got %q, want %q", pair, got, want)
		}
	}
}

func TestAPathWithAnEmptyLevelIsRefused(t *testing.T) {
	t.Parallel()
	for domain, ok := range map[string]bool{"rack 3": true, "::1": true, "a/b/c": true, "": false, "/h": false, "a/": false, "a//h": false, "a /h": false, "a/h\r": false} {
		if err := CheckDomain(domain); (err == nil) != ok {
			t.Errorf("%q: %v", domain, err)
		}
	}
}

func FuzzDomains(f *testing.F) {
	f.Add("a/r1/h1", "a/r2")
	f.Fuzz(func(t *testing.T, a, b string) {
		if CheckDomain(a) != nil || CheckDomain(b) != nil {
			return
		}
		common, branch := Common(a, b), Branch(a, b)
		if common != Common(b, a) || common != "" && !Within(branch, common) || !Within(b, branch) || !Together(a, b) && Within(a, branch) {
			t.Errorf("%q and %q have %q in common, and the second is in %q", a, b, common, branch)
		}
	})
}

func TestSpreadGoesByTheHighestLevelFirst(t *testing.T) {
	t.Parallel()
	got := Spread(strings.Fields("a/1/x a/1/y a/2/x b/1/x b/1/y c"), []string{"b/2/x"}, 5, func(d string) string { return d })
	if want := strings.Fields("a/1/x c a/2/x b/1/x a/1/y"); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestOneZonesTroubleIsNotWidespread(t *testing.T) {
	t.Parallel()
	for domains, want := range map[string]bool{"b b c c": false, "b c d": true, "b/1 b/2 b/3 b/4 c/1": false, "b/1 b/2 c/1 c/2": true, "a/2 a/3 a/4": true} {
		if Widespread("a/1", strings.Fields(domains), 3) != want {
			t.Errorf("%s: want %v", domains, want)
		}
	}
}
