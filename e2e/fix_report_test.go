package e2e

import (
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// The second call stands for the request that resumes a run, after a worker has died with its answers.
func TestARunOfAFixKnowsItsOwnChanges(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("cold", 1)
	s.addOpen("open", 1)
	fix := api.Fix{Key: "cents", Run: "first", Query: onAll("UPDATE t SET amount = amount * 100")}
	s.fixed(fix, "cold changed 1; open changed 1")
	s.putToSleep("cold")
	s.fixed(fix, "cold changed 1; open changed 1")
	for _, fix.Run = range []string{"second", ""} {
		s.fixed(fix, "cold changed 1 already; open changed 1 already")
	}
	s.queried(onAll(sumOfAmounts), "cold 100; open 100")
}

func TestAFixCannotForgetTheKeysThatItHasBroken(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("a", 1)
	s.script("a", "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)")
	const begin, end = "PRAGMA defer_foreign_keys = on; UPDATE p SET id = 2; ", "PRAGMA defer_foreign_keys = off"
	s.fixed(api.Fix{Key: "k", Query: onAll(begin + end)}, "a SQLITE_CONSTRAINT")
	s.fixed(api.Fix{Key: "k", Query: onAll(begin + "UPDATE c SET p = 2; " + end)}, "a changed 2")
}
