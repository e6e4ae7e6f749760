package e2e

import (
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestAnIssuersTokenOpensNoLaterTenantOfItsName(t *testing.T) {
	t.Parallel()
	p := startProvider(t)
	cli := p.operator()
	cli.Prints("", "issuer add "+p.address+" --audience paddock --tenant-claim org")
	const anns = `{"sub": "ann", "org": "acme"}`
	ann := p.issue("paddock", anns)
	p.create("acme", "")
	p.create("other", "")
	p.sql(ann, "SELECT 1").gives("1") // a user may sign in before the first tenant of a name is made
	cli.Prints("", "tenant revoke acme --subject ann")

	for _, again := range [][2]string{
		{"tenant delete acme", "tenant undelete acme"},
		{"tenant delete acme", "tenant fork other acme"},
		{"tenant delete acme --purge", "tenant create acme"},
	} {
		cli.Prints("", again[0])
		cli.Prints("", again[1])
		p.sql(ann, "SELECT 1").refused(api.Unauthorized)
		p.sql(p.token("acme", ""), "SELECT 1").gives("1")
		ann = p.issue("paddock", anns)
		p.sql(ann, "SELECT 1").gives("1")
	}
}

func TestAChangeOfSchemaIsAuditedEvenIfItsWritersDiskIsLost(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE entries(amount)").gives("")
	app := s.token("acme", `{"subject": "app"}`)
	s.awaitStatus(true, "All is well")
	writer := s.Node(s.show("acme").Writer)
	via := s.through(writer.Name)

	killAll(s.Role(api.RoleStore)) // so that only the writer's disk has the event
	via.send(app, "POST /v2/pipeline", statements(nil, "INSERT INTO entries VALUES (1)"), api.HeaderUser, "ann").gives("")
	txid := via.send(app, "POST /v2/pipeline", statements(nil, "DROP TABLE entries"), api.HeaderUser, "mallory").gives("").header.Get(api.HeaderTXID)
	writer.Kill()
	s.must(writer.Wipe())
	s.startAll(append(s.Role(api.RoleStore), writer))
	s.must(s.WaitReady(t.Context()))
	s.soon("the tenant opens", func() bool { return s.sql(app, "SELECT 1").status == http.StatusOK })
	s.sql(app, "SELECT count(*) FROM sqlite_schema").gives("0")

	byUser := map[string]api.AuditEvent{}
	s.soon("the audit log has the change", func() bool {
		for reply := range s.auditPages("") {
			if reply.status != http.StatusOK {
				return false
			}
			for _, e := range bodyOf[api.AuditPage](reply).Events {
				byUser[e.User] = e
			}
		}
		return byUser["mallory"].Action != ""
	})
	e := byUser["mallory"]
	if e.Action != "SCHEMA" || e.Token != "tenant:acme" || e.Subject != "app" || e.Tenant != "acme" || e.Detail != "txid "+txid+", as the next writer found it" || byUser["ann"].Action != "" {
		t.Errorf("the events are %+v", byUser)
	}
}

func TestARevokedSubjectStaysRevoked(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), payrollSchema, "CREATE TABLE t(v)").gives("")
	ann, bo := s.token("acme", `{"subject": "ann"}`), s.token("acme", `{"subject": "bo", "allow": ["t:insert"]}`)
	s.send(bo, "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES ('first')"), api.HeaderUser, "cy").gives("")
	s.admin("DELETE /v1/tenants/acme/tokens?subject=ann", "").is(http.StatusNoContent)
	check := func() {
		t.Helper()
		s.soon("the tenant opens", func() bool { return s.sql(bo, "SELECT 1").status == http.StatusOK })
		s.sql(bo, "SELECT * FROM payroll").has("lacks the right read on the table payroll")
		s.sql(ann, "SELECT 1").refused(api.Unauthorized).has("ann")
		if by := s.authorsOf("acme")["first"]; by != (api.Author{Subject: "bo", User: "cy"}) {
			t.Errorf("the row is by %+v", by)
		}
	}
	writer := s.Node(s.show("acme").Writer)
	writer.Kill()
	s.start(writer)
	s.must(s.WaitReady(t.Context()))
	check()

	place := t.TempDir()
	s.afterDisaster(place)
	s.AdminToken = s.restoreTerminal().Prints("^paddock-admin-", "backup restore-cluster --keep-tokens", place)
	check()
}
