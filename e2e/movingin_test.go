package e2e

import (
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestMovingIn(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}

	const forward = "CREATE TABLE s(id INTEGER PRIMARY KEY, boss REFERENCES s ON DELETE CASCADE);\nINSERT INTO s VALUES(1,2);\nINSERT INTO s VALUES(2,NULL);\n"
	const laterParent = "BEGIN TRANSACTION;\nCREATE TABLE a(z REFERENCES z, note);\nINSERT INTO \"a\" VALUES(1,'one\r\ntwo');\nCREATE TABLE z(id INTEGER PRIMARY KEY);\nINSERT INTO \"z\" VALUES(1);\n"
	for name, test := range map[string]struct{ script, query, want string }{
		"d1":       {"PRAGMA defer_foreign_keys=TRUE;\n" + forward + "-- end of dump\n", "SELECT count(*) FROM s", "2"},
		"iterdump": {laterParent + "COMMIT;\n", "SELECT hex(note) FROM a", "6F6E650D0A74776F"},
		"dangling": {laterParent + "INSERT INTO \"a\" VALUES(9,'');\nCOMMIT;\n", "SELECT count(*) FROM a", "2"},
		// What follows a long dump has its foreign keys again.
		"then-more": {"PRAGMA defer_foreign_keys=TRUE;\n" + forward + strings.Repeat("INSERT INTO s VALUES(NULL,2);\n", 600) + "DELETE FROM s WHERE id=2;\n", "SELECT count(*) FROM s", "0"},
		"large-blob": {"CREATE TABLE b(note, scan);\nINSERT INTO b VALUES('x''00',X'" + strings.Repeat("0a", 20<<20) + "');\n",
			"SELECT note || length(scan) || hex(substr(scan, -1)) FROM b", "x'00209715200A"},
	} {
		token := s.create(name, "")
		cli.With(test.script).Prints("^$", "shell "+name)
		s.sql(token, test.query).gives(test.want)
	}
	cli.With("BEGIN TRANSACTION;\nINSERT INTO s VALUES(7,99);\nCOMMIT;\n").Fails("FOREIGN KEY", "shell d1")
	s.create("script", "")
	cli.With(forward).Fails("FOREIGN KEY", "shell script")

	s.run("a script that opens like a dump has its keys after its COMMIT, and for an upsert", func(s site) {
		const tables = "BEGIN TRANSACTION;\nCREATE TABLE p(id INTEGER PRIMARY KEY);\nCREATE TABLE c(p REFERENCES p ON UPDATE CASCADE);\n"
		s.create("goes-on", "")
		cli.With(tables+"COMMIT;\nINSERT INTO c VALUES(9);\n").Fails("FOREIGN KEY", "shell goes-on")
		token := s.create("upsert", "")
		cli.With(tables+"INSERT INTO p VALUES(1);\nINSERT INTO c VALUES(1);\nINSERT INTO p VALUES(1) ON CONFLICT DO UPDATE SET id = 7;\nCOMMIT;\n").Prints("^$", "shell upsert")
		s.sql(token, "SELECT p FROM c").gives("7")
	})
	s.run("a D1 dump that was cut loads nothing", func(s site) {
		token := s.create("cut", "")
		for _, rows := range []int{1, 600} {
			start := "PRAGMA defer_foreign_keys=TRUE;\n" + forward + strings.Repeat("INSERT INTO s VALUES(NULL,2);\n", rows)
			for _, last := range []string{"INSERT IN", "INSERT INTO s VALUES(NULL,", "INSERT INTO s VALUES(NULL,2)", "INSERT INTO s VALUES(1,2);", ""} {
				cli.With(start+last).Fails("cut short|UNIQUE", "shell cut")
				s.sql(token, "SELECT count(*) FROM sqlite_schema").gives("0")
			}
		}
	})
	s.run("the statements of a script don't share the limit on results", func(s site) {
		s.create("tight", "")
		s.admin("PUT /v1/tenants/tight/limits", `{"result_bytes": 100000}`).is(http.StatusOK)
		cli.With(strings.Repeat("SELECT hex(zeroblob(30000));\n", 20)).Prints("^0+", "shell tight")
	})
	s.run("standard input is refused if its -wal may have more", func(s site) {
		s.sql(s.create("live", ""), "CREATE TABLE t(n)").is(http.StatusOK)
		cli.Prints("Wrote", "tenant export live live.db")
		path := filepath.Join(cli.Dir, "live.db")
		content, err := os.ReadFile(path)
		s.must(err)
		cli.With(string(content)).Prints("Created", "tenant import piped -")
		content[18], content[19] = 2, 2 // WAL mode
		cli.With(string(content)).Fails("WAL mode", "tenant import lossy -")

		s.must(errors.Join(os.WriteFile(path, content, 0o600), os.WriteFile(path+"-wal", []byte("commits"), 0o600)))
		file, err := os.Open(path)
		s.must(err)
		defer file.Close()
		cli.Redirected(file).Fails("live.db-wal", "tenant import lossy -")
		s.must(os.Remove(path + "-wal"))
		cli.Redirected(file).Prints("Created", "tenant import whole -")
	})
	s.run("an import may be told to take more than the default limit, as a backup's is", func(s site) {
		header := append([]byte("SQLite format 3\x00\x10\x00\x01\x01\x00\x40\x20\x20"), make([]byte, 76)...)
		binary.BigEndian.PutUint32(header[28:], 3_000_000) // pages, or 12 GB
		header[59] = 1                                     // UTF-8
		s.admin("PUT /v1/tenants/huge", string(header)).refused(api.TooLarge)
		s.admin("PUT /v1/tenants/huge?max_bytes=20000000000", string(header)).refused(api.BadDatabase) // let in, and cut short
	})
	s.run("an export can be of the past", func(s site) {
		token := s.create("past", "")
		first := s.sql(token, "CREATE TABLE t(n)", "INSERT INTO t VALUES (1)").is(http.StatusOK).header.Get(api.HeaderTXID)
		s.sql(token, "INSERT INTO t VALUES (2)").is(http.StatusOK)
		cli.Prints("Wrote", "tenant export past past.db --at-txid "+first)
		cli.Prints("Created", "tenant import copy past.db")
		s.sql(s.token("copy", ""), "SELECT group_concat(n) FROM t").gives("1")
		s.admin("GET /v1/tenants/past/export?at_txid=99", "").refused(api.OutOfRange)
		s.admin("GET /v1/tenants/past/export?at_txid=1;", "").refused(api.BadRequest)
		s.admin("GET /v1/tenants/past/export?at_txid=1%2", "").refused(api.BadRequest)
		s.admin("GET /v1/tenants/past/export?txid=1", "").refused(api.BadRequest)
	})
	s.run("a flag means what it says, or is refused", func(s site) {
		token := s.create("flags", "")
		s.sql(token, "CREATE TABLE t(n)").is(http.StatusOK)
		for range 10 {
			s.sql(token, "INSERT INTO t VALUES (1)").is(http.StatusOK)
		}
		cli.Prints("", "tenant fork flags padded --at-txid 010")
		cli.Prints("^9\n$", "shell padded", "SELECT count(*) FROM t")
		cli.Fails("not a size", "tenant limits flags --database 1,5GB")
		cli.Fails("not a size", "tenant limits flags --database 0.5")
		cli.Fails("at least 1s", "tenant token flags --expires-in 0s")
		cli.Prints("", "tenant token flags --expires-in 30d")
		cli.Fails("like 90m", "tenant token flags --expires-in 30")
		cli.Prints("", "audit --since 1d")
		cli.Fails("holds no token", "shell flags --token-file "+os.DevNull, "DELETE FROM t")
	})
	s.run("browsers can call the SQL paths, and no others", func(s site) {
		const allow = "Access-Control-Allow-Origin"
		preflight := s.send("", "OPTIONS /db/d1/v2/pipeline", "", "Origin", "https://app.example").is(http.StatusNoContent).header
		refusal := s.send("", "POST /db/d1/v2/pipeline", "{}", "Origin", "https://app.example").refused(api.Unauthorized).header
		admin := s.send(s.AdminToken, "GET /v1/status", "", "Origin", "https://app.example").header
		if !strings.Contains(preflight.Get("Access-Control-Allow-Headers"), "Authorization") || preflight.Get(allow) != "*" || refusal.Get(allow) != "*" || admin.Get(allow) != "" {
			s.t.Fatal(preflight, refusal, admin)
		}
		for _, path := range []string{"/", "/db/d1/"} {
			offer := []string{"Sec-WebSocket-Key", strings.Repeat("A", 22) + "==", "Sec-WebSocket-Version", "13", "Sec-WebSocket-Protocol", "hrana1"}
			s.send("", "GET "+path, "", offer...).refused(api.BadRequest).has("set the gateway")
			s.send("", "GET "+path, "", append(offer, "Connection", "Upgrade", "Upgrade", "websocket")...).refused(api.BadRequest).has("http://")
		}
	})
}
