package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const (
	addCents = "INSERT INTO e VALUES ('new', 700)"
	amounts  = "SELECT amount FROM e WHERE ref <> 'twice' ORDER BY amount"
	toCents  = "UPDATE e SET amount = amount * 100; CREATE UNIQUE INDEX u ON e(ref)"
)

// startInDollars returns a cluster with one migration, and the tokens of cold tenants that have 5 dollars each.
func startInDollars(t *testing.T, names ...string) (site, map[string]string) {
	s, tokens := startSite(t, devcluster.Config{Coordinators: 1}), map[string]string{}
	s.terminal().With("CREATE TABLE e(ref, amount); INSERT INTO e VALUES ('old', 5)").Prints("", "migrate add - --name first")
	for _, name := range names {
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], amounts).gives("5")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	return s, tokens
}

func (s site) repair(tenant, sql string) {
	s.t.Helper()
	s.send(s.AdminToken, "POST /db/"+tenant+"/v2/pipeline", statements(nil, sql)).gives("")
}

func TestAStuckTenantRefusesItsApplicationsWrites(t *testing.T) {
	t.Parallel()
	s, tokens := startInDollars(t, "acme")
	cli, acme := s.terminal(), tokens["acme"]
	s.repair("acme", "INSERT INTO e VALUES ('twice', 1), ('twice', 1)")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	cli.With(toCents).Prints("", "migrate add - --name cents")

	s.sql(acme, amounts).gives("5")
	s.sql(acme, addCents).refused(api.Conflict).has("migrate retry cents")
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "BEGIN CONCURRENT"} {
		baton := bodyOf[siteResults](s.sql(acme, begin, addCents).is(http.StatusOK)).Baton
		s.send(acme, "POST /v2/pipeline", statements(baton, "COMMIT")).has("STREAM_EXPIRED").has("migrate retry cents")
	}
	s.send(cli.Prints("", "token create app --scope sql"), "POST /db/acme/v2/pipeline", statements(nil, addCents)).refused(api.Conflict)
	cli.Prints(`(?s)acme +cents +UNIQUE.*until they have cents: 1\.`, "migrate status")

	s.admin("POST /v1/tenants/acme/fork", `{"name": "fork"}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/acme/fork", `{"name": "deleted"}`).is(http.StatusCreated)
	s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
	s.admin("POST /v1/tenants/deleted/undelete", "").is(http.StatusCreated)
	for _, name := range []string{"fork", "deleted"} {
		s.sql(s.token(name, ""), addCents).refused(api.Conflict)
		s.admin("DELETE /v1/tenants/"+name, "").is(http.StatusNoContent)
	}

	s.Node(s.show("acme").Writer).Kill()
	write := func() siteReply {
		return s.send(acme, "POST /v2/pipeline", statements(nil, addCents), api.HeaderKey, "across-the-failover")
	}
	reply := write()
	if reply.status == http.StatusGatewayTimeout { // an attempt on its way to the dead writer is in doubt (E4)
		reply.has("migrate retry cents")
		reply = write()
	}
	reply.refused(api.Conflict)
	s.repair("acme", "DELETE FROM e WHERE ref = 'twice'")
	s.admin("POST /v1/migrations/cents/retry", "").is(http.StatusOK)
	s.sql(acme, addCents, amounts).gives("500 700")
}

func TestAHeldTenantWritesOnlyOnceItHasCaughtUpOrStays(t *testing.T) {
	t.Parallel()
	s, tokens := startInDollars(t, "acme")
	cli, acme, before := s.terminal(), tokens["acme"], s.show("acme").TXID
	cli.With(toCents).Prints("", "migrate add - --name cents")
	s.sql(acme, amounts).gives("500")
	s.admin("POST /v1/tenants/acme/fork", fmt.Sprintf(`{"name": "past", "at_txid": %d}`, before)).is(http.StatusCreated)
	s.admin("POST /v1/tenants/acme/restore", fmt.Sprintf(`{"at_txid": %d}`, before)).is(http.StatusOK)
	past := s.token("past", "")
	for _, token := range []string{acme, past} {
		s.sql(token, addCents).refused(api.Conflict).has("--stay")
	}
	cli.Prints("", "migrate release acme")
	s.sql(acme, addCents, amounts).gives("500 700")

	cli.Prints("stays before cents", "migrate release past --stay")
	s.sql(past, "INSERT INTO e VALUES ('new', 7)").gives("")
	s.admin("POST /v1/tenants/past/sleep", "").is(http.StatusOK)
	cli.Prints(`past +cents +staying \(takes`, "migrate retry cents")
	s.sql(past, "INSERT INTO e VALUES ('next', 8)", amounts).gives("5 7 8")
	cli.With("UPDATE e SET amount = amount * 10").Prints(`past +cents +staying\n`, "migrate add - --name mills")
	s.sql(past, "INSERT INTO e VALUES ('mills', 9000)").refused(api.Conflict)
	cli.Prints("", "migrate release past")
	s.sql(past, amounts).gives("5000 7000 8000")
}

func TestAPauseAfterARolloutLetsNoTenantWriteInTheWrongUnits(t *testing.T) {
	t.Parallel()
	s, tokens := startInDollars(t, "canary", "cold", "other")
	cli := s.terminal()
	cli.With(toCents).Prints("", "migrate add - --name cents --tenant canary")
	s.sql(tokens["other"], "INSERT INTO e VALUES ('dollars', 6)").gives("")
	cli.Prints(`until they have cents: 1\.`, "migrate roll-out cents --tenant other")
	s.sql(tokens["canary"], addCents).refused(api.Conflict)
	s.sql(tokens["cold"], "UPDATE e SET amount = 4").gives("")
	s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)

	cli.Prints("", "migrate roll-out cents --percent 100")
	cli.Prints("pause cents --stay", "migrate pause cents")
	s.sql(tokens["cold"], addCents).refused(api.Conflict).has("migrate resume cents")
	s.sql(tokens["other"], addCents, amounts).gives("500 600 700")

	cli.Prints("pause cents --stay", "migrate roll-back cents")
	s.sql(tokens["other"], addCents).refused(api.Conflict)
	cli.Prints("", "migrate pause cents --stay")
	for _, name := range []string{"cold", "other"} {
		s.sql(tokens[name], "INSERT INTO e VALUES ('new', 7)").gives("")
	}
	cli.Prints("", "migrate resume cents")
	s.sql(tokens["other"], addCents).refused(api.Conflict)
	cli.Prints("", "migrate release-all cents")
	s.sql(tokens["cold"], amounts).gives("400 700")
	s.sql(tokens["other"], amounts).gives("500 600 700")
}

func TestAMigrationThatFailsEverywhereStopsNoWrites(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, tokens := startInDollars(t, "acme", "cold", "twins")
	cli := s.terminal()
	write := func(amount int, names ...string) {
		t.Helper()
		for _, name := range names {
			s.sql(tokens[name], fmt.Sprintf("INSERT INTO e VALUES ('%d', %[1]d)", amount)).gives("")
		}
	}
	write(6, "acme", "twins")
	s.repair("twins", "INSERT INTO e VALUES ('twice', 1), ('twice', 1)")
	const typo = `{"name": "cents", "sql": "UPDATE e SET amout = amount * 100"}`
	for range 2 {
		s.admin("POST /v1/migrations", typo).is(http.StatusCreated).has(`"held_by":"cents"`).has(`"failed_everywhere":"cents"`)
	}
	s.admin("POST /v1/migrations", `{"name": "later", "sql": "CREATE TABLE later(n)"}`).is(http.StatusCreated).has(`"held_by":"cents"`)
	write(7, "acme", "cold", "twins")
	cli.With("UPDATE e SET amount = amout * 100").Fails("failed on every tenant", "migrate amend cents -")
	writer := s.show("acme").Writer
	s.Node(writer).Kill()
	cli.Fails("is stored.* "+writer+" didn't answer", "migrate pause cents")
	s.soon("another worker has acme", func() bool { return s.show("acme").Writer != writer })
	cli.Prints(`(?s)paused.*acme +cents .*\(takes writes`, "migrate status")
	write(8, "acme", "cold", "twins")

	cli.With(toCents).Prints("", "migrate amend cents -")
	cli.Fails("failed on some tenants", "migrate resume cents")
	s.sql(tokens["twins"], addCents).refused(api.Conflict) // since others have it now
	s.sql(tokens["acme"], amounts).gives("500 600 700 800")
}

func TestAddingFailsBehindACanaryWhoseFailureIsGone(t *testing.T) {
	t.Parallel()
	s, _ := startInDollars(t, "acme", "canary")
	cli := s.terminal()
	s.repair("canary", "INSERT INTO e VALUES ('twice', 1), ('twice', 1)")
	cli.With(toCents).Fails("failed on every tenant", "migrate add - --name cents --tenant canary")
	s.admin("DELETE /v1/tenants/canary", "").is(http.StatusNoContent)
	cli.With(toCents).Fails("only for some tenants", "migrate add - --name cents")
}

func TestTransactionsAndKeysAcrossTheMomentThatATenantSticks(t *testing.T) {
	t.Parallel()
	s, tokens := startInDollars(t, "acme", "other")
	acme := tokens["acme"]
	keyed := func(key, sql string) siteReply {
		return s.send(acme, "POST /v2/pipeline", statements(nil, sql), api.HeaderKey, key)
	}
	s.sql(tokens["other"], amounts).gives("5")
	s.repair("acme", "INSERT INTO e VALUES ('twice', 1), ('twice', 1)")
	const addDollars = "INSERT INTO e VALUES ('dollars', 6) RETURNING amount"
	keyed("before", addDollars).gives("6")
	open := bodyOf[siteResults](s.sql(acme, "BEGIN CONCURRENT", "INSERT INTO e VALUES ('open', 900)").is(http.StatusOK)).Baton
	s.terminal().With(toCents).Fails("failed on some tenants", "migrate add - --name cents")

	s.send(acme, "POST /v2/pipeline", statements(open, "COMMIT")).has("migrate retry cents")
	for range 2 {
		keyed("before", addDollars).gives("6")
		keyed("after", addCents).refused(api.Conflict)
		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	}
	s.repair("acme", "DELETE FROM e WHERE ref = 'twice'")
	s.admin("POST /v1/migrations/cents/retry", "").is(http.StatusOK)
	keyed("before", addDollars).gives("6")
	keyed("after", addCents).gives("")
	s.sql(acme, amounts).gives("500 600 700")
}

func TestAMigrationIsNoLongerStuckOnceItsStuckTenantIsGone(t *testing.T) {
	t.Parallel()
	s, tokens := startInDollars(t, "branch", "cold")
	cli := s.terminal()
	s.repair("branch", "INSERT INTO e VALUES ('twice', 1), ('twice', 1)")
	cli.With(toCents).Fails("failed on every tenant", "migrate add - --name cents")
	s.admin("DELETE /v1/tenants/branch", "").is(http.StatusNoContent)
	cli.With(toCents).Prints("", "migrate add - --name cents")
	cli.Prints("", "status --wait 30s")
	s.sql(tokens["cold"], addCents, amounts).gives("500 700")
}

func TestTheStatusRecoversByItselfOnceTheStuckTenantIsDeleted(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]string{"kept": "", "purged": " --purge"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startInDollars(t, "branch", "cold")
			cli := s.terminal()
			s.repair("branch", "INSERT INTO e VALUES ('twice', 1), ('twice', 1)")
			cli.With(toCents).Fails("failed on every tenant", "migrate add - --name cents")
			cli.Prints("", "tenant delete branch --yes"+how)
			cli.Prints("", "status --wait 30s")
		})
	}
}
