package tenant

import (
	"bytes"
	"testing"

	"paddock/internal/base/call"
)

func TestALonePragmaOutlastsASleepAndAFailover(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	fails := func(sql ...string) bool {
		return bytes.Contains(must(f.send(request("a", call.PipelineV2, pipeline("", true, sql...)))).Body, []byte(`"error"`))
	}
	if fails("CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)", "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)") ||
		fails("PRAGMA foreign_keys=OFF") {
		t.Fatal("the set-up failed")
	}
	sleep := func() { f.admin("a", call.Sleep, "") }
	for _, between := range []func(){func() { f.kill(0); f.settle("a") }, sleep} {
		between()
		if !fails("REPLACE INTO p VALUES (1)") || fails("DROP TABLE p", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "INSERT INTO p VALUES (1)") {
			t.Error("the writer forgot the PRAGMA")
		}
		f.expect("a", "SELECT count(*) FROM c", "1")
	}
	if fails("PRAGMA foreign_keys=ON") {
		t.Error("keys stay off")
	}
	sleep()
	fails("DELETE FROM p")
	f.expect("a", "SELECT count(*) FROM c", "0")
}
