package migrate

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"paddock/api"
)

func TestALargerShareIncludesASmaller(t *testing.T) {
	const tenants = 20_000
	var smaller []string
	for _, percent := range []float64{0.5, 5, 50, 99} {
		step := Step{Migration: api.Migration{Only: &api.Audience{Percent: percent}}}
		var reached []string
		for i := range tenants {
			if name := fmt.Sprint("tenant-", i); step.reaches(name) {
				reached = append(reached, name)
			}
		}
		if expected := tenants * percent / 100; math.Abs(float64(len(reached))-expected) > 4*math.Sqrt(expected) {
			t.Errorf("%v%% reaches %d of %d tenants", percent, len(reached), tenants)
		}
		if i := slices.IndexFunc(smaller, func(name string) bool { return !step.reaches(name) }); i >= 0 {
			t.Errorf("%v%% leaves out %s, which a smaller share reached", percent, smaller[i])
		}
		smaller = reached
	}
}

func TestATenantStopsAtTheFirstStepThatIsNotMeantForIt(t *testing.T) {
	p := planOf("a", "", "b", "", "c", "", "d", "")
	p.Steps[1].Only = &api.Audience{Tenants: []string{"early", "earliest"}}
	p.Steps[2].Only = &api.Audience{Tenants: []string{"earliest", "skipper"}}
	for tenant, want := range map[string]int{"other": 1, "skipper": 1, "early": 2, "earliest": 4} {
		if got := len(p.For(tenant).Released()); got != want {
			t.Errorf("%s may take %d steps, want %d", tenant, got, want)
		}
	}
	if len(p.Released()) != len(p.Steps) {
		t.Errorf("the shared plan was changed: %+v", p.Steps)
	}
	for step, want := range map[string]string{"a": "", "b": "b", "d": "b"} {
		if got := p.holder(step, ""); got != want {
			t.Errorf("%s is held back by %q, want %q", step, got, want)
		}
	}
}

func TestCheckAudience(t *testing.T) {
	for _, everybody := range []*api.Audience{nil, {Percent: 100}, {Percent: 100, Tenants: []string{"acme"}}} {
		if only, err := checkAudience(everybody); only != nil || err != nil {
			t.Errorf("%+v became %+v, %v", everybody, only, err)
		}
	}
	most := slices.Repeat([]string{"acme"}, maxAudience)
	for _, good := range []*api.Audience{{Percent: 0.001}, {Tenants: most}, {Percent: 5, Tenants: []string{"acme"}}} {
		if only, err := checkAudience(good); only != good || err != nil {
			t.Errorf("%v%% and %d tenants gave %v", good.Percent, len(good.Tenants), err)
		}
	}
	for _, bad := range []*api.Audience{
		{}, {Percent: -1}, {Percent: 101}, {Percent: math.NaN()}, {Tenants: append(most, "one-more")}, {Tenants: []string{"acme", "no good"}},
	} {
		if _, err := checkAudience(bad); api.CodeOf(err) != api.BadRequest {
			t.Errorf("%v%% and %d tenants gave %v", bad.Percent, len(bad.Tenants), err)
		}
	}
}
