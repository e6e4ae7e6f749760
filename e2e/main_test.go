// Package e2e tests Paddock as its users meet it: real processes, sockets and disks.
package e2e

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// Most of these tests wait more than they work, so they are parallel. Those that keep the cores
// busy, or judge how busy the workers are, aren't.
func TestMain(m *testing.M) {
	devtest.SetParallel(3)
	devtest.Main(m)
}

func needNode(t *testing.T, dir string) {
	t.Helper()
	_, noNode := exec.LookPath("npm")
	_, noModules := os.Stat(dir + "/node_modules")
	devtest.Need(t, "Node.js, and `npm ci` in "+dir, errors.Join(noNode, noModules))
}
