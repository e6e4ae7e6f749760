package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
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

// A restored cluster has the key of a tenant that its snapshot lacks, which is soon the only one, and not its tags.
func TestAShredInARestoredClusterSparesTagsThatOnlyTheOldBackupHas(t *testing.T) {
	s := startFileSite(t)
	place, keyPlace, nextPlace, nextKeys := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	master, _ := s.masterFile()
	s.cli.Prints("", "group encrypt default --kms", master)
	first := s.backUp(place, "--keys", keyPlace)
	for _, name := range []string{"gone", "again", "held"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
		s.cli.Prints("", "tag create december --keep 10y --tenant", name)
		s.cli.Prints("", "tenant delete", name)
	}
	s.cli.Prints("", "tenant legal-hold held --reason case")
	s.backUp(place)
	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place, "--snapshot", first); complaint != "" {
		t.Fatal(complaint)
	}
	s.cli = s.restoreTerminal()
	s.confirmMigrations()
	s.create("again", "")
	s.create("live", "")
	export := func(name string) []string {
		return []string{place, name + "@december", filepath.Join(t.TempDir(), "copy.db"), "--keys", nextKeys}
	}

	s.cli.Fails("legal hold", "tenant shred held")
	s.cli.Fails("KEPT.*paddock backup tags", "tenant shred gone")
	s.cli.Fails("KEPT.*paddock backup tags", "tenant shred again --tags december")
	s.show("again")
	s.cli.Prints("Keys destroyed: 1", "tenant shred live")
	s.backUp(nextPlace, "--keys", nextKeys)
	for _, name := range []string{"gone", "again", "held"} {
		s.cli.Prints("Wrote", "backup export", export(name)...)
	}

	s.cli.Fails("legal hold", "tenant shred held --left-behind")
	s.cli.Prints("Keys destroyed: 2", "tenant shred again --left-behind")
	s.backUp(nextPlace)
	s.cli.Fails("was shredded", "backup export", export("again")...)
}

func TestACopyFromBeforeATenantGotItsMasterKeyGetsThatToo(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	master, _ := s.masterFile()
	for _, name := range []string{"acme", "gone", "again"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "tenant delete again")
	s.create("again", "")
	for _, name := range []string{"acme", "gone", "again"} {
		s.cli.Prints("", "tenant key set", name, master)
	}
	s.cli.Prints("", "tenant delete gone")

	for name, want := range map[string]string{"acme": master, "gone": master, "again": ""} { // the last was another customer's
		s.cli.Prints("", "backup restore", place, name, "--as", name+"-copy")
		if got := bodyOf[api.TenantKey](s.admin("GET /v1/tenants/"+name+"-copy/key", "").is(http.StatusOK)).KMS; got != want {
			t.Errorf("the copy of %s has the master key %q", name, got)
		}
	}
}
