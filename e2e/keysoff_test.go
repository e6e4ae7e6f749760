package e2e

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
)

func TestASessionEndsItsNoteAndAPoolsConnectionDoesNot(t *testing.T) {
	t.Parallel()
	s, ctx := startQuerySite(t, devcluster.Config{}), t.Context()
	token := s.create("acme", "")
	s.script("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)")
	for _, script := range []string{"PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=OFF; PRAGMA legacy_alter_table=ON; BEGIN; DELETE FROM c"} {
		session := s.c.Tenant("acme").Session()
		s.must(session.Script(ctx, script))
		during := s.show("acme").LonePragmas
		s.must(session.Close(ctx))
		if after := s.show("acme").LonePragmas; during == nil || after != nil {
			t.Errorf("%s left %q, and its session's close %q", script, during, after)
		}
	}
	session := s.c.Tenant("acme").Session()
	s.must(errors.Join(session.Script(ctx, "PRAGMA foreign_keys=OFF"), session.Script(ctx, "REPLACE INTO p VALUES (1); PRAGMA foreign_keys=ON")))
	if left := s.show("acme").LonePragmas; left != nil {
		t.Errorf("a write and an ON left %q", left)
	}

	pool, err := sql.Open("paddock", s.url()+"/db/acme?authToken="+token)
	s.must(err)
	pool.SetMaxIdleConns(0)
	_, err = pool.ExecContext(ctx, "PRAGMA foreign_keys=OFF")
	_, refusal := pool.ExecContext(ctx, "DELETE FROM p")
	if s.must(errors.Join(err, pool.Close())); !strings.Contains(fmt.Sprint(refusal), "foreign_keys=OFF") {
		t.Errorf("on the pool's next connection, the DELETE gave %v", refusal)
	}
	if left := s.show("acme").LonePragmas; left != nil {
		t.Errorf("the pool's close left %q", left)
	}

	pool = sql.OpenDB(s.c.Tenant("acme").WithToken(token).Connector())
	_, err = pool.ExecContext(ctx, "PRAGMA foreign_keys=OFF; BEGIN; DELETE FROM c")
	if s.must(errors.Join(err, pool.Close())); s.show("acme").LonePragmas != nil {
		t.Error("a connection that was dropped in its transaction has left its note")
	}
}
