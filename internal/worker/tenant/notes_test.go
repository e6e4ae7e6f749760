package tenant

import (
	"bytes"
	"slices"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/txn"
)

func TestANoteOfAnEarlierReleaseStandsUntilTheOperatorClearsIt(t *testing.T) {
	const ofNamedToken, ofRefusal = "\x01\x00\x00\x00\x00\x09\x00\x00", "\x01\x00\x00\x00\x00\x01\x00\x00"
	t.Run("of a named token", func(t *testing.T) { noteStands(t, ofNamedToken, true) })
	t.Run("of a refusal", func(t *testing.T) { noteStands(t, ofRefusal, false) })
}

func noteStands(t *testing.T, note txn.Notes, bindsOperator bool) {
	f := newFleet(t, 4, Config{})
	must(f.workers[0].provisioner.Empty(f.Context(), "a", Settings{Notes: note}.Encode()))
	must(f.workers[0].Serve(f.Context(), request("a", call.PipelineV2, pipeline("", true, "CREATE TABLE t(n)"))))
	f.settle("a")
	operator, application := call.Grant{Admin: true, Source: call.Source{Kind: call.AdminToken}}, call.Grant{ID: f.head("a").Tenant}
	fails := func(by call.Grant, sql ...string) bool {
		req := request("a", call.PipelineV2, pipeline("", true, sql...))
		req.Grant = by
		return bytes.Contains(must(f.send(req)).Body, []byte(`"error"`))
	}
	if fails(operator, "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)", "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)") {
		t.Fatal("the set-up failed")
	}
	sleep := func() { f.admin("a", call.Sleep, "") }
	for _, between := range []func(){func() { f.kill(0); f.settle("a") }, sleep} {
		between()
		if fails(application, "PRAGMA foreign_keys=ON") || !fails(application, "REPLACE INTO p VALUES (1)") || !fails(application, "DROP TABLE p") {
			t.Error("the writer forgot the note")
		}
		if fails(operator, "BEGIN", "DELETE FROM p", "ROLLBACK") != bindsOperator {
			t.Errorf("the note %q binds the admin token: %t", note, !bindsOperator)
		}
		f.expect("a", "SELECT count(*) FROM c", "1")
	}
	if shown := f.admin("a", call.Show, "").LonePragmas; !slices.Equal(shown, []string{"foreign_keys=OFF"}) {
		t.Errorf("the tenant shows %q", shown)
	}
	fails(operator, "PRAGMA /* for all clients */ foreign_keys=ON")
	sleep()
	fails(application, "DELETE FROM p")
	f.expect("a", "SELECT count(*) FROM c", "0")
}
