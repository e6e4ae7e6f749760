package packaging

import (
	"os/exec"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

func TestTheArchiveAndThePackageHaveTheSQLiteLibrary(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Need(t, "what builds the library", exec.CommandContext(t.Context(), "pkg-config", "sqlite3", "libcurl", "yajl").Run())
	devtest.Need(t, "sqlite3", exec.CommandContext(t.Context(), "/usr/bin/sqlite3", "-version").Run())
	dist := t.TempDir()
	shell(t, ".", `./build 1.2.3 "$1"`, dist)
	got := shell(t, dist, `tar -xzf *.tar.gz; dpkg-deb -x *.deb root
cmp paddock_*/lib/libsqlite3.so.0 root/usr/lib/paddock/libsqlite3.so.0
export LD_PRELOAD=$PWD/root/usr/lib/paddock/libsqlite3.so.0
/usr/bin/sqlite3 local.db 'SELECT 42'
! /usr/bin/sqlite3 paddock:acme 'SELECT 1' 2>&1`)
	if !strings.HasPrefix(got, "42\n") || !strings.Contains(got, "paddock://HOST:PORT/TENANT") {
		t.Errorf("the shell printed\n%s", got)
	}
}
