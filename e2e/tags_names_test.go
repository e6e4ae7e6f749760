package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

func (s site) backupSums(place, name, want string) {
	s.t.Helper()
	file := filepath.Join(s.t.TempDir(), "copy.db")
	s.terminal().Prints("Wrote", "backup export", place, name, file)
	if got := s.plainSQLite(file, "", sumOfLines); got != want {
		s.t.Errorf("in the backup %s sums to %s, and not to %s", name, got, want)
	}
}

func TestAReplacedTagsNameMeansItsReplacementUnderAHoldAndInABackup(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	place := t.TempDir()
	s.book("acme", "100")
	cli.Prints("Tagged", "tag create 2026-12 --group books")
	old := "acme@" + s.awaitSealed("acme", "2026-12").UniqueName
	cli.Prints("under a legal hold", "tenant legal-hold acme --reason dispute")
	s.book("acme", "20")
	cli.Prints("Deleted the tag", "tag delete 2026-12 --group books")
	cli.Prints("Tagged", "tag create 2026-12 --group books --keep 10y")
	cli.Prints(regexp.QuoteMeta(old[len("acme@"):])+" .*past its end", "tag list --tenant acme")
	cli.Prints("", "backup run", place)
	for name, want := range map[string]string{"acme@2026-12": "120", old: "100"} {
		s.sqlAt(s.AdminToken, name, sumOfLines).gives(want)
		s.backupSums(place, name, want)
		cli.Prints("Created", "tenant fork", name, "sum-"+want)
		s.sqlAt(s.AdminToken, "sum-"+want, sumOfLines).gives(want)
	}
}

func TestATagsNameThatTwoTenantsHaveIsRefusedEverywhere(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	place := t.TempDir()
	s.book("acme", "100")
	cli.Prints("Tagged", "tag create 2026-12 --tenant acme --keep 10y")
	earlier := "acme@" + s.awaitSealed("acme", "2026-12").UniqueName
	cli.Prints("Deleted", "tenant delete acme")
	s.book("acme", "7")
	cli.Prints("Tagged", "tag create 2026-12 --group books --keep 10y")
	cli.Prints("", "backup run", place)
	for _, line := range []string{
		"shell acme@2026-12 SELECT(1)", "tenant export acme@2026-12 a.db", "tenant fork acme@2026-12 copy", "tenant restore acme@2026-12", "tag show acme@2026-12",
		"tenant undelete acme@2026-12 --as copy", "tag keep 2026-12 11y --tenant acme", "tag delete 2026-12 --tenant acme --purge",
		"backup export " + place + " acme@2026-12 a.db", "backup restore " + place + " acme@2026-12 --as copy",
	} {
		cli.Fails("ambiguous.*"+regexp.QuoteMeta(earlier), line)
	}
	s.admin("PUT /v1/tenants/acme/tags/again", `{"at_tag": "2026-12"}`).refused(api.Conflict)
	s.sqlAt(s.token("acme", `{"past": true}`), "acme@2026-12", sumOfLines).gives("7") // which knows of no other tenant

	later := "acme@" + bodyOf[api.TagList](s.admin("GET /v1/tenants/acme/tags", "").is(http.StatusOK)).Tags[1].UniqueName
	for name, want := range map[string]string{earlier: "100", later: "7"} {
		s.sqlAt(s.AdminToken, name, sumOfLines).gives(want)
		s.backupSums(place, name, want)
	}
	cli.Fails("deleted tenant", "tenant fork", earlier, "first")
	cli.Prints("Created", "tenant undelete --as first", earlier)
	cli.Prints("Created", "tenant fork", later, "second")
	s.sqlAt(s.AdminToken, "first", sumOfLines).gives("100")
	s.sqlAt(s.AdminToken, "second", sumOfLines).gives("7")
	cli.Prints("Deleted the tag", "tag delete --tenant acme --purge", earlier[len("acme@"):])
	s.sqlAt(s.AdminToken, "acme@2026-12", sumOfLines).gives("7")
}

func TestAPendingTagsExportMeetsItsLaterProof(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	place, dir := t.TempDir(), t.TempDir()
	s.book("acme", "100")
	var name string
	for i := 0; name == "" || !regexp.MustCompile(name+" .* pending").MatchString(cli.Prints("", "backup tags", place, "acme")); i++ {
		if name = "try-" + strconv.Itoa(i); i == 10 {
			t.Fatal("each tag was sealed before its backup")
		}
		s.book("acme", "1")
		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
		cli.Prints("Tagged", "tag create --group books", name)
		cli.Prints("", "backup run", place)
	}
	s.migrateBooks("later", "CREATE TABLE later(n)")
	sealed := s.awaitSealed("acme", name)
	s.soon("a later second has begun", func() bool { return s.clusterNow().Sub(sealed.Proof.SignedAt) > time.Second })
	proof, file := filepath.Join(dir, "proof.json"), filepath.Join(dir, "copy.db")
	s.must(os.WriteFile(proof, []byte(cli.Prints("", "tag show --json acme@"+name)), 0o600))
	cli.Prints("Wrote", "backup export", place, "acme@"+name, file)
	cli.Prints("signed that", "tag verify", file, proof, "--key", cli.Prints("", "tag key"))
}

func TestAQueryAtATagLeavesOutOnlyTheTenantsThatWereUnusedAndEmpty(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	s.book("acme", "700")
	s.create("unused", `{"group": "books"}`)
	cli.Prints("Tagged", "tag create first --group books")
	s.book("unused", "1")
	cli.Prints(`^tenant,n\s+acme,700\s*$`, "query --group books --at first", "SELECT sum(cents) n FROM lines")

	cli.Prints("Created", "tenant fork acme copy")
	s.admin("POST /v1/tenants/copy/sleep", "").is(http.StatusOK)
	s.migrateBooks("later", "CREATE TABLE later(n)")
	cli.Prints("Tagged", "tag create second --group books")
	cli.Fails("(?s)copy.*lacks the migration later", "query --group books --at second", sumOfLines)
}
