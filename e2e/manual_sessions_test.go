package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/yuin/goldmark/ast"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

// A step is a command that a page tells its reader to run, and the output that the page shows.
type step struct{ command, output string }

var saveAs = regexp.MustCompile("as `([^`]+)`:\\s*$")

// steps returns what a page has its reader do. A block of the kind "console" has commands after "$ ",
// each followed by its output. A block whose paragraph ends in "as `NAME`:" is a file to save.
func (p page) steps() (steps []step) {
	for _, block := range nodesOf[*ast.FencedCodeBlock](p.root) {
		content := string(block.Lines().Value(p.source))
		if name := saveAs.FindSubmatch(block.PreviousSibling().Lines().Value(p.source)); name != nil {
			steps = append(steps, step{command: fmt.Sprintf("cat > %s <<'END'\n%sEND", name[1], content)})
		} else if string(block.Language(p.source)) == "console" {
			for _, part := range strings.Split("\n"+content, "\n$ ")[1:] {
				command, output, _ := strings.Cut(part, "\n")
				steps = append(steps, step{command, output})
			}
		}
	}
	return steps
}

// shows says whether the page's output is what was printed. In it, "…" stands for the rest of a line, or if it is alone, for any lines.
func (s step) shows(printed string) bool {
	pattern := regexp.MustCompile("(?m)^…$").ReplaceAllString(regexp.QuoteMeta(strings.TrimSpace(s.output)), "(?s:.*)")
	return regexp.MustCompile("^" + strings.ReplaceAll(pattern, "…", ".*") + "$").MatchString(strings.TrimSpace(printed))
}

// follow runs a page's steps in a folder where `paddock dev` runs on ports of its own.
func follow(t *testing.T, dir, path string) {
	_, manifest := startDev(t, filepath.Join(dir, devcluster.DefaultDir))
	takeSteps(t, dir, readPage(t, filepath.Join(repository, path)).steps(), strings.NewReplacer("http://127.0.0.1:7400", manifest.Nodes[0].URL))
}

// takeSteps runs steps in one shell, with the test's addresses in place of the page's.
func takeSteps(t *testing.T, dir string, steps []step, addresses *strings.Replacer) {
	const separator = "-- end of step --"
	if len(steps) == 0 {
		t.Fatal("the page has no commands")
	}
	script := "set -e\n"
	for _, s := range steps {
		script += addresses.Replace(s.command) + "\necho '" + separator + "'\n"
	}
	programs := t.TempDir()
	if err := os.Symlink(devtest.Binary(t), filepath.Join(programs, "paddock")); err != nil {
		t.Fatal(err)
	}
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	shell.Dir, shell.Env = dir, append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH"), "NO_COLOR=1")
	out, err := shell.CombinedOutput()
	printed := strings.Split(string(out), separator)
	if err != nil {
		t.Fatalf("$ %s\n%s%v", steps[len(printed)-1].command, printed[len(printed)-1], err)
	}
	for i, s := range steps {
		if !s.shows(printed[i]) {
			t.Errorf("$ %s\nprinted:%s\nbut the page shows:\n%s", s.command, printed[i], s.output)
		}
	}
}

// nodeProject returns a folder in which a page's `npm install` has run.
func nodeProject(t *testing.T) string {
	needNode(t, jsClients)
	dir := t.TempDir()
	modules, err := filepath.Abs(filepath.Join(jsClients, "node_modules"))
	if err == nil {
		err = os.Symlink(modules, filepath.Join(dir, "node_modules"))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestManualsQuickStartWorks(t *testing.T) {
	t.Parallel()
	follow(t, nodeProject(t), "docs/quick-start.md")
}

// Addresses in 127/8 stand for the hosts, which are started and stopped as the page says to without the package.
func TestManualsDeploymentServesThroughTheLossOfAZone(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	dir, binary, network := nodeProject(t), devtest.Binary(t), loopbackNetwork()
	hosts, proxy := []string{network + "1", network + "2", network + "3"}, network+"4:7100"
	addresses := strings.NewReplacer("10.1.0.1", hosts[0], "10.2.0.1", hosts[1], "10.3.0.1", hosts[2], "127.0.0.1:7100", proxy)
	steps := readPage(t, filepath.Join(repository, "docs/operating/deploy.md")).steps()
	takeStepsUpTo := func(command string) {
		n := 1 + slices.IndexFunc(steps, func(s step) bool { return strings.Contains(s.command, command) })
		takeSteps(t, dir, steps[:n], addresses)
		steps = steps[n:]
	}

	takeStepsUpTo("fleet plan")
	var running []*process.Process
	for _, host := range hosts {
		running = append(running, startProgram(t, binary, "fleet", "run", "--config", filepath.Join(dir, "fleet/hosts", host), "--dir", filepath.Join(dir, host)))
	}
	takeStepsUpTo("paddock init")
	manifest, err := devcluster.ReadManifest(filepath.Join(dir, "fleet"))
	if err != nil {
		t.Fatal(err)
	}
	s := viaWorker(t, manifest.Nodes[len(manifest.Nodes)-1].URL, manifest.AdminToken)
	waitUntil(t, "all nodes have joined", func() bool { return len(s.nodes()) == len(manifest.Nodes) })
	takeStepsUpTo("> proxy.token")
	token, err := os.ReadFile(filepath.Join(dir, "proxy.token"))
	s.must(err)
	startProgram(t, binary, "proxy", "--listen", proxy, "--proxy-token", strings.TrimSpace(string(token)), "--url", "http://"+strings.Join(hosts, ":7400,http://")+":7400")
	waitUntil(t, "the proxy listens", func() bool {
		conn, err := net.Dial("tcp", proxy)
		return err == nil && conn.Close() == nil
	})
	takeStepsUpTo("node app.mjs")
	s.must(running[0].Stop())
	takeSteps(t, dir, steps, addresses)
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK) // or the last host would wait to hand it over
}

func TestManualsSessionInTheReadmeWorks(t *testing.T) {
	t.Parallel()
	follow(t, t.TempDir(), "README.md")
}
