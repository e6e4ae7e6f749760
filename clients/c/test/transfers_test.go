package test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

// Each application of testdata/transfers keeps its connection, or its pool, and reads lines of a number and a style.
// For each it runs one transaction, which reads and then adds two entries. It answers "ok", "abandoned" or the error.
var styles = []string{
	"plain",
	"nested",    // each entry has a nested transaction, whose error is caught
	"unread",    // as nested, but with no read, so that a lazy BEGIN is sent inside the first entry's
	"careless",  // each entry's error is caught
	"abandoned", // the application rolls it back
}

// A mishap is what happens to the request that it strikes, at each send of it, counting from 0.
type mishap struct {
	name   string
	heals  bool // by a resend, so that the program notices nothing
	lasts  bool // it strikes all later requests too, until the application has answered
	strike func(r *rig, w http.ResponseWriter, req *http.Request, send int, forward http.HandlerFunc)
}

// giveUp answers as a gateway might, in a way after which the library sends no more. That saves waiting out its patience.
func giveUp(w http.ResponseWriter) { http.Error(w, "no such route", http.StatusNotFound) }

// cancel has the writer roll back whatever is open.
func (r *rig) cancel() {
	if err := r.admin.Call(r.Context(), http.MethodPost, "/v1/tenants/acme/cancel", api.Cancel{All: true}, &api.Activity{}); err != nil {
		r.Error(err)
	}
}

var mishaps = []mishap{
	{name: "refused", strike: func(_ *rig, w http.ResponseWriter, req *http.Request, _ int, forward http.HandlerFunc) {
		req.Header.Set("Authorization", "Bearer wrong")
		forward(w, req)
	}},
	{name: "rolled back before it", strike: func(r *rig, w http.ResponseWriter, req *http.Request, _ int, forward http.HandlerFunc) {
		r.cancel()
		forward(w, req)
	}},
	{name: "lost before it arrives", strike: func(_ *rig, w http.ResponseWriter, _ *http.Request, _ int, _ http.HandlerFunc) { giveUp(w) }},
	{name: "lost after it has run", strike: func(_ *rig, w http.ResponseWriter, req *http.Request, _ int, forward http.HandlerFunc) {
		forward(httptest.NewRecorder(), req)
		giveUp(w)
	}},
	{name: "lost after it has run, with all that follow", lasts: true,
		strike: func(_ *rig, w http.ResponseWriter, req *http.Request, send int, forward http.HandlerFunc) {
			if send == 0 {
				forward(httptest.NewRecorder(), req)
			}
			giveUp(w)
		}},
	{name: "lost after it has run, and then refused", strike: func(_ *rig, w http.ResponseWriter, req *http.Request, send int, forward http.HandlerFunc) {
		if send == 0 {
			forward(httptest.NewRecorder(), req)
			panic(http.ErrAbortHandler)
		}
		req.Header.Set("Authorization", "Bearer wrong")
		forward(w, req)
	}},
	{name: "lost once each way", heals: true, strike: func(_ *rig, w http.ResponseWriter, req *http.Request, send int, forward http.HandlerFunc) {
		switch send {
		case 0:
		case 1:
			forward(httptest.NewRecorder(), req)
		default:
			forward(w, req)
			return
		}
		panic(http.ErrAbortHandler)
	}},
}

// A saboteur stands before the proxy, and has a mishap strike one request.
type saboteur struct {
	*rig
	proxy string

	mu     sync.Mutex
	mishap *mishap
	spared int    // requests that are yet to pass first
	key    string // of the one that it has struck
	body   string
	sends  int
}

func (s *saboteur) forward(w http.ResponseWriter, req *http.Request) {
	onward, _ := http.NewRequestWithContext(s.Context(), req.Method, s.proxy+req.URL.Path, req.Body)
	onward.Header, onward.ContentLength = req.Header, req.ContentLength
	resp, err := http.DefaultClient.Do(onward)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer resp.Body.Close()
	w.WriteHeader(resp.StatusCode)
	_, _ = io.Copy(w, resp.Body)
}

func (s *saboteur) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	body, _ := io.ReadAll(req.Body)
	req.Body = io.NopCloser(bytes.NewReader(body))
	s.mu.Lock()
	defer s.mu.Unlock()
	key := req.Header.Get("Idempotency-Key")
	if s.spared--; s.mishap != nil && s.spared == -1 {
		s.key, s.body = key, string(body)
	}
	if s.key == "" || key != s.key && !s.mishap.lasts {
		s.forward(w, req)
		return
	}
	s.sends++
	s.mishap.strike(s.rig, w, req, s.sends-1, s.forward)
}

// arm returns the body of the request that the last mishap struck, if it did.
func (s *saboteur) arm(m *mishap, spared int) (struck string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	struck = s.body
	s.mishap, s.spared, s.key, s.body, s.sends = m, spared, "", "", 0
	return struck
}

// sabotage puts a saboteur in the proxy's place, and gives the rig the applications and their tables.
func (r *rig) sabotage() *saboteur {
	r.shell(nameAt(r.proxy), "CREATE TABLE accounts(id INTEGER PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);",
		"CREATE TABLE entries(id INTEGER PRIMARY KEY, transfer INTEGER, account_id INTEGER, cents INTEGER);")
	s := &saboteur{rig: r, proxy: r.proxy}
	server := httptest.NewServer(s)
	r.Cleanup(server.Close)
	r.proxy = server.URL
	r.environment = append(r.environment, "NAME="+nameAt(r.proxy))
	must(r.T, os.CopyFS(r.dir, os.DirFS("testdata/transfers")))
	return s
}

// An application makes the transfers that it is asked for.
type application struct {
	*rig
	in         io.Writer
	out        *bufio.Scanner
	complaints strings.Builder
	cmd        *exec.Cmd
	transfers  int
}

func (r *rig) startApplication(name string, args ...string) *application {
	a := &application{rig: r, cmd: r.command(name, args...)}
	a.cmd.Stderr = &a.complaints
	in, _ := a.cmd.StdinPipe()
	out, _ := a.cmd.StdoutPipe()
	a.in, a.out = in, bufio.NewScanner(out)
	must(r.T, a.cmd.Start())
	r.Cleanup(func() { _, _ = in.Close(), a.cmd.Wait() })
	return a
}

// transfer returns what the application says, and how many entries it has left.
func (a *application) transfer(style string) (said string, entries int) {
	a.transfers++
	_, _ = fmt.Fprintln(a.in, a.transfers, style)
	if !a.out.Scan() {
		a.Fatalf("the application has ended: %v\n%s", a.cmd.Wait(), &a.complaints)
	}
	must(a.T, a.admin.Tenant("acme").QueryRow(a.Context(), "SELECT count(*) FROM entries WHERE transfer = ?", a.transfers).Scan(&entries))
	return a.out.Text(), entries
}

var (
	// A transaction that has begun is said to be lost. Until then, the error is the refusal itself.
	unapplied = regexp.MustCompile(`STREAM_EXPIRED|UNAUTHORIZED|not Paddock's`)
	mayCommit = regexp.MustCompile(`(?i)"sql":"(commit|release)`)
	setsKeys  = regexp.MustCompile(`(?i)"sql":"pragma (defer_)?foreign_keys =`)
)

// agrees says whether a transfer has left what the application was told.
func agrees(style, said string, entries int, struck string, m *mishap) bool {
	switch {
	case said == "ok":
		return entries == 2 && style != "abandoned"
	case said == "abandoned":
		return entries == 0 && style == "abandoned"
	case struck == "" || m.heals:
		return false
	case strings.Contains(said, "OUTCOME_UNKNOWN"):
		return (entries == 0 || entries == 2) && (mayCommit.MatchString(struck) || style == "unkeyed" && setsKeys.MatchString(struck))
	}
	return entries == 0 && unapplied.MatchString(said)
}

// failEachRequest has each mishap strike each request of each style in turn. The same connection must then have real
// transactions again: one that is rolled back leaves nothing, and one that commits is whole.
func (s *saboteur) failEachRequest(styles []string, name string, args ...string) {
	app := s.startApplication(name, args...)
	recovers := func(after string) {
		for _, style := range []string{"abandoned", "plain"} {
			if said, entries := app.transfer(style); !agrees(style, said, entries, "", nil) {
				s.Fatalf("after %s, the next %s transfer has %d entries, and says: %s", after, style, entries, said)
			}
		}
	}
	recovers("the start")
	strikes := 0
	for _, style := range styles {
		for _, m := range mishaps {
			for spared := 0; ; spared++ {
				s.arm(&m, spared)
				said, entries := app.transfer(style)
				struck := s.arm(nil, 0)
				what := fmt.Sprintf("a %s transfer whose request %s was %s", style, struck, m.name)
				if !agrees(style, said, entries, struck, &m) {
					s.Fatalf("%s has %d entries, and says: %s", what, entries, said)
				}
				if struck == "" {
					break
				}
				if strikes++; strings.Contains(struck, `"BEGIN`) {
					s.cancel() // a transaction whose baton was lost would keep the turn for 5 s
				}
				recovers(what)
			}
		}
	}
	if s.Logf("%d requests were struck", strikes); strikes < 3*len(styles)*len(mishaps) {
		s.Error("that is too few")
	}
}

// This is the quick part of the next.
func TestNestedTransactionsBearAFaultAtEachRequest(t *testing.T) {
	need(t, "/usr/bin/python3", "-c", "import sqlite3")
	newQuickRig(t, "CFLAGS=-O0").sabotage().failEachRequest([]string{"nested"}, "/usr/bin/python3", "with_sqlite3.py")
}

func TestEachFrameworkBearsAFaultAtEachRequest(t *testing.T) {
	for name, command := range map[string]func(r *rig) []string{
		"sqlite3":              func(*rig) []string { return []string{"/usr/bin/python3", "with_sqlite3.py"} },
		"sqlite3 by savepoint": func(*rig) []string { return []string{"BY_SAVEPOINT=1", "/usr/bin/python3", "with_sqlite3.py"} },
		"SQLAlchemy":           func(r *rig) []string { return []string{r.setUpSQLAlchemy(), "with_sqlalchemy.py"} },
		"SQLAlchemy's pool":    func(r *rig) []string { return []string{"POOLED=1", r.setUpSQLAlchemy(), "with_sqlalchemy.py"} },
		"SQLAlchemy's start": func(r *rig) []string {
			return []string{"POOLED=1", "FRESH=1", r.setUpSQLAlchemy(), "with_sqlalchemy.py"}
		},
		"SQLAlchemy's first write": func(r *rig) []string {
			return []string{"BLIND=1", r.setUpSQLAlchemy(), "with_sqlalchemy.py"}
		},
		"Django":              func(r *rig) []string { return []string{r.setUpDjango(), "with_django.py"} },
		"Eloquent":            func(r *rig) []string { return []string{r.setUpEloquent(), "with_eloquent.php"} },
		"Active Record":       func(r *rig) []string { return []string{r.setUpActiveRecord(), "with_active_record.rb"} },
		"JDBC":                func(r *rig) []string { return append(r.setUpJDBC("Transfers.java"), "Transfers", "DEFERRED") },
		"JDBC with IMMEDIATE": func(r *rig) []string { return append(r.setUpJDBC("Transfers.java"), "Transfers", "IMMEDIATE") },
		"the shell":           func(*rig) []string { return []string{"sh", "with_shell.sh"} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newLendingRig(t)
			r.sabotage().failEachRequest(styles, "env", command(r)...)
		})
	}
}

// The style "unkeyed" is a migration that turns foreign keys off around its transaction. An abandoned transfer checks that they are on.
func TestAMigrationLeavesKeysOnAfterAFaultAtEachRequest(t *testing.T) {
	for file, setUp := range map[string]func(*rig) string{"with_eloquent.php": (*rig).setUpEloquent, "with_active_record.rb": (*rig).setUpActiveRecord} {
		t.Run(file, func(t *testing.T) {
			r := newLendingRig(t)
			r.sabotage().failEachRequest([]string{"unkeyed"}, setUp(r), file)
		})
	}
}

func TestOnAConnectionThatHasEndedTheStatementAfterABeginFails(t *testing.T) {
	r := newRig(t)
	need(t, "/usr/bin/python3", "-c", "import sqlite3")
	r.sabotage().arm(&mishap{strike: func(_ *rig, w http.ResponseWriter, _ *http.Request, _ int, _ http.HandlerFunc) { giveUp(w) }}, 0)
	matches(t, output(t, r.command("/usr/bin/python3", "-c", `import os, sqlite3
db = sqlite3.connect(os.environ["NAME"], isolation_level=None)
for sql in "DELETE FROM accounts", "PRAGMA foreign_keys=ON", "BEGIN", "DELETE FROM accounts", "COMMIT":
    try:
        db.execute(sql)
        print("ok")
    except sqlite3.Error as error:
        print(error)`)), `^OUTCOME_UNKNOWN.*\nok\nok\n.*has ended.*\n.*has ended.*$`)
	r.want("SELECT count(*) FROM accounts", "2")
}

func TestATransactionCanBeginAfterAConflict(t *testing.T) {
	r := newRig(t)
	need(t, "/usr/bin/python3", "-c", "import sqlite3")
	devtest.Terminal{T: t}.Prints("", "tenant limits acme --concurrent"+r.asAdmin())
	r.shell(nameAt(r.proxy), "CREATE TABLE t(a); INSERT INTO t VALUES (0);")
	matches(t, output(t, r.command("/usr/bin/python3", "-c", `import sqlite3, sys
both = [sqlite3.connect(sys.argv[1], timeout=0) for _ in range(2)]
for sql in "SELECT 1", "SELECT a FROM t":
    for db in both:
        db.execute("BEGIN IMMEDIATE")
        db.execute(sql).fetchall()
        db.execute("UPDATE t SET a = a + 1")
    for db in both:
        try:
            db.commit()
        except sqlite3.OperationalError as error:
            print(error.sqlite_errorname)
both[1].execute("BEGIN IMMEDIATE")
both[1].execute("UPDATE t SET a = a + 10")
both[1].commit()`, nameAt(r.proxy))), `^SQLITE_BUSY\w*$`)
	r.want("SELECT a FROM t", "13")
}
