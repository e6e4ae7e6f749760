// Package test runs the drop-in SQLite library, and programs that use it, against real clusters.
package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/api"
	"paddock/client"
	faults "paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

const sanitizers = "-fsanitize=address,undefined -fno-sanitize-recover=all"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// output runs a command that must succeed.
func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd.Args[0], err, out)
	}
	return strings.TrimSpace(string(out))
}

// need skips the test unless the command succeeds.
func need(t *testing.T, name string, args ...string) {
	t.Helper()
	devtest.Need(t, name+" "+strings.Join(args, " "), exec.CommandContext(t.Context(), name, args...).Run())
}

func absolute(t *testing.T, path string) string {
	path, err := filepath.Abs(path)
	must(t, err)
	return path
}

// build begins each test. It makes one of the Makefile's files, and returns its path.
func build(t *testing.T, file string, variables ...string) string {
	t.Parallel()
	need(t, "pkg-config", "sqlite3", "libcurl", "libcrypto", "yajl")
	out := t.TempDir()
	path := filepath.Join(out, file)
	output(t, exec.CommandContext(t.Context(), "make", append(variables, "-j2", "-C", "..", "OUT="+out, path)...))
	return path
}

// A rig is the library, and a cluster with the tenant acme behind a proxy.
type rig struct {
	*testing.T
	library string
	dir     string // where programs run
	cluster *devcluster.Cluster
	admin   *client.Client
	proxy   string // its URL
	token   string // for acme alone

	environment []string // of programs, beyond the library's
}

func newRig(t *testing.T, variables ...string) *rig {
	devtest.Long(t)
	return newQuickRig(t, variables...)
}

func newQuickRig(t *testing.T, variables ...string) *rig {
	r := &rig{T: t, library: build(t, "libsqlite3.so.0", variables...), dir: t.TempDir()}
	r.cluster = devtest.Start(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	r.startProxy(faults.Plan{})
	var err error
	r.admin, err = client.New(client.Config{URLs: r.cluster.URLs(), Token: r.cluster.AdminToken})
	must(t, err)
	t.Cleanup(r.admin.Close)
	_, err = r.admin.CreateTenant(t.Context(), "acme")
	must(t, err)
	r.token, err = r.admin.CreateToken(t.Context(), "acme", api.CreateToken{})
	must(t, err)
	return r
}

// startProxy makes a new one the rig's.
func (r *rig) startProxy(plan faults.Plan) {
	file := filepath.Join(r.TempDir(), "plan")
	text, _ := json.Marshal(plan)
	must(r.T, os.WriteFile(file, text, 0o600))
	config := devcluster.Config{Binary: devtest.Binary(r.T), Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+file) }}
	proxy, err := devcluster.StartProxy(r.Context(), config, r.cluster.URLs(), r.cluster.ProxyToken)
	must(r.T, err)
	r.Cleanup(proxy.Close)
	r.proxy = proxy.URL
}

// newLendingRig has a proxy that acts as if a standby were in its zone, so that transactions are lent to that.
func newLendingRig(t *testing.T) *rig {
	r := newRig(t)
	r.startProxy(faults.Plan{Near: 1})
	return r
}

// asAdmin returns the flags that end a command of paddock.
func (r *rig) asAdmin() string {
	return " --url " + r.cluster.URLs()[0] + " --token " + r.cluster.AdminToken
}

func hostOf(url string) string {
	_, host, _ := strings.Cut(url, "://")
	return host
}

// nameAt is the name by which a program opens acme at a server.
func nameAt(url string) string { return "paddock://" + hostOf(url) + "/acme" }

// command prepares a program that has the library, as the manual says.
func (r *rig) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.Context(), name, args...)
	cmd.Dir, cmd.Env = r.dir, append(os.Environ(), "LD_PRELOAD="+r.library, "PADDOCK_TOKEN="+r.token, "PYTHONDONTWRITEBYTECODE=1")
	cmd.Env = append(cmd.Env, r.environment...)
	return cmd
}

// want checks the single text that a query gives, without the library.
func (r *rig) want(sql, want string) {
	r.Helper()
	var got string
	must(r.T, r.admin.Tenant("acme").QueryRow(r.Context(), "SELECT coalesce(CAST(("+sql+") AS TEXT), '')").Scan(&got))
	if got != want {
		r.Errorf("%s gives %q, want %q", sql, got, want)
	}
}

// examples returns a manual page's blocks of code in a language, with the rig's proxy in place of the usual one.
func (r *rig) examples(page, language string) (blocks []string) {
	text, err := os.ReadFile(filepath.Join("../../../docs/applications", page))
	must(r.T, err)
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, strings.ReplaceAll(block[1], "127.0.0.1:7100", hostOf(r.proxy)))
	}
	return blocks
}

func (r *rig) write(name, text string) {
	must(r.T, os.WriteFile(filepath.Join(r.dir, name), []byte(text), 0o600))
}

func matches(t *testing.T, got, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(got) {
		t.Errorf("got\n%s\nwhich doesn't match %s", got, pattern)
	}
}
