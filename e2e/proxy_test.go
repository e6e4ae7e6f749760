package e2e

import (
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// The proxy is told of one worker only, and learns of the writer.
func TestStockClientsThroughTheProxy(t *testing.T) {
	devtest.Long(t)
	s := startSite(t, devcluster.Config{Coordinators: 1})
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t), Dir: s.Dir}, s.URLs()[:1])
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	runStockClients(t, &clientRig{site: s, front: proxy.URL})

	terminal := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + proxy.URL, "PADDOCK_TOKEN=" + s.AdminToken}}
	terminal.Prints("first", "tenant create first")
	terminal.Prints("", "shell first", "CREATE TABLE t AS SELECT randomblob(3000000) AS scan")
	terminal.Prints("", "tenant export first first.db")
	terminal.Prints("second", "tenant import second first.db")
	terminal.Prints("3000000", "shell second", "SELECT length(scan) FROM t")
	if err := proxy.Stop(); err != nil {
		t.Fatal(err)
	}
}
