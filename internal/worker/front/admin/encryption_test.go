package admin

import (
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

// lateKeys has something happen once a creation has decided on its key.
type lateKeys struct {
	*keys.Ring
	then func()
}

func (k lateKeys) ForNew(ctx context.Context, name string, head lease.Head, from provision.Origin) (crypt.KeyID, error) {
	defer k.then()
	return k.Ring.ForNew(ctx, name, head, from)
}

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
	<-records.Enrolled()
	ring := keys.New(keys.Config{Storage: stored, Records: records, Workers: func() int { return 1 }, Logger: slog.New(slog.DiscardHandler)})
	fleet, converted := NewFleet(FleetConfig{Node: node, Records: records, Ring: ring}), false
	sweeper := keys.Sweeper{
		Ring: ring, Files: stored, Unready: fleet.Unready,
		Convert: func(context.Context, string, lease.TenantID) error { converted = true; return nil },
	}
	sweep := func() {
		_, err := sweeper.Sweep(t.Context())
		must(err)
	}
	says := func(group, words string) bool {
		return strings.Contains(describeEncryption(records.Current(), group, time.Now()).Summary, words)
	}
	tenants := Tenants{Storage: stored, Pages: cache, Provisioner: provision.New(stored, cache, "", nil), Record: records.Current, Fleet: fleet}
	tenants.Provisioner.Keys = lateKeys{ring, func() {
		_, err := records.Update(t.Context(), func(r *cluster.Record) error {
			order := cluster.Encryption{KMS: "file:///master", Since: time.Now(), Round: 1}
			r.Encryption = map[string]cluster.Encryption{"": order, "other": order}
			return nil
		})
		must(err)
		if sweep(); says("", "No plain copy") || !says("", "storing a plain tenant: w.") || !says("other", "No plain copy") {
			t.Errorf("while it has no head: %+v", records.Current().Encryption)
		}
	}}

	_, err = tenants.Create(t.Context(), "acme", api.CreateTenant{})
	if must(err); says("", "No plain copy") {
		t.Error("the status misses it")
	}
	if sweep(); !converted || says("", "These workers") {
		t.Errorf("after the next sweep it is converted: %v, and the status has %+v", converted, records.Current().Encryption)
	}
}
