package migrate

import (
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
	} {
		if err := p.add(api.Migration{Name: c.name, SQL: c.sql}); api.CodeOf(err) != c.want {
			t.Errorf("adding %q as %s gave %v, want %q", c.sql, c.name, err, c.want)
		}
	}
	if len(p.Steps) != 1 || p.Steps[0].SQL != "SELECT 1;\r\n" {
		t.Errorf("the steps are %+v", p.Steps)
	}
	for sql, want := range map[string]api.Code{"S\x00E\x00": api.BadRequest, strings.Repeat(";", MaxSQL+1): api.TooLarge} {
		if p.Steps[0].SQL = sql; api.CodeOf(p.check()) != want {
			t.Errorf("got %v, want %s", p.check(), want)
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
		{}:                          "a",
		{Failure: "no", Attempt: 0}: "a", // a retry was asked for since
		{Failure: "no", Attempt: 1}: "",
		{Level: 1}:                  "",
		{Level: 2}:                  "", // it took b before the pause, which holds back c too
		{Level: 9, Failure: "no"}:   "", // from a later plan
	} {
		if step, _ := p.Next(at); step.Name != want {
			t.Errorf("after %+v comes %q, want %q", at, step.Name, want)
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
