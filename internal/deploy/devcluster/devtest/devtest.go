// Package devtest starts clusters of real processes for tests.
package devtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"paddock/internal/deploy/devcluster"
)

var (
	buildDir   string
	buildFlags = []string{"-tags", "faults", "-ldflags", "-w"} // tables for debuggers would take half of the linker's time
)

// BinaryVariable names the environment variable with which CI gives all its test programs one build of paddock.
const BinaryVariable = "PADDOCK_TEST_BINARY"

var build = sync.OnceValues(func() (path string, err error) {
	if path = os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	if buildDir, err = os.MkdirTemp("", "paddock-test-"); err != nil {
		return "", err
	}
	path = filepath.Join(buildDir, "paddock")
	args := slices.Concat([]string{"build", "-o", path}, buildFlags, []string{"paddock/cmd/paddock"})
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building paddock: %w\n%s", err, out)
	}
	return path, nil
})

// Main is the TestMain of a package that uses this one. It removes the program afterwards.
func Main(m *testing.M) {
	m.Run()
	os.RemoveAll(buildDir)
}

// Binary returns the path of the paddock program, built once, with the tag "faults".
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster that is killed when the test ends. If the test fails, the ends of the nodes'
// logs are shown. The program and the directory have defaults.
func Start(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	c, err := devcluster.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Kill()
		for _, n := range c.Nodes {
			if t.Failed() {
				t.Logf("%s:\n%s", n.Name, n.LogTail(25))
			}
		}
	})
	return c
}

// Need skips the test if looking for something gave an error. In CI, where nothing may skip, it fails.
func Need(t *testing.T, what string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("needs %s: %v", what, err)
	} else if err != nil {
		t.Skipf("needs %s: %v", what, err)
	}
}
