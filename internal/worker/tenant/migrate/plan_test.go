package migrate

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"paddock/api"
)

func TestAdd(t *testing.T) {
	p := new(Plan)
	for _, c := range []struct {
		name, sql string
		want      api.Code
	}{
		{"one", "\ufeffSELECT 1;\r\n", ""},
		{"one", "SELECT 1;\n", ""}, // the same file, checked out elsewhere
		{"one", "SELECT 2;", api.AlreadyExists},
		{"../two", "SELECT 2;", api.BadRequest},
		{"two", " \n", api.BadRequest},
		{"two", "S\x00E\x00", api.BadRequest},
		{"two", "-- migrate:down\nDROP TABLE t", api.BadRequest},
		{api.HasNone, "SELECT 2;", api.BadRequest},
	} {
		if err := p.add(api.Migration{Name: c.name, SQL: c.sql}); api.CodeOf(err) != c.want {
			t.Errorf("adding %q as %s gave %v, want %q", c.sql, c.name, err, c.want)
		}
	}
	if len(p.Steps) != 1 || p.Steps[0].SQL != "SELECT 1;\n" {
		t.Errorf("the steps are %+v", p.Steps)
	}
	p.Steps[0].SQL = strings.Repeat(";", MaxSQL+1)
	if api.CodeOf(p.check()) != api.TooLarge {
		t.Errorf("got %v", p.check())
	}
}

func TestARenamedFileDoesNotChangeRowsAgain(t *testing.T) {
	p := planOf("1_cents", "UPDATE t SET n = n * 100;", "2_stats", "ANALYZE;")
	for sql, want := range map[string]api.Code{
		"UPDATE t SET n = n * 100;\r\n":       api.AlreadyExists,
		"-- again\nUPDATE t SET n = n * 100;": "",
		"ANALYZE;":                            "",
	} {
		if err := p.add(api.Migration{Name: fmt.Sprint("copy-", len(sql)), SQL: sql}); api.CodeOf(err) != want {
			t.Errorf("%q gave %v", sql, err)
		}
	}
}

func TestAStepThatAnEarlierReleaseMisreadIsNamed(t *testing.T) {
	for _, file := range []string{"-- +goose Up\nSELECT 1;\n-- +goose Down\nSELECT 2;", "-- one\rSELECT 1;\r"} {
		if err := planOf("one", file).add(api.Migration{Name: "one", SQL: file}); err == nil || !strings.Contains(err.Error(), "misread") {
			t.Errorf("%q gave %v", file, err)
		}
	}
}

func TestNext(t *testing.T) {
	p := &Plan{Steps: []Step{
		{Migration: api.Migration{Name: "a"}, Attempt: 1},
		{Migration: api.Migration{Name: "b", Paused: true}},
		{Migration: api.Migration{Name: "c"}},
	}}
	for at, want := range map[Progress]string{
		{}:                             "a",
		{Failure: "no", Attempt: 0}:    "a", // a retry was asked for since
		{Failure: "no", Attempt: 1}:    "",
		{Standing: Standing{Level: 1}}: "",
		{Standing: Standing{Level: 2}}: "", // it took b before the pause, which holds back c too
		{Standing: Standing{Level: 9}, Failure: "no"}: "", // from a later plan
	} {
		if step, _ := p.Next(at); step.Name != want {
			t.Errorf("after %+v comes %q, want %q", at, step.Name, want)
		}
	}
}

func TestAnEncodedPlanShowsWhetherItHasSteps(t *testing.T) {
	t.Parallel()
	for _, p := range []*Plan{{}, {Steps: []Step{}}, {Steps: []Step{{}}}} {
		if hasSteps(encode(p)) != (len(p.Steps) > 0) {
			t.Errorf("it is wrong about %s", encode(p))
		}
	}
}

func FuzzReadPlan(f *testing.F) {
	f.Add(encode(Plan{Revision: 2, Steps: []Step{{Migration: api.Migration{Name: "a", SQL: "SELECT 1"}}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		p, err := ReadPlan(b)
		if err != nil {
			return
		}
		if again, err := ReadPlan(encode(p)); err != nil || !reflect.DeepEqual(encode(again), encode(p)) {
			t.Fatalf("%+v came back as %+v, %v", p, again, err)
		}
	})
}
