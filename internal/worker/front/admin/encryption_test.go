package admin

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/provision"
)

func TestATenantThatWasOnItsWayWhenItsGroupWasEncryptedIsConvertedAtOnce(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := cluster.Join(cluster.Config{Name: "w", Role: cluster.Worker, Dir: t.TempDir(), Listen: "127.0.0.1:0", Cluster: storagetest.Cluster, Secret: []byte("a secret for tests only")})
	must(err)
	defer node.Close()
	stored := memory.New()
	records, err := node.OpenRecord(t.Context(), stored)
	must(err)
	cache, err := pages.NewCache(pages.Config{Storage: stored, Dir: t.TempDir(), MemoryBytes: 1 << 20, DiskBytes: 1 << 20})
	must(err)
	defer cache.Close()
	converted := false
	sweeper := keys.Sweeper{
		Ring:    keys.New(keys.Config{Storage: stored, Records: records, Workers: func() int { return 1 }, Logger: slog.New(slog.DiscardHandler)}),
		Files:   stored,
		Convert: func(context.Context, string, lease.TenantID) error { converted = true; return nil },
	}
	tenants := Tenants{Storage: stored, Pages: cache, Provisioner: provision.New(stored, cache, "", nil), Record: records.Current, Fleet: &Fleet{FleetConfig: FleetConfig{Records: records}}}
	tenants.Provisioner.NewKey = func(ctx context.Context, _ string, _ lease.Head, _ provision.Origin) (crypt.KeyID, error) {
		_, unordered := records.Update(ctx, func(r *cluster.Record) error {
			r.Encryption = map[string]cluster.Encryption{"": {KMS: "file:///master", Since: time.Now(), Round: 1}}
			return nil
		})
		_, unswept := sweeper.Sweep(ctx)
		return crypt.KeyID{}, cmp.Or(unordered, unswept)
	}

	_, err = tenants.Create(t.Context(), "acme", api.CreateTenant{})
	must(err)
	if said := describeEncryption(records.Current(), "", time.Now()).Summary; strings.Contains(said, "No plain copy") {
		t.Error(said)
	}
	_, err = sweeper.Sweep(t.Context())
	if must(err); !converted {
		t.Error("the next sweep has left it plain")
	}
}
