package storage

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// A listing by one prefix would otherwise show the other's heads.
func TestNoReservedNameStartsWithAnother(t *testing.T) {
	source, err := os.ReadFile("names.go")
	names := regexp.MustCompile(`(\w+) = "(.*)"`).FindAllStringSubmatch(string(source), -1)
	if err != nil || len(names) == 0 {
		t.Fatalf("found no names: %v", err)
	}
	for i, a := range names {
		if !strings.HasPrefix(a[2], ".") || a[2] >= (Query{}).Start() {
			t.Errorf("a listing of tenants would show %s", a[1])
		}
		for j, b := range names {
			if i != j && strings.HasPrefix(a[2], b[2]) {
				t.Errorf("%s starts with %s", a[1], b[1])
			}
		}
	}
}
