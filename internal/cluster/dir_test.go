package cluster

import (
	"strings"
	"testing"
)

func TestAWorkerRefusesAnothersDirectory(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"a", "b", "a"} {
		n, err := Join(config(name, dir))
		if err == nil {
			err = n.Close()
		}
		if refused := err != nil && strings.Contains(err.Error(), "directory of the worker a"); refused != (name == "b") || err != nil && !refused {
			t.Fatalf("%s on a's directory: %v", name, err)
		}
	}
}

func TestAWorkerKeepsToItsStorage(t *testing.T) {
	n := join(t, "a", t.TempDir())
	if err := n.UseStorage("s3://books/prod?endpoint=http://old"); err != nil {
		t.Fatal(err)
	}
	for location, fits := range map[string]bool{"s3://books/prod/?endpoint=http://new": true, "s3://books/prd": false, "s3://books": false, "": false} {
		if err := n.UseStorage(location); (err == nil) != fits {
			t.Errorf("%q: %v", location, err)
		}
	}
}
