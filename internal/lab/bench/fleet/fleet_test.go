package fleet

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/lab/load"
)

func TestShardsOwnEachTenantOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tenants, count := rapid.IntRange(0, 200).Draw(t, "tenants"), rapid.IntRange(1, 50).Draw(t, "shards")
		owners, owned := map[string]int{}, 0
		for index := range count {
			shard := Shard{index, count}
			for i := range shard.share(tenants) {
				owners[shard.name(i)]++
				owned++
			}
		}
		for i := range tenants {
			if owners[fmt.Sprint("tally-", i)] != 1 || owned != tenants {
				t.Fatal(owners)
			}
		}
	})
}

func TestMerge(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	save := func(shard int, start time.Time, books string, wait time.Duration, blame string) string {
		var second load.Second
		second.Succeeded.Add(wait)
		second.Blame, second.Finished = map[string]*load.Second{blame: {Succeeded: second.Succeeded}}, 1
		r := Result{
			Version: resultVersion, Shards: []int{shard}, Of: 3, Start: start, Seconds: 2, Books: books,
			Workers:   map[string]string{"http://a": "host1-0"},
			Recording: &load.Recording{Classes: map[string][]load.Second{"post": {{}, second}}},
		}
		path := filepath.Join(t.TempDir(), "result")
		if err := r.WriteFile(path); err != nil {
			t.Fatal(err)
		}
		return path
	}
	paths := []string{
		save(0, start, "ok", 2*time.Second, "host1-1 "),
		save(1, start, "wrong", time.Second, "host2-0 http://a"),
		save(2, start, "unchecked", 30*time.Millisecond, "host2-0 "),
	}
	sum, err := Merge(paths)
	if err != nil {
		t.Fatal(err)
	}
	fault, err := ParseFault("cut:1800000001.4:1:host1-*")
	if err != nil {
		t.Fatal(err)
	}
	report := sum.Report(View{Every: 1, Faults: []Fault{fault}})
	if f := report.Faults[0]; f.Affected.Succeeded != 2 || f.Affected.Max != 2000 || f.Others.Succeeded != 1 || f.Others.Max > 31 {
		t.Errorf("%+v", f)
	}
	if report.Books != "wrong" || report.CommitsPerS != 1.5 || report.Timeline[1].Slowest != "host1-1" {
		t.Errorf("%+v", report)
	}
	for other, want := range map[string]string{paths[0]: "repeats shard", save(1, start.Add(time.Second), "ok", 0, ""): "different runs"} {
		if _, err := Merge([]string{paths[0], other}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
