package fleet

import (
	"strings"
	"testing"
)

func TestPlanningAgainKeepsTheData(t *testing.T) {
	const bucket = "s3://books"
	for _, c := range []struct{ firstStorage, hosts, storage, refusal string }{
		{"", "a,b,c,d", "", ""},
		{"", "a,d,c", "", ""},
		{"", "a store,b store,c store,d store,e store,f store", "", ""},
		{"", "a,b,c,d store,e store,f store", "", "[store-0 store-1 store-2] would leave"},
		{"", "a,c,d", "", "[store-1 store-2] would leave"},
		{"", "a,b,c", bucket, "--storage"},
		{bucket, "a,b,c,d", "", bucket},
		{bucket, "b,c,d", bucket, ""},
	} {
		dir := t.TempDir()
		plan := func(list, storage string) error {
			hosts, err := ParseHosts(strings.ReplaceAll(list, ",", "\n"), 1)
			if err != nil {
				t.Fatal(err)
			}
			configs, err := Plan(hosts, Options{Storage: storage})
			if err != nil {
				t.Fatal(err)
			}
			return Write(t.Context(), dir, configs, Options{Storage: storage})
		}
		if err := plan("a,b,c", c.firstStorage); err != nil {
			t.Fatal(err)
		}
		if err := plan(c.hosts, c.storage); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
