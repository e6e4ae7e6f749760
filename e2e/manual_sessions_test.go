package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/yuin/goldmark/ast"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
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

// shows says whether the page's output is what was printed. In it, "…" stands for the rest of a line.
func (s step) shows(printed string) bool {
	pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(s.output)), "…", ".*")
	return regexp.MustCompile("^" + pattern + "$").MatchString(strings.TrimSpace(printed))
}

// follow runs a page's steps in one shell, in a folder where `paddock dev` runs on ports of its own.
func follow(t *testing.T, dir, path string) {
	const separator = "-- end of step --"
	steps := readPage(t, filepath.Join(repository, path)).steps()
	if len(steps) == 0 {
		t.Fatalf("%s has no commands", path)
	}
	_, manifest := startDev(t, filepath.Join(dir, devcluster.DefaultDir))
	script := "set -e\n"
	for _, s := range steps {
		script += strings.ReplaceAll(s.command, "http://127.0.0.1:7400", manifest.Nodes[0].URL) + "\necho '" + separator + "'\n"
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
			t.Errorf("$ %s\nprinted:%s\nbut %s shows:\n%s", s.command, printed[i], path, s.output)
		}
	}
}

func TestManualsQuickStartWorks(t *testing.T) {
	t.Parallel()
	needNode(t, jsClients)
	dir := t.TempDir()
	modules, err := filepath.Abs(filepath.Join(jsClients, "node_modules"))
	if err == nil {
		err = os.Symlink(modules, filepath.Join(dir, "node_modules")) // in place of the page's `npm install`
	}
	if err != nil {
		t.Fatal(err)
	}
	follow(t, dir, "docs/quick-start.md")
}

func TestManualsSessionInTheReadmeWorks(t *testing.T) {
	t.Parallel()
	follow(t, t.TempDir(), "README.md")
}
