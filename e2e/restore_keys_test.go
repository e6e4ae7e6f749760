package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A restore brings each key when it is first read, so until it has finished no listing has them all.
func TestATenantsRotationLeavesNoForkBehindThatARestoreHasYetToCopy(t *testing.T) {
	s := startFileSite(t)
	place, keyPlace, away := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	first, destroy := s.masterFile()
	next, _ := s.masterFile()
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7").gives("")
	s.cli.Prints("", "tenant key set acme", first)
	s.cli.Prints("", "tenant fork acme copy")
	s.backUp(place, "--keys", keyPlace)
	s.must(s.StartAfresh(t.Context()))

	forksKeys, _ := filepath.Glob(filepath.Join(keyPlace, "keys/*/copy"))
	s.must(os.Rename(forksKeys[0], away)) // so the workers leave the fork for later
	if complaint := s.restoreCluster(place); !strings.Contains(complaint, "all but 1") {
		t.Fatalf("the restore said %q", complaint)
	}
	s.must(os.Rename(away, forksKeys[0]))
	s.restoreTerminal().Fails("once the restore has finished", "tenant key set acme", next)
	s.restoreTerminal().Fails("once the restore has finished", "tenant shred acme")

	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	s.restoreTerminal().Prints("", "tenant key set acme", next)
	destroy()
	s.sqlAt(s.AdminToken, "copy", "SELECT * FROM t").gives("7")
}
