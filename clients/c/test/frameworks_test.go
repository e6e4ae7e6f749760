package test

import (
	"archive/zip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"paddock/internal/deploy/devcluster/devtest"
)

// Each of these writes the manual's set-up for a framework, and returns what runs a program with it.

func (r *rig) setUpSQLAlchemy() string {
	need(r.T, "alembic", "--version")
	must(r.T, os.CopyFS(r.dir, os.DirFS("testdata/sqlalchemy")))
	examples := r.examples("python.md", "python")
	r.write("tenants.py", examples[1])
	r.write("migrations/env.py", examples[2])
	return pythonOf(r.T, "alembic")
}

func (r *rig) setUpDjango() string {
	need(r.T, "django-admin", "--version")
	must(r.T, os.CopyFS(r.dir, os.DirFS("testdata/django")))
	examples := r.examples("django.md", "python")
	r.write("database.py", examples[0])
	r.write("tenants.py", examples[1])
	r.environment = append(r.environment, "DJANGO_SETTINGS_MODULE=settings", "PYTHONPATH=.")
	return pythonOf(r.T, "django-admin")
}

func (r *rig) setUpEloquent() string {
	need(r.T, "php", "-r", `require 'Illuminate/Database/autoload.php'; require 'Doctrine/DBAL/autoload.php'; new PDO('sqlite::memory:');`)
	must(r.T, os.CopyFS(r.dir, os.DirFS("testdata/eloquent")))
	r.write("tenants.php", r.examples("php.md", "php")[0])
	return "php"
}

func (r *rig) setUpActiveRecord() string {
	need(r.T, "/usr/bin/ruby", "-ractive_record", "-rsqlite3", "-e", "")
	must(r.T, os.CopyFS(r.dir, os.DirFS("testdata/activerecord")))
	r.write("tenants.rb", r.examples("ruby.md", "ruby")[0])
	devtest.Terminal{T: r.T}.Prints(`quoted-strings +true`, strings.TrimPrefix(strings.TrimSpace(r.examples("ruby.md", "sh")[0]), "paddock ")+r.asAdmin())
	return "/usr/bin/ruby"
}

func (r *rig) setUpJDBC(source string) []string {
	const classes = "/usr/share/java/sqlite-jdbc.jar:."
	need(r.T, "javap", "-cp", classes, "org.sqlite.JDBC")
	r.write("Tenants.java", r.examples("java.md", "java")[0])
	output(r.T, r.command("javac", "-cp", classes, "-d", ".", "Tenants.java", source))
	native := filepath.Dir(output(r.T, r.command("sh", "-c", "ls /usr/lib/*/jni/libsqlitejdbc.so")))
	return []string{"java", "-Djava.library.path=" + native, "-cp", classes}
}

func TestSQLAlchemyAndAlembic(t *testing.T) {
	r := newLendingRig(t)
	python := r.setUpSQLAlchemy()
	output(t, r.command("alembic", "-x", "tenant=acme", "upgrade", "head"))
	r.wantRebuiltAccounts("CASCADE")
	matches(t, output(t, r.command("alembic", "-x", "tenant=acme", "check")), "No new upgrade operations")
	r.keepsBooks(python, "app.py")
}

// djangoRig has the project in testdata/django, with the manual's settings and middleware.
func djangoRig(t *testing.T) (r *rig, python string) {
	r = newLendingRig(t)
	return r, r.setUpDjango()
}

func TestDjango(t *testing.T) {
	r, python := djangoRig(t)
	output(t, r.command("sh", "-c", strings.Replace(r.examples("django.md", "sh")[0], "python manage.py", "django-admin", 1)))
	r.wantRebuiltAccounts("NO ACTION") // Django cascades by itself
	matches(t, output(t, r.command("env", "TENANT=acme", "django-admin", "makemigrations", "--check", "--dry-run")), "No changes")
	r.keepsBooks(python, "app.py")
}

// Django adds a column by rebuilding the table, so a second run of that migration would succeed, and empty it.
func TestDjangoKnowsOfAMigrationThatPaddockRan(t *testing.T) {
	r, _ := djangoRig(t)
	r.environment = append(r.environment, "TENANT=acme")
	output(t, r.command("django-admin", "migrate"))
	r.write("books/migrations/0003_memo.py", `from django.db import migrations, models
class Migration(migrations.Migration):
    dependencies = [("books", "0002_rebuild")]
    operations = [migrations.AddField("account", "memo", models.TextField(default=""))]`)
	script := strings.NewReplacer("python manage.py", "django-admin", "paddock migrate add", devtest.Binary(t)+" migrate add --has none"+r.asAdmin()).
		Replace(r.examples("django.md", "sh")[1])
	output(t, r.command("sh", "-c", "mkdir sql && "+script))
	_, err := r.admin.Tenant("acme").Exec(t.Context(), "UPDATE accounts SET memo = 'kept'")
	must(t, err)
	matches(t, output(t, r.command("django-admin", "migrate")), "No migrations to apply")
	r.want("SELECT group_concat(memo) FROM accounts", "kept,kept")
	r.want("SELECT count(*) FROM entries", "2")
}

// The same queries run on a tenant, on a local file, and on the tenant's export, whose indexes must suit Django's own functions.
func TestDjangosQueriesAnswerAsOnALocalFile(t *testing.T) {
	r, python := djangoRig(t)
	local := output(t, r.command("env", "FILE=local.db", python, "queries.py", "fill"))
	matches(t, local, `(?s)IntegrityError.*integrity \[\('ok',\)\]`)
	same := func(args ...string) {
		t.Helper()
		if diff := cmp.Diff(local, output(t, r.command("env", args...))); diff != "" {
			t.Errorf("with %s (-file +this):\n%s", args[0], diff)
		}
	}
	same("TENANT=acme", python, "queries.py", "fill")
	devtest.Terminal{T: t}.Prints("", "tenant export acme "+filepath.Join(r.dir, "export.db")+r.asAdmin())
	same("FILE=export.db", python, "queries.py")
	devtest.Terminal{T: t}.Prints("", "tenant import copy "+filepath.Join(r.dir, "local.db")+r.asAdmin())
	same("TENANT=copy", "PADDOCK_TOKEN="+r.cluster.AdminToken, python, "queries.py")
}

func TestDjangosFunctionsGiveDjangosResults(t *testing.T) {
	r, python := djangoRig(t)
	zones, err := zip.OpenReader("../../../internal/worker/engine/django/zoneinfo.zip")
	must(t, err)
	defer zones.Close()
	must(t, os.CopyFS(filepath.Join(r.dir, "zones"), zones))
	t.Log(output(t, r.command("env", "PYTHONTZPATH="+filepath.Join(r.dir, "zones"), python, "functions.py", nameAt(r.proxy), "1")))
}

func TestEloquent(t *testing.T) {
	r := newLendingRig(t)
	r.setUpEloquent()
	examples := r.examples("php.md", "php")
	r.write("migrations/2027_01_01_000002_rebuild.php",
		"<?php return new class extends Illuminate\\Database\\Migrations\\Migration { public function up() {\n"+examples[1]+"} };")
	matches(t, output(t, r.command("php", "app.php", "migrate")), `^(.*single-quotes\?\n?){3}$`) // from Doctrine, as the manual says
	r.wantRebuiltAccounts("CASCADE")
	r.keepsBooks("php", "app.php")
}

func TestActiveRecord(t *testing.T) {
	r := newLendingRig(t)
	r.setUpActiveRecord()
	r.write("migrations/2_require_names.rb", r.examples("ruby.md", "ruby")[1])
	matches(t, output(t, r.command("/usr/bin/ruby", "app.rb", "migrate")), `(?s)with keys on: .*ConstraintException.*t.string "name", null: false.*on_delete: :cascade`)
	r.wantRebuiltAccounts("CASCADE")
	r.keepsBooks("/usr/bin/ruby", "app.rb")
}

func TestJDBC(t *testing.T) {
	r := newLendingRig(t)
	java := append(r.setUpJDBC(absolute(t, "testdata/App.java")), "App")
	matches(t, output(t, r.command("env", append(java, "migrate")...)), `^accounts: id name balance\nentries refers to accounts\nnew key 3$`)
	r.wantRebuiltAccounts("CASCADE")
	r.keepsBooks("env", java...)
}

// pythonOf returns the interpreter that is installed beside a program.
func pythonOf(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	must(t, err)
	path, err = filepath.EvalSymlinks(path)
	must(t, err)
	return filepath.Join(filepath.Dir(path), "python3")
}
