package fleet

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"paddock/internal/cluster"
)

func TestPlanningAgainKeepsTheData(t *testing.T) {
	const bucket = "s3://books"
	for _, c := range []struct{ firstStorage, hosts, storage, refusal string }{
		{"", "a,b,c,d", "", ""},
		{"", "a,d,c", "", ""},
		{"", "a store,b store,c store,d store,e store,f store", "", ""},
		{"", "a,b,c,d store,e store,f store", "", "[store-0 store-1 store-2] would leave"},
		{"", "a,c,d", "", ""}, // store-2 stays on c
		{"", "a,d,e", "", "[store-1 store-2] would leave"},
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
			earlier, err := ReadPlan(dir)
			if err != nil {
				t.Fatal(err)
			}
			configs, err := earlier.Plan(hosts, Options{Storage: storage})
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

func TestStoresAndCoordinatorsSpanTheZonesAndThenStay(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ before, hosts, stores, coordinators string }{
		{"", "a1,a2,a3,b1,b2,c1", "a1 b1 c1", "a1 b1 c1"},
		{"", "a1 store,a2 store,b1 store,b2 store,c1 store,c2 store", "a1 b1 c1 a2 b2 c2", "a1 b1 c1"},
		{"", "a1 store,a2 store,b1 store,c1", "one zone", ""},
		{"a1,a2,a3", "b1,c1,a3,a2,a1", "a1 a2 a3", "a1 a2 a3"},
		{"a1,b1,c1", "a1,a2,c1,b2", "a1 b2 c1", "a1 b2 c1"},
	} {
		var earlier Earlier
		var err error
		for _, list := range []string{c.before, c.hosts} {
			hosts, _ := ParseHosts(strings.ReplaceAll(list, ",", "\n"), 1)
			for i, h := range hosts {
				hosts[i].Domain = h.Addr[:1] + "/" + h.Addr
			}
			if list != "" {
				earlier.configs, err = earlier.Plan(hosts, Options{})
			}
		}
		on := func(role cluster.Role) string {
			var addrs []string
			hosts := hostsOf(role, earlier.configs)
			for i := range len(hosts) {
				addrs = append(addrs, hosts[nodeName(role, i)]...)
			}
			return strings.Join(addrs, " ")
		}
		if err != nil && !strings.Contains(err.Error(), c.stores) || err == nil && on(cluster.Store) != c.stores || on(cluster.Coordinator) != c.coordinators {
			t.Errorf("%+v: got %q and %q, %v", c, on(cluster.Store), on(cluster.Coordinator), err)
		}
	}
}

func TestAReplacedHostsFolderLeavesThePlan(t *testing.T) {
	dir := t.TempDir()
	for _, list := range []string{"a\nb\nc", "a\nb\nd"} {
		hosts, unparsed := ParseHosts(list, 1)
		earlier, unread := ReadPlan(dir)
		configs, err := earlier.Plan(hosts, Options{})
		if err = errors.Join(unparsed, unread, err, Write(t.Context(), dir, configs, Options{})); err != nil {
			t.Fatal(err)
		}
		_ = os.CopyFS(dir+"/hosts/c.bak", os.DirFS(dir+"/hosts/c")) // which fails once that is gone
	}
	if folders, err := fs.Glob(os.DirFS(dir), "hosts/*"); strings.Join(folders, " ") != "hosts/a hosts/b hosts/c.bak hosts/d" {
		t.Errorf("the plan has %v, %v", folders, err)
	}
}
