package tenant

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/settings"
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

func TestAnotherTokensLonePragmaEndsNoNote(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	fails := func(by call.Grant, sql ...string) bool {
		req := request("a", call.PipelineV2, pipeline("", true, sql...))
		req.Grant = by
		return bytes.Contains(must(f.send(req)).Body, []byte(`"error"`))
	}
	named := func(id int) call.Grant {
		return call.Grant{Admin: true, Source: call.Source{Kind: call.NamedToken, Number: id}}
	}
	const off, on, replace = "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON", "REPLACE INTO p VALUES (1)"
	admin, application := call.Grant{Admin: true}, call.Grant{ID: f.head("a").Tenant}
	fails(admin, "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)", replace)
	for i, c := range []struct{ tool, other, ender call.Grant }{
		{named(1), application, named(1)}, {named(1), named(2), admin}, {admin, application, admin}, {admin, named(1), admin},
	} {
		if fails(admin, "INSERT INTO c VALUES (1)") || fails(c.tool, off) || fails(c.other, off) != (c.other == application) || fails(c.other, on) {
			t.Fatal("the set-up failed")
		}
		if !fails(c.tool, replace) {
			t.Errorf("in case %d another token ended the note", i)
		}
		f.expect("a", "SELECT count(*) FROM c", "1")
		end := on
		if c.ender != c.tool {
			end = "PRAGMA /* for all clients */ foreign_keys=ON"
		}
		if fails(c.ender, end) || fails(c.other, replace) {
			t.Errorf("in case %d the note didn't end", i)
		}
		f.expect("a", "SELECT count(*) FROM c", "0")
	}
}

func TestLonePragmasThatKeepComingHoldUpNoCheckpoint(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	alone := func(sql string) { must(f.send(request("a", call.PipelineV2, pipeline("", true, sql)))) }
	const plenty = 30
	var puts atomic.Int64
	f.storage.beforePut.Store(new(func() {
		if puts.Add(1) < plenty {
			alone("INSERT INTO t VALUES (1)")
			alone("PRAGMA foreign_keys=ON")
			alone("PRAGMA foreign_keys=OFF")
		}
	}))
	alone("INSERT INTO t VALUES (1)")
	must(f.send(request("a", call.Checkpoint, "")))
	f.storage.beforePut.Store(nil)
	if n := puts.Load(); n == 0 || n >= plenty {
		t.Errorf("the checkpoint stored %d files", n)
	}
	f.admin("a", call.Sleep, "")
	if cold := must(settings.Describe("a", f.head("a"))); !slices.Equal(cold.LonePragmas, []string{"foreign_keys=OFF"}) {
		t.Errorf("the cold tenant shows %q", cold.LonePragmas)
	}
	alone("PRAGMA foreign_keys=ON")
	if shown := f.admin("a", call.Show, "").LonePragmas; shown != nil {
		t.Errorf("the tenant still shows %q", shown)
	}
}
