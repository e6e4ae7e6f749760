package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestSQLAlchemyAndAlembic(t *testing.T) {
	r := newRig(t)
	need(t, "alembic", "--version")
	must(t, os.CopyFS(r.dir, os.DirFS("testdata/sqlalchemy")))
	examples := r.examples("python.md", "python")
	r.write("tenants.py", examples[1])
	r.write("migrations/env.py", examples[2])
	output(t, r.command("alembic", "-x", "tenant=acme", "upgrade", "head"))
	r.wantRebuiltAccounts()
	matches(t, output(t, r.command("alembic", "-x", "tenant=acme", "check")), "No new upgrade operations")
	r.keepsBooks(pythonOf(t, "alembic"), "app.py")
}

// pythonOf returns the interpreter that is installed beside a program.
func pythonOf(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	must(t, err)
	path, err = filepath.EvalSymlinks(path)
	must(t, err)
	return filepath.Join(filepath.Dir(path), "python3")
}
