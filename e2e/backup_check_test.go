package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestACheckListsLostEventsAmongItsProblems(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	var bundles []string
	d.soon("the audit log is copied", func() bool {
		bundles, _ = filepath.Glob(d.place + "/audit/*Z")
		return len(bundles) > 0
	})
	d.follower.Kill()
	d.must(os.Truncate(bundles[0], 1))
	said, err := exec.CommandContext(t.Context(), devtest.Binary(t), "backup", "check", "--json", d.place).Output()
	if err == nil || !strings.Contains(string(said), "the audit log") {
		t.Errorf("it printed %s: %v", said, err)
	}
}
