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

func TestEloquent(t *testing.T) {
	r := newRig(t)
	need(t, "php", "-r", `require 'Illuminate/Database/autoload.php'; require 'Doctrine/DBAL/autoload.php'; new PDO('sqlite::memory:');`)
	must(t, os.CopyFS(r.dir, os.DirFS("testdata/eloquent")))
	examples := r.examples("php.md", "php")
	r.write("tenants.php", examples[0])
	r.write("migrations/2027_01_01_000002_rebuild.php",
		"<?php return new class extends Illuminate\\Database\\Migrations\\Migration { public function up() {\n"+examples[1]+"} };")
	matches(t, output(t, r.command("php", "app.php", "migrate")), `^(.*single-quotes\?\n?){3}$`) // from Doctrine, as the manual says
	r.wantRebuiltAccounts()
	r.keepsBooks("php", "app.php")
}

func TestActiveRecord(t *testing.T) {
	r := newRig(t)
	need(t, "/usr/bin/ruby", "-ractive_record", "-rsqlite3", "-e", "")
	must(t, os.CopyFS(r.dir, os.DirFS("testdata/activerecord")))
	examples := r.examples("ruby.md", "ruby")
	r.write("tenants.rb", examples[0])
	r.write("migrations/2_require_names.rb", examples[1])
	matches(t, output(t, r.command("/usr/bin/ruby", "app.rb", "migrate")), `(?s)with keys on: .*ConstraintException.*t.string "name", null: false.*on_delete: :cascade`)
	r.wantRebuiltAccounts()
	r.keepsBooks("/usr/bin/ruby", "app.rb")
}

func TestJDBC(t *testing.T) {
	const driver = "/usr/share/java/sqlite-jdbc.jar"
	r := newRig(t)
	need(t, "javap", "-cp", driver, "org.sqlite.JDBC")
	r.write("Tenants.java", r.examples("java.md", "java")[0])
	output(t, r.command("javac", "-d", ".", "Tenants.java", absolute(t, "testdata/App.java")))
	java := []string{"-Djava.library.path=" + filepath.Dir(output(t, r.command("sh", "-c", "ls /usr/lib/*/jni/libsqlitejdbc.so"))), "-cp", driver + ":.", "App"}
	matches(t, output(t, r.command("java", append(java, "migrate")...)), `^accounts: id name balance\nentries refers to accounts\nnew key 3$`)
	r.wantRebuiltAccounts()
	r.keepsBooks("java", java...)
}

// pythonOf returns the interpreter that is installed beside a program.
func pythonOf(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	must(t, err)
	path, err = filepath.EvalSymlinks(path)
	must(t, err)
	return filepath.Join(filepath.Dir(path), "python3")
}
