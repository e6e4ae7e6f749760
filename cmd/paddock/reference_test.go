package main

import (
	"flag"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"

	"paddock/internal/deploy/devcluster/devtest"
)

const regenerate = "go test ./cmd/paddock -rewrite"

var rewrite = flag.Bool("rewrite", false, "write the manual's generated pages, in place of comparing them")

func TestMain(m *testing.M) { devtest.Main(m) }

// isCurrent compares a generated page of the manual with what the program says now.
func isCurrent(t *testing.T, path, page string) {
	t.Helper()
	page = "<!-- Generated from the program by `" + regenerate + "`. Don't edit it. -->\n\n" + page
	if *rewrite {
		if err := os.WriteFile("../../"+path, []byte(page), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile("../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(string(stored), page); diff != "" {
		t.Errorf("%s is out of date. Run `%s`.\n%s", path, regenerate, diff)
	}
}
