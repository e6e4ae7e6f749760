package fleet

import (
	"fmt"
	"strings"
	"testing"
)

func TestGroupsGrowToSixAndKeepTheirHolders(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, step := range []struct {
		stores, size int
		want         string
	}{
		{6, 0, "[[0 1 2] [3 4 5]]"},
		{6, 6, "need 12 stores"},
		{8, 4, "3 or 6"},
		{12, 6, "[[0 1 2 6 7 8] [3 4 5 9 10 11]]"},
		{12, 3, "can't shrink"},
		{18, 6, "[[0 1 2 6 7 8] [3 4 5 9 10 11] [12 13 14 15 16 17]]"},
		{6, 6, "none can leave"},
	} {
		var list strings.Builder
		for i := range step.stores {
			fmt.Fprintf(&list, "h%d store domain=z%d/h%[1]d\n", i, i/2%3)
		}
		hosts, err := ParseHosts(list.String(), 1)
		if err != nil {
			t.Fatal(err)
		}
		earlier, err := ReadPlan(dir)
		if err != nil {
			t.Fatal(err)
		}
		configs, err := earlier.Plan(hosts, Options{GroupSize: step.size})
		if err == nil {
			err = Write(t.Context(), dir, configs, Options{GroupSize: step.size})
		}
		if got := strings.ReplaceAll(fmt.Sprint(groupsOf(configs), err), "store-", ""); !strings.Contains(got, step.want) || (err == nil) != (step.want[0] == '[') {
			t.Errorf("%+v: got %s", step, got)
		}
	}
}

func TestAPlanLeavesOutARemovedGroupAndNeverUsesItsNames(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, step := range []struct{ hosts, removed, want string }{
		{"012345678", "", "[[0 1 2] [3 4 5] [6 7 8]]"},
		{"012678", "", "--removed-group"},
		{"345678", "store-1", "can't be removed"},
		{"012678", "store-9", "no store named"},
		{"012678", "store-4", "[[0 1 2] [6 7 8]]"},
		{"012678", "", "[[0 1 2] [6 7 8]]"},
		{"012678345", "store-4", "[[0 1 2] [6 7 8] [9 10 11]]"},
	} {
		var list strings.Builder
		for _, host := range step.hosts {
			fmt.Fprintf(&list, "h%c store domain=z%d/h%[1]c\n", host, host%3)
		}
		hosts, err := ParseHosts(list.String(), 1)
		earlier, unread := ReadPlan(dir)
		if err != nil || unread != nil {
			t.Fatal(err, unread)
		}
		var o Options
		var configs []Config
		if o.Removed, err = earlier.Without(strings.Fields(step.removed)); err == nil {
			configs, err = earlier.Plan(hosts, o)
		}
		if err == nil {
			err = Write(t.Context(), dir, configs, o)
		}
		if got := strings.ReplaceAll(fmt.Sprint(groupsOf(configs), err), "store-", ""); !strings.Contains(got, step.want) || (err == nil) != (step.want[0] == '[') {
			t.Errorf("%+v: got %s", step, got)
		}
	}
}
