package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster"
)

// testdata/drizzle-kit is what drizzle-kit 0.31.11 generates for its Turso dialect: a schema, a column
// that becomes NOT NULL with a default, and then one that changes its type.
func TestDrizzleKitsMigrations(t *testing.T) {
	t.Parallel()
	const (
		folder = "testdata/drizzle-kit"
		rows   = `INSERT INTO users(id, name, email, age) VALUES (5, 'Ann', 'a@x', '41'), (9, 'Bo', 'b@x', NULL); DELETE FROM users WHERE id = 9;
			INSERT INTO posts VALUES ('first', 5, 5);`
	)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	script := func(token, sql string) {
		body, err := json.Marshal(map[string]any{"requests": []any{map[string]string{"type": "sequence", "sql": sql}}})
		s.ok(err)
		s.send(token, "POST /v2/pipeline", string(body)).is(http.StatusOK).gives("")
	}
	migrated := func(token string) {
		s.sql(token, "INSERT INTO users DEFAULT VALUES", "SELECT id, name, quote(age) FROM users").gives("5 Ann 41 10 x NULL")
		s.sql(token, "SELECT id, (SELECT * FROM pragma_integrity_check) FROM posts").gives("first ok")
	}
	files, err := filepath.Glob(folder + "/*.sql")
	s.ok(err)

	byRequests := s.create("by-requests", "")
	for i, file := range files {
		sql, err := os.ReadFile(file)
		s.ok(err)
		script(byRequests, string(sql))
		if i == 0 {
			script(byRequests, rows)
		}
	}
	migrated(byRequests)
	s.admin("DELETE /v1/tenants/by-requests", "").is(http.StatusNoContent)

	sound, nameless := s.create("sound", ""), s.create("nameless", "")
	s.migrate(true, "", "add", files[0])
	script(sound, rows)
	script(nameless, "INSERT INTO users DEFAULT VALUES")
	s.migrate(false, "nameless 0001_required NOT NULL constraint failed: users.name", "add", folder)
	migrated(sound)
	s.sql(nameless, "SELECT quote(name) FROM users INDEXED BY by_name").gives("NULL")
}
