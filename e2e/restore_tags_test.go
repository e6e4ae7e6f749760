package e2e

import (
	"testing"
	"time"
)

// Such a tag would lack the tenants that were deleted since its time, and a sum over the others would pass for the whole.
func TestARestoredClusterTagsNoGroupAtATimeBeforeTheRestore(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.cli.Prints("", "group create books")
	for _, name := range []string{"stays", "leaves"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	then := s.clusterNow().Format(time.RFC3339Nano)
	s.cli.Prints("", "tenant delete leaves")
	s.backUp(place)
	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	cli := s.restoreTerminal()
	for _, group := range []string{"default", "books"} {
		cli.Fails("outside the group's history", "tag create december --group", group, "--at-time", then)
	}
	cli.Prints("", "tag create december --tenant stays --at-time", then)
	cli.Prints("", "tag create january --group default")
	cli.Prints("stays,7", "query --group default --at january", "SELECT * FROM t")
}
