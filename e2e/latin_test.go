package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestASchemaAndTextInLatin1CanBeRead(t *testing.T) {
	t.Parallel()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	devtest.Start(t, devcluster.Config{Dir: filepath.Join(term.Dir, devcluster.DefaultDir), Coordinators: 1})
	term.Prints("Created", "tenant create acme")
	term.Prints("^$", "shell acme", "CREATE TABLE t(v /* cafe */); INSERT INTO t VALUES ('cafe')")
	term.Prints("Wrote", "tenant export acme acme.db")
	file := filepath.Join(term.Dir, "acme.db")
	content, err := os.ReadFile(file)
	if err == nil {
		err = os.WriteFile(file, bytes.ReplaceAll(content, []byte("cafe"), []byte("caf\xe9")), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	term.Prints("Created", "tenant import latin acme.db")
	term.Prints(`^CREATE TABLE t\(v /\* caf. \*/\);\n$`, "shell latin .schema")
	term.Fails("CAST it AS BLOB", "shell latin", "SELECT v FROM t")
	term.Prints("^x'636166E9'\n$", "shell latin", "SELECT CAST(v AS BLOB) FROM t")
}
