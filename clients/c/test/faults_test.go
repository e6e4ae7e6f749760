package test

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/api"
)

// A fault is given a request's body, and the proxy's answer to it. It answers in the proxy's place.
type fault func(w http.ResponseWriter, request, answer []byte)

func pass(w http.ResponseWriter, _, answer []byte) { _, _ = w.Write(answer) }

// gateway returns a server in front of the proxy, which has yet to be started.
func (r *rig) gateway(answer fault) *httptest.Server {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		onward, _ := http.NewRequestWithContext(req.Context(), req.Method, r.proxy+req.URL.Path, bytes.NewReader(body))
		onward.Header = req.Header
		resp, err := http.DefaultClient.Do(onward)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer resp.Body.Close()
		got, _ := io.ReadAll(resp.Body)
		if resp.StatusCode != http.StatusOK {
			w.WriteHeader(resp.StatusCode)
			_, _ = w.Write(got)
			return
		}
		answer(w, body, got)
	}))
	s.Config.ErrorLog = log.New(io.Discard, "", 0)
	r.Cleanup(s.Close)
	return s
}

// through returns acme's name at a new gateway.
func (r *rig) through(answer fault) string {
	s := r.gateway(answer)
	s.Start()
	return nameAt(s.URL)
}

// on has a fault strike only the requests that contain the text.
func on(text string, f fault) fault {
	return func(w http.ResponseWriter, request, answer []byte) {
		if bytes.Contains(request, []byte(text)) {
			f(w, request, answer)
		} else {
			pass(w, request, answer)
		}
	}
}

// once has a fault strike only the first send of each request.
func once(f fault) fault {
	var seen sync.Map
	return func(w http.ResponseWriter, request, answer []byte) {
		if _, again := seen.LoadOrStore(string(request), true); again {
			pass(w, request, answer)
		} else {
			f(w, request, answer)
		}
	}
}

func refuse(status int, body string) fault {
	return func(w http.ResponseWriter, _, _ []byte) { http.Error(w, body, status) }
}

// failWith gives the statement an error of its own, and leaves its stream as it is.
func failWith(code, message string) fault {
	return func(w http.ResponseWriter, _, answer []byte) {
		_, baton, _ := bytes.Cut(answer, []byte(`"baton":`))
		_, _ = fmt.Fprintf(w, `{"results":[{"type":"error","error":{"code":%q,"message":%q}}],"baton":%s`, code, message, baton)
	}
}

func TestARequestWhoseAnswerIsLostAppliesOnce(t *testing.T) {
	r := newRig(t)
	r.shell(nameAt(r.proxy), "CREATE TABLE t(a);")
	for name, f := range map[string]fault{
		"a hang-up":         func(http.ResponseWriter, []byte, []byte) { panic(http.ErrAbortHandler) },
		"a gateway's error": refuse(http.StatusBadGateway, "<h1>Bad gateway</h1>"),
		"an unknown outcome": refuse(http.StatusGatewayTimeout,
			`{"code":"OUTCOME_UNKNOWN","message":"lost","error":"OUTCOME_UNKNOWN: lost"}`),
		"half an answer": func(w http.ResponseWriter, _, answer []byte) {
			_, _ = w.Write(answer[:len(answer)*2/3])
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		got := r.shell(r.through(once(f)), "DELETE FROM t;", "INSERT INTO t VALUES (1), (2) RETURNING a;",
			"BEGIN;", "INSERT INTO t VALUES (4);", "UPDATE t SET a = a * 10;", "COMMIT;", "SELECT a FROM t;")
		if got != "1\n2\n10\n20\n40" {
			t.Errorf("after %s, the shell printed\n%s", name, got)
		}
	}
}

func TestAConnectionInDoubtGoesNoFurther(t *testing.T) {
	r := newRig(t)
	r.shell(nameAt(r.proxy), "CREATE TABLE t(a);")
	endEarly := func(w http.ResponseWriter, _, answer []byte) {
		before, _, _ := bytes.Cut(answer, []byte(`"affected_row_count"`))
		_, _ = w.Write(before)
	}
	got := r.shell(r.through(on("(1)", endEarly)), "INSERT INTO t VALUES (1);", "INSERT INTO t VALUES (2);")
	matches(t, got, `^.*line 1: OUTCOME_UNKNOWN.*\n.*line 2: paddock: this connection has ended.*$`)

	// A refusal doesn't show that an earlier send has failed too.
	var sends atomic.Int64
	got = r.shell(r.through(func(w http.ResponseWriter, request, answer []byte) {
		if sends.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		refuse(http.StatusUnauthorized, `{"code":"UNAUTHORIZED","message":"no","error":"UNAUTHORIZED: no"}`)(w, request, answer)
	}), "INSERT INTO t VALUES (3);")
	matches(t, got, `OUTCOME_UNKNOWN: the statement may or may not have been applied \(10\)$`) // with no cause, which Laravel might act on

	// A query that is cut short gives no rows. Inside a transaction, it loses that.
	got = r.shell(r.through(on("SELECT a", endEarly)), "SELECT a FROM t;", "BEGIN;", "INSERT INTO t VALUES (4);", "SELECT a FROM t;", "COMMIT;")
	matches(t, got, `^.*line 1: .*cut short.*\n.*line 4: .*cut short.*\n.*line 5: .*will never commit.*$`)
	r.want("SELECT group_concat(a) FROM t", "1,3")

	// A cursor, whose lines are each whole, gives no rows either.
	_, err := r.admin.SetLimits(r.Context(), "acme", api.Limits{ResultBytes: 1 << 20})
	must(t, err)
	cut := r.through(func(w http.ResponseWriter, _, answer []byte) {
		before, _, _ := bytes.Cut(answer, []byte(`{"type":"step_end"`))
		_, _ = w.Write(before)
	})
	const large = "WITH n(i) AS (VALUES (1) UNION SELECT i + 1 FROM n LIMIT 100000) SELECT i FROM n;"
	matches(t, r.shell(cut, large), `^.*line 1: .*cut short.*$`)

	// A write that brings its BEGIN can't have committed.
	got = r.shell(r.through(on("(5)", endEarly)), "BEGIN;", "INSERT INTO t VALUES (5);", "COMMIT;")
	matches(t, got, `^.*line 2: .*cut short.*\n.*line 3: .*will never commit.*$`)
	r.want("SELECT group_concat(a) FROM t", "1,3")
}

func TestAResultThatAMoveCutsShortGivesEachRowOnce(t *testing.T) {
	r := newRig(t)
	_, err := r.admin.SetLimits(r.Context(), "acme", api.Limits{ResultBytes: 1 << 20})
	must(t, err)
	moved := func(w http.ResponseWriter, _, answer []byte) {
		before, _, cut := bytes.Cut(answer, []byte(`{"type":"step_end"`))
		if _, _ = w.Write(before); cut {
			_, _ = io.WriteString(w, `{"type":"error","error":{"code":"UNAVAILABLE","message":"the tenant has moved"}}`+"\n")
		}
	}
	const large = "WITH n(i) AS (VALUES (1) UNION SELECT i + 1 FROM n LIMIT 100000) SELECT i FROM n;"
	if got := strings.Fields(r.shell(r.through(once(moved)), large)); len(got) != 100000 {
		t.Errorf("a result that is taken whole has %d words, and ends in %s", len(got), got[len(got)-1])
	}
}

func TestATransactionThatHasWrittenIsLostIfItIsBusy(t *testing.T) {
	r := newRig(t)
	name := r.through(on("(2)", failWith("SQLITE_BUSY", "database is locked")))
	got := r.shell(name, "CREATE TABLE t(a);", "BEGIN;", "INSERT INTO t VALUES (1);", "INSERT INTO t VALUES (2);", "COMMIT;")
	matches(t, got, `^.*line 4: database is locked.*\n.*line 5: STREAM_EXPIRED.*$`)
	r.want("SELECT count(*) FROM t", "0")
}

func TestAStampThatIsRefusedLeavesNoDoubt(t *testing.T) {
	r := newRig(t)
	name := r.through(refuse(http.StatusGatewayTimeout, `{"code":"KEY_EXPIRED","message":"too far ahead","error":"KEY_EXPIRED"}`))
	matches(t, r.shell(name, "CREATE TABLE t(a);"), `^.*KEY_EXPIRED: too far ahead.*$`)
}

func TestTheShellFailsWhereItWouldIgnoreAnError(t *testing.T) {
	r := newRig(t)
	r.shell(nameAt(r.proxy), "CREATE TABLE a AS SELECT 500 AS cents; CREATE TABLE b(c);")
	var first sync.Once
	cancelled := r.through(on("FROM a", func(w http.ResponseWriter, request, answer []byte) {
		first.Do(r.cancel)
		pass(w, request, answer)
	}))
	timedOut := r.through(on("FROM a", failWith("SQL_TIMEOUT", "too slow")))
	for want, args := range map[string][]string{
		"too slow":              {timedOut, ".dump"},
		"STREAM_EXPIRED":        {cancelled, ".dump"},
		"sha3":                  {nameAt(r.proxy), ".sha3sum"},
		"table_column_metadata": {nameAt(r.proxy), ".parameter set :cents 750", "UPDATE a SET cents = :cents"},
	} {
		var complaints strings.Builder
		cmd := r.command("/usr/bin/sqlite3", args...)
		if cmd.Stderr = &complaints; cmd.Run() == nil {
			t.Errorf("%s has exited with 0", args[1])
		}
		matches(t, complaints.String(), want)
	}
	r.want("SELECT cents FROM a", "500")
	output(t, r.command("/usr/bin/sqlite3", nameAt(r.proxy), ".dump", ".tables"))
}

func TestATooLargeStatementInATransactionLeavesNoDoubt(t *testing.T) {
	r := newRig(t)
	large := "INSERT INTO t VALUES ('" + strings.Repeat("x", api.MaxRequestBytes) + "');"
	got := r.shell(nameAt(r.proxy), "CREATE TABLE t(a);", "BEGIN;", "INSERT INTO t VALUES (1);", large, "COMMIT;")
	matches(t, got, `^.*line 4: .*STREAM_EXPIRED.*TOO_LARGE.*\n.*line 5: STREAM_EXPIRED.*TOO_LARGE.*$`)
	r.want("SELECT count(*) FROM t", "0")
}

func TestAnImportWhoseCommitIsLost(t *testing.T) {
	r := newRig(t)
	r.shell(nameAt(r.proxy), "CREATE TABLE customers(name);")
	r.write("customers.csv", "A\nlast\n")
	name := r.through(on(`"last"`, func(w http.ResponseWriter, request, answer []byte) {
		if _, err := r.admin.SleepTenant(r.Context(), "acme"); err != nil {
			t.Error(err)
		}
		pass(w, request, answer)
	}))
	out, err := r.command("/usr/bin/sqlite3", name, ".import --csv customers.csv customers").CombinedOutput()
	if err == nil {
		t.Error("the program has exited with 0")
	}
	matches(t, string(out), `^Error: STREAM_EXPIRED.*\n$`)
	r.want("SELECT count(*) FROM customers", "0")

	// In a script's own transaction, the import sends no COMMIT.
	out, err = r.command("/usr/bin/sqlite3", "-bail", name, "BEGIN", ".import --csv customers.csv customers", "COMMIT").CombinedOutput()
	if err == nil {
		t.Error("the program has exited with 0 after its own COMMIT")
	}
	matches(t, string(out), `STREAM_EXPIRED`)
	r.want("SELECT count(*) FROM customers", "0")
}

func TestAFailoverIsAnErrorForWhateverItLoses(t *testing.T) {
	r := newRig(t)
	var first sync.Once
	got := r.shell(r.through(on("'kill now'", func(w http.ResponseWriter, request, answer []byte) {
		first.Do(r.killWriter)
		pass(w, request, answer)
	})),
		"CREATE TABLE t(a); PRAGMA recursive_triggers=ON;", "BEGIN;", "INSERT INTO t VALUES ('kill now');",
		"INSERT INTO t VALUES (2);", "COMMIT;", "ROLLBACK;", "PRAGMA recursive_triggers;")
	matches(t, got, `^.*line 4: STREAM_EXPIRED.*\n.*line 5: STREAM_EXPIRED.*\n1$`)
	r.want("SELECT count(*) FROM t", "0")

	// A temporary table hides a real one, which must not get its rows.
	got = r.shell(r.through(on("'kill now'", func(w http.ResponseWriter, request, answer []byte) {
		r.killWriter()
		pass(w, request, answer)
	})), "CREATE TEMP TABLE t(a);", "INSERT INTO t VALUES ('kill now');", "INSERT INTO t VALUES (2);", "INSERT INTO t VALUES (3);")
	matches(t, got, `^.*line 3: STREAM_EXPIRED.*\n.*line 4: .*has ended.*$`)
	r.want("SELECT count(*) FROM t", "0")
}

func TestAStatementTakesOneRoundTrip(t *testing.T) {
	r := newRig(t)
	need(t, "/usr/bin/python3", "-c", "import sqlite3")
	var requests atomic.Int64
	name := r.through(func(w http.ResponseWriter, request, answer []byte) {
		requests.Add(1)
		pass(w, request, answer)
	})
	output(t, r.command("/usr/bin/python3", "-c", strings.Join([]string{
		"import sqlite3, sys",
		"db = sqlite3.connect(sys.argv[1])",
		"db.execute('CREATE TABLE t(a)')",
		"assert db.execute('INSERT INTO t VALUES (?)', [5]).lastrowid == 1", // with a BEGIN
		"db.commit()",
		"assert db.execute('SELECT * FROM t WHERE a = ?', [5]).fetchall() == [(5,)]",
		"assert db.execute('SELECT count(*) FROM t').fetchall() == [(1,)]",
		"db.executescript('BEGIN; COMMIT')", // which needs no server
		"db.close()",
	}, "\n"), name))
	if n := requests.Load(); n != 5 {
		t.Errorf("five statements and a BEGIN took %d requests", n)
	}
}

func TestAQueryIsDescribedOnlyOnce(t *testing.T) {
	r := newRig(t, sanitized)
	var described atomic.Int64
	s := r.gateway(func(w http.ResponseWriter, request, answer []byte) {
		described.Add(int64(bytes.Count(request, []byte(`"describe"`))))
		pass(w, request, answer)
	})
	s.Start()
	behind := *r
	behind.proxy = s.URL
	behind.runC("described")
	if n := described.Load(); n != 6 {
		t.Errorf("it asked for %d descriptions", n)
	}
}

func TestAnyFramingOfAnAnswerIsRead(t *testing.T) {
	r := newRig(t)
	raw := func(format string) fault {
		return func(w http.ResponseWriter, _, answer []byte) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			for _, b := range fmt.Appendf(nil, format, len(answer), answer) {
				_, _ = conn.Write([]byte{b})
			}
		}
	}
	const read, refused = `^1\n2$`, `^.*line 1: .*no answer.*\n.*line 2: .*no answer.*$`
	for format, want := range map[string]string{
		"HTTP/1.0 200 OK\r\nX: %d\r\n\r\n%s": read,
		"HTTP/1.1 103 Early Hints\r\nContent-Length: 1\r\n\r\nHTTP/1.1 200 OK\r\nconnection: Close\r\ncontent-length:%d \r\n\r\n%s": read,
		"HTTP/1.1 200\nTransfer-Encoding: Chunked\nX: " + strings.Repeat("x", 200) + "\n\n%X;a=b\r\n%s\r\n0\r\nX: y\r\n\r\n":        read,
		"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: %d\r\n\r\n%s":                                                      refused,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\nX: %d\r\n\r\n%s":                                                             refused,
		"SSH-2.0 %d\r\n%s": refused,
	} {
		matches(t, r.shell(r.through(raw(format)), "SELECT 1;", "SELECT 2;"), want)
	}
}

func TestTLSChecksTheCertificate(t *testing.T) {
	r := newRig(t)
	s := r.gateway(pass)
	s.StartTLS()
	r.write("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw})))
	name := nameAt(s.URL) + "?tls=1"
	matches(t, r.shell(name+"&ca_file=ca.pem", "SELECT 42;"), `^42$`)
	long := strings.Repeat("x", 10<<20)
	if got := r.shell(name+"&ca_file=ca.pem", "SELECT '"+long+"' AS a;", "SELECT 1;"); got != long+"\n1" {
		t.Errorf("a long text came back as %d bytes: %.200s", len(got), got)
	}
	matches(t, r.shell(name, "SELECT 42;"), `certificate problem`)
	matches(t, r.shell(strings.Replace(name, "127.0.0.1", "localhost", 1)+"&ca_file=ca.pem", "SELECT 42;"), `subject name`)
}
