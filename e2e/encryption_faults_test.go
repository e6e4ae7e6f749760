package e2e

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/process"
)

// startEncryptedDrill returns a drill whose tenants are all encrypted.
func startEncryptedDrill(t *testing.T) (vaultSite, drill) {
	s := startVaultSite(t, devcluster.Config{})
	s.cli.Prints("", "group encrypt default --kms hashivault://paddock")
	s.awaitGroup("default", "No plain copy is left")
	place := t.TempDir()
	s.backUp(place, "--keys", t.TempDir())
	d := drillInto(s.site, place)
	d.cli.Env = append(d.cli.Env, s.vault.Env...)
	return s, d
}

func TestEncryptedTenantsOutliveTwoLostStores(t *testing.T) {
	s, d := startEncryptedDrill(t)
	d.withRow("cold")
	d.sleep("cold")
	d.withRow("shredded")
	d.awaitCopied()
	d.cli.Prints("", "tenant shred --yes shredded")
	stores := d.Role(api.RoleStore)
	d.must(stores[2].Stop())
	d.start(stores[2]) // so that it surely has every head
	d.awaitStatus(true, "All is well")
	d.wipe(stores[:2])
	d.startAll(stores[:2])
	d.awaitStatus(false, "accept-loss --stores")
	d.cli.Prints("store-0, store-1", "accept-loss --stores --yes")

	d.awaitStatus(true, `"current":true`)
	d.insert("acme", "later")
	d.cli.Prints("", "group encrypt default --kms hashivault://next")
	s.awaitGroup("default", `next\. No plain copy is left in the cluster\.$`)
	s.vault.Destroy("paddock")
	d.sleep("acme")
	d.has("cold", "kept")
	d.admin("GET /v1/tenants/shredded", "").refused(api.TenantNotFound)
	d.ends("kept recent later")
}

func TestARotationNamesTheKeysThatTwoLostStoresTookWithThem(t *testing.T) {
	s, d := startEncryptedDrill(t)
	stores, workers := d.Role(api.RoleStore), d.Role(api.RoleWorker)
	d.sleep("acme")
	d.must(stores[2].Stop())
	d.start(stores[2]) // so that it surely has every head so far
	d.awaitStatus(true, "All is well")
	d.must(stores[2].Stop())
	d.withRow("young")
	d.sleep("young")
	d.awaitCopied()
	snapshot := s.backUp(d.place)
	d.wipe(stores[:2])
	d.startAll(stores)
	d.awaitStatus(false, "accept-loss --stores")
	d.try("an old copy", "accept-loss --stores --yes") // if its worker notices in time
	d.must(process.Each(workers, (*devcluster.Node).Stop))
	d.goOnWithTheCopy()

	d.cli.Prints("", "backup restore", d.place, "young")
	d.has("young", "kept")
	d.cli.Prints("", "group encrypt default --kms hashivault://next")
	const lost = `Keys that the cluster has lost, .*: 1 \(young\)\..* versions: hashivault://paddock\.`
	s.awaitGroup("default", `next\. No plain copy is left in the cluster\. `+lost)
	d.cli.Prints("is up to date.\n"+lost, "status")
	d.cli.Prints("", "backup export", d.place, "young", filepath.Join(t.TempDir(), "young.db"), "--snapshot", snapshot)

	d.cli.Prints("", "migrate confirm")
	d.cli.Fails("--left-behind", "tenant shred --yes young")
	d.cli.Prints("", "tenant shred --yes young --left-behind")
	s.awaitGroup("default", `next\. No plain copy is left in the cluster\.$`)
	s.vault.Destroy("paddock")
	d.cli.Fails("young was shredded", "backup export", d.place, "young", filepath.Join(t.TempDir(), "young.db"), "--snapshot", snapshot)
	d.ends("kept recent")
}

func TestNoByteOfALentTransactionReachesADiskWhoeverFails(t *testing.T) {
	s := startVaultSite(t, devcluster.Config{SimulatedMachines: true})
	s.cli.Prints("", "group encrypt default --kms hashivault://paddock")
	secret := rand.Text()
	search := func(when string) {
		if paths := s.filesWith(secret); len(paths) > 0 {
			t.Errorf("%s the text is in %v", when, paths)
		}
	}
	// plant returns a transaction whose borrower has run statements with the text.
	plant := func(name string) (x *lentTransaction) {
		try := 0
		s.eventually("a loan lasts", func() bool {
			try++
			x = s.lend(fmt.Sprint(name, try))
			before := s.borrowedRequests()
			return x.at(x.borrower, "UPDATE t SET n = '"+secret+"' RETURNING n") == "" && s.borrowedRequests() > before
		})
		return x
	}
	for name, fault := range map[string]func(*lentTransaction) (endsAt *devcluster.Node){
		"nothing":  func(x *lentTransaction) *devcluster.Node { return x.borrower },
		"borrower": func(x *lentTransaction) *devcluster.Node { x.borrower.Kill(); return x.writer },
		"writer":   func(x *lentTransaction) *devcluster.Node { x.writer.Kill(); return x.borrower },
		"error": func(x *lentTransaction) *devcluster.Node {
			x.at(x.borrower, "SELECT nothing"+secret+" FROM t")
			return x.borrower
		},
		"large": func(x *lentTransaction) *devcluster.Node {
			x.at(x.borrower, "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 30000) "+
				"SELECT count(DISTINCT randomblob(900) || '"+secret+"') FROM c", "CREATE TEMP TABLE scratch(v)", fill("scratch", 30000, "randomblob(900) || '"+secret+"'"))
			search("during a large transaction")
			return x.borrower
		},
	} {
		x := plant(name)
		committed := x.ends(fault(x))
		search("after " + name)
		s.must(s.Restart(t.Context()))
		s.awaitStatus(true, "")
		s.Node(s.showComplete(x.name).Writer).Kill() // so that a standby's copy takes over
		s.patiently(x.token, "SELECT count(*) FROM t WHERE n = '"+secret+"'").gives(map[bool]string{true: "2", false: "0"}[committed])
		s.must(s.Restart(t.Context()))
		s.awaitStatus(true, "")
		s.cli.Prints("", "tenant sleep", x.name)
	}
	search("in the end")
}
