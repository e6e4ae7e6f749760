package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
)

func TestManyTenantsAreRestoredOnceHoweverOftenTheCommandIsRun(t *testing.T) {
	t.Parallel()
	s, log := startSite(t, devcluster.Config{Coordinators: 1}), filepath.Join(t.TempDir(), "log")
	tokens := map[string]string{}
	for _, name := range []string{"eu-1", "eu-2", "us-1"} {
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], "CREATE TABLE t AS SELECT 1 AS v").gives("")
	}
	time.Sleep(100 * time.Millisecond) // for the error of the cluster's clock
	then := time.Now().Format(time.RFC3339Nano)
	time.Sleep(100 * time.Millisecond)
	for _, token := range tokens {
		s.sql(token, "UPDATE t SET v = 2").gives("")
	}
	term, restore := s.restoreTerminal(), "tenant restore --log "+log+" --at-time "+then
	term.Prints("", "tenant fork eu-1 eu-branch --branch")
	term.Fails("give --log", "tenant restore --all --at-time 1s")
	term.Fails("exactly one", restore+" --all eu-1")
	term.With("eu-1\r\neu-9\r\neu-1\r\n").Fails("(?s)eu-9: .*1 tenants are restored.*1 failed", restore+" --tenants -")
	s.sql(tokens["eu-1"], "UPDATE t SET v = v + 10").gives("")

	// As after a kill between a restore and its line.
	text, err := os.ReadFile(log)
	s.must(err)
	s.must(os.WriteFile(log, text[:strings.Index(string(text), "undo_txid")], 0o600))
	for range 2 {
		term.Prints("Restored 2 tenants", restore+" --prefix eu-")
		term.Prints("eu-1,11\neu-2,1\nus-1,2", "query --all", "SELECT v FROM t")
	}
	term.Fails("log of a restore to", "tenant restore --all --at-time 1s --log", log)
	other := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1}) // as if that had been a rehearsal
	other.restoreTerminal().With("eu-1").Fails("in another cluster", restore+" --tenants -")
	term.Prints("had 2 of them already", restore+" --prefix eu-")

	text, err = os.ReadFile(log)
	s.must(err)
	term.Prints("", "tenant restore eu-1 --at-txid", regexp.MustCompile(`"eu-1","undo_txid":(\d+)`).FindStringSubmatch(string(text))[1])
	s.sql(tokens["eu-1"], "SELECT v FROM t").gives("2")
}
