package olddisk

import (
	"slices"
	"testing"
)

func TestWhomARosterWaitsFor(t *testing.T) {
	founded := Roster{}.Found(Directories{"a": 1, "b": 2, "c": 3})
	twoNew := Directories{"a": 7, "b": 8, "c": 3}
	replaced := founded.CaughtUp("a", 7).CaughtUp("b", 8)
	for name, c := range map[string]struct {
		roster Roster
		now    Directories
		want   []string
	}{
		"a new group":                      {nil, twoNew, nil},
		"one new directory":                {founded, Directories{"a": 7, "b": 2, "c": 3}, nil},
		"two":                              {founded, twoNew, []string{"a", "b"}},
		"two in turn":                      {founded.CaughtUp("a", 7), twoNew, nil},
		"an old copy of the roster":        {replaced.Merge(founded), twoNew, nil},
		"two former directories":           {founded.Merge(replaced), Directories{"a": 1, "b": 2, "c": 3}, []string{"a", "b"}},
		"consent":                          {founded.Accept(twoNew), twoNew, nil},
		"a loss before they have the data": {founded.Accept(twoNew), Directories{"a": 7, "b": 8, "c": 9}, []string{"a", "b", "c"}},
	} {
		if got := c.roster.Lost(c.now); !slices.Equal(got, c.want) {
			t.Errorf("%s: waits for %v, want %v", name, got, c.want)
		}
	}
}
