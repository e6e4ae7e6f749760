package e2e

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// Release 0.3.0 left ('LOAN-2', 100) out of a partial index by its inexact pow, as a LIKE that heeds case would have.
func TestAnImportRepairsAnIndexThatAnotherLikeWouldExplain(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", s.savedFile("e2e/testdata/small-loans")), "SELECT count(*) FROM t INDEXED BY small WHERE kind LIKE 'loan%' AND pow(amount, 1.5) <= 1000").gives("2")
}

// A tenant of 0.4.0 read its discount TEXT DEFAULT 0.00 as '0.0'. SQLite 3.40.1 added rate TEXT DEFAULT 2.50 to its export.
func TestAnEditedExportIsImportedOnceItsRowsStoreTheirValues(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.admin("PUT /v1/tenants/acme", s.savedFile("e2e/testdata/edited-export")).refused(api.BadDatabase).has("UPDATE that column")

	path := filepath.Join(t.TempDir(), "edited.db")
	s.must(os.WriteFile(path, []byte(s.savedFile("e2e/testdata/edited-export")), 0o600))
	db, err := sqlite3.Open(path)
	s.must(err)
	s.must(errors.Join(db.Exec("UPDATE t SET rate = '2.50', discount = '0.0'"), db.Close()))
	file, err := os.ReadFile(path)
	s.must(err)
	binary.BigEndian.PutUint32(file[96:], 3_040_001) // as if the same SQLite had done that
	s.sql(s.create("acme", string(file)), "SELECT rate, discount FROM t").gives("2.50 0.0")
}

func TestAFileThatIsInUseIsNeverImportedTorn(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	cli := devtest.Terminal{T: t, Dir: t.TempDir()}
	path := filepath.Join(cli.Dir, "books.db")
	db, err := sqlite3.Open(path)
	s.must(err)
	defer db.Close()
	s.must(db.Exec(`CREATE TABLE account(id INTEGER PRIMARY KEY, cents, notes);
		INSERT INTO account SELECT value, 0, zeroblob(1000) FROM generate_series(1, 40000)`))

	// The gateway has the application commit once each upload has begun. The file is larger than the sockets' buffers.
	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	committed := make(chan error, 3)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			committed <- db.Exec("UPDATE account SET cents = cents + iif(id = 1, -100, 100) WHERE id IN (1, 40000)")
		}
		httputil.NewSingleHostReverseProxy(worker).ServeHTTP(w, r)
	}))
	defer gateway.Close()
	cli.Env = []string{"PADDOCK_URL=" + gateway.URL, "PADDOCK_TOKEN=" + s.AdminToken}
	const refusal = "books.db .*make a whole copy"
	cli.Fails(refusal, "tenant import acme books.db")
	s.must(<-committed)
	cli.Fails(refusal, "template create acme books.db")
	s.must(<-committed)

	c, err := client.New(client.Config{URLs: []string{gateway.URL}, Token: s.AdminToken})
	s.must(err)
	defer c.Close()
	file, err := os.Open(path)
	s.must(err)
	defer file.Close()
	if _, err := c.ImportTenant(t.Context(), "acme", file); err == nil || !strings.Contains(err.Error(), "make a whole copy") {
		t.Errorf("the Go client's import: %v", err)
	}
	s.must(<-committed)
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)

	_, err = file.Seek(0, io.SeekStart)
	s.must(err)
	_, err = s.c.ImportTenant(t.Context(), "acme", file)
	s.must(err)
	s.sql(s.token("acme", ""), "SELECT sum(cents), max(cents) FROM account").gives("0 300")
}
