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
