// Package packaging tests that Paddock and its clients can be installed as the manual says.
package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// shell runs a script that must succeed, and returns its output.
func shell(t *testing.T, dir, script string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(t.Context(), "bash", append([]string{"-ec", script, "bash"}, args...)...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s\n%v:\n%s%s", script, err, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}

// publish puts the checkout's files in a new repository, which git then takes for the manual's URL. Git may reach nothing else.
const publish = `
export GIT_CONFIG_GLOBAL=$PWD/gitconfig
git config --global user.name test
git config --global user.email test@example.com
git config --global protocol.allow never
git config --global protocol.file.allow always
git config --global "url.file://$PWD/.insteadOf" https://git.example.com/you/
git init --quiet --bare --initial-branch main paddock.git
git -C "$1" --git-dir "$PWD/paddock.git" --work-tree . add go.mod go.sum api client clients/js internal
git -C "$1" --git-dir "$PWD/paddock.git" --work-tree . commit --quiet --message Paddock
`

// installAndRun follows a page's section "Install" in a copy of an application from testdata, and runs that against a cluster.
func installAndRun(t *testing.T, page, application, before, run string) string {
	checkout, err := filepath.Abs("..")
	must(t, err)
	text, err := os.ReadFile(filepath.Join(checkout, page))
	must(t, err)
	commands := regexp.MustCompile("(?s)\n## Install\n.*?```sh\n(.*?)```").FindSubmatch(text)
	if commands == nil {
		t.Fatal(page, "doesn't say how to install")
	}
	dir := t.TempDir()
	must(t, os.CopyFS(filepath.Join(dir, "app"), os.DirFS(filepath.Join("testdata", application))))
	shell(t, dir, publish+"cd app\n"+before+"\n"+string(commands[1]), checkout)
	cluster := t.TempDir()
	c := devtest.Start(t, devcluster.Config{Dir: cluster, Coordinators: 1})
	devtest.Terminal{T: t}.Prints("", "tenant create acme --cluster", cluster)
	return shell(t, filepath.Join(dir, "app"), run, c.Node("worker-0").URL, c.AdminToken)
}

func TestAGoModuleGetsTheClientFromAGitURL(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	// The made-up module stays out of the user's cache, which serves the other modules.
	const before = `export GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY) GOFLAGS='-modcacherw -trimpath'
export GOMODCACHE=$(dirname "$PWD")/modules
go mod init books
cp "$1/go.sum" .`
	if got := installAndRun(t, "docs/applications/go-client.md", "go", before, `./books "$@"`); got != "42" {
		t.Errorf("the application printed %q", got)
	}
}

func TestTheGoClientBuildsForMacOSAndWindows(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	shell(t, "..", `for system in darwin/arm64 windows/amd64; do CGO_ENABLED=0 GOOS=${system%/*} GOARCH=${system#*/} go build -o "$1" ./packaging/testdata/go; done`, t.TempDir())
}

func TestGORMMigratesAndRecognisesErrors(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	checkout, err := filepath.Abs("..")
	must(t, err)
	dir, cluster := t.TempDir(), t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/gorm")))
	shell(t, dir, `go mod init books
cp "$1/go.sum" .
go mod edit -replace paddock="$1" -require paddock@v0.0.0 -require gorm.io/gorm@v1.31.2 -require gorm.io/driver/sqlite@v1.6.0
CGO_ENABLED=0 go build -mod=mod`, checkout)
	c := devtest.Start(t, devcluster.Config{Dir: cluster, Coordinators: 1})
	devtest.Terminal{T: t}.Prints("", "tenant create acme --cluster", cluster)
	shell(t, dir, `./books "$1"`, c.Node("worker-0").URL+"/db/acme/?authToken="+c.AdminToken)
}

func TestAJavaScriptProjectInstallsThePackage(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	_, err := exec.LookPath("npm")
	devtest.Need(t, "Node.js", err)
	const before = "export npm_config_prefer_offline=true npm_config_audit=false npm_config_update_notifier=false; npm init --yes"
	const run = `rm -r ../paddock
test -f node_modules/paddock-fetch/dist/src/index.d.ts
node app.mjs "$@"`
	if got := installAndRun(t, "clients/js/README.md", "js", before, run); got != "42" {
		t.Errorf("the application printed %q", got)
	}
}
