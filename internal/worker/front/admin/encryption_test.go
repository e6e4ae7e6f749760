package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages/pagestest"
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

// keyedTenants returns the administration of a lone worker.
func keyedTenants(t *testing.T, stored storage.Storage) (_ *Tenants, must func(error)) {
	must = func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := cluster.Join(cluster.Config{Name: "w", Role: cluster.Worker, Dir: t.TempDir(), Listen: "127.0.0.1:0", Cluster: storagetest.Cluster, Secret: []byte("a secret for tests only")})
	must(err)
	t.Cleanup(func() { node.Close() })
	records, err := node.OpenRecord(t.Context(), stored)
	must(err)
	<-records.Enrolled()
	cache := pagestest.NewCache(t, stored)
	ring := keys.New(keys.Config{Storage: stored, Records: records, Workers: func() int { return 1 }, Logger: slog.New(slog.DiscardHandler)})
	tenants := &Tenants{
		Storage: stored, Pages: cache, Provisioner: provision.New(stored, cache, "", nil), Record: records.Current,
		Fleet: NewFleet(FleetConfig{Node: node, Records: records, Ring: ring}),
	}
	tenants.Provisioner.Keys = ring
	return tenants, must
}

func TestATenantThatWasOnItsWayWhenItsGroupWasEncryptedIsConvertedAtOnce(t *testing.T) {
	stored, converted := memory.New(), false
	tenants, must := keyedTenants(t, stored)
	ring, records := tenants.Fleet.Ring, tenants.Fleet.Records
	sweeper := keys.Sweeper{
		Ring: ring, Files: stored, Unready: tenants.Fleet.Unready,
		Convert: func(context.Context, string, lease.TenantID) error { converted = true; return nil },
	}
	sweep := func() {
		_, err := sweeper.Sweep(t.Context())
		must(err)
	}
	says := func(group, words string) bool {
		return strings.Contains(describeEncryption(records.Current(), group, time.Now()).Summary, words)
	}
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

	_, err := tenants.Create(t.Context(), "acme", api.CreateTenant{})
	if must(err); says("", "No plain copy") {
		t.Error("the status misses it")
	}
	if sweep(); !converted || says("", "These workers") {
		t.Errorf("after the next sweep it is converted: %v, and the status has %+v", converted, records.Current().Encryption)
	}
}

func TestAKeysBackupHearsOfAChangeWhoseCommandHasFailed(t *testing.T) {
	var armed, cut atomic.Bool // the record goes out of reach as the key changes
	tenants, must := keyedTenants(t, storage.Intercept(memory.New(), func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Name == storage.RecordName && cut.Load() {
			return errors.New("out of reach")
		}
		if armed.Load() && storage.IsKey(call.Name) && call.Kind == "publish" {
			cut.Store(true)
		}
		return run(ctx)
	}))
	master := func() api.MasterKey {
		path := filepath.Join(t.TempDir(), "master")
		must(os.WriteFile(path, []byte(rand.Text()+rand.Text()), 0o600))
		return api.MasterKey{KMS: "file://" + path}
	}
	_, err := tenants.EncryptGroup(t.Context(), "", master())
	must(err)
	_, err = tenants.Create(t.Context(), "acme", api.CreateTenant{})
	must(err)
	copied := tenants.Record().KeyChanges.Count
	_, err = tenants.Fleet.NoteKeyBackup(t.Context(), api.KeyBackup{Where: "/keys", Changes: copied})
	must(err)

	armed.Store(true)
	_, failure := tenants.SetTenantKey(t.Context(), "acme", master())
	key, err := tenants.TenantKey(t.Context(), "acme")
	if must(err); failure == nil || !key.Own {
		t.Fatalf("the command gave %v, and left %+v", failure, key)
	}
	if names, _ := tenants.Record().KeyChanges.Since(copied); len(names) == 0 || names[0] != "acme" || keyBackups(tenants.Record())[0].Current {
		t.Errorf("the backup is told of %q, and the status has %+v", names, keyBackups(tenants.Record()))
	}
}

func TestTheStatusWaitsForDisksToForgetATenantThatWentBeforeTheOrder(t *testing.T) {
	stored := memory.New()
	tenants, must := keyedTenants(t, stored)
	path, records := filepath.Join(t.TempDir(), "master"), tenants.Fleet.Records
	must(os.WriteFile(path, []byte(rand.Text()+rand.Text()), 0o600))
	_, err := records.MarkUsed(t.Context())
	must(err)
	_, err = tenants.EncryptGroup(t.Context(), "", api.MasterKey{KMS: "file://" + path})
	must(err)
	_, err = (&keys.Sweeper{Ring: tenants.Fleet.Ring, Files: stored, Unready: tenants.Fleet.Unready}).Sweep(t.Context())
	must(err)
	if said := describeEncryption(records.Current(), "", time.Now()).Summary; !strings.Contains(said, "workers' disks will have none from") {
		t.Error(said)
	}
}

func TestAGroupsRotationEndsThoughAnotherGroupStillHasItsEarlierVersion(t *testing.T) {
	r := &cluster.Record{
		Encryption:  map[string]cluster.Encryption{"books": {KMS: "hashivault://shared", Rotated: true}},
		EarlierKeys: []cluster.EarlierKey{{KMS: "hashivault://shared", By: "transit/shared version 1", Groups: []string{"books"}}},
	}
	for others, rewrapping := range []bool{true, true, false} {
		r.EarlierKeys[0].KeyCount = cluster.KeyCount{Counted: true, Left: api.KeysLeft{Keys: 2, OfOtherGroups: others}}
		if d := describeEncryption(r, "books", time.Now()); d.Rewrapping != rewrapping || !strings.Contains(d.Summary, "Keep the earlier master key transit/shared version 1") || earlierKeys(r)[0].Free {
			t.Errorf("with %d of two keys in other groups: %+v", others, d)
		}
	}
}

func TestAGroupStopsAskingForAMasterKeyThatTheCountHasReleased(t *testing.T) {
	r := &cluster.Record{
		Encryption:  map[string]cluster.Encryption{"books": {KMS: "hashivault://next", Rotated: true, Earlier: []string{"hashivault://old"}, Needing: []string{"drill"}}},
		EarlierKeys: []cluster.EarlierKey{{KMS: "hashivault://old", Whole: true, Groups: []string{"books"}}},
	}
	for _, released := range []bool{false, true} {
		r.EarlierKeys[0].Released = released
		if d := describeEncryption(r, "books", time.Now()); d.Rewrapping == released || strings.Contains(d.Summary, "drill") == released || earlierKeys(r)[0].Free != released {
			t.Errorf("released: %v, but %+v", released, d)
		}
	}
}

func TestTheClusterForgetsNoPlaceOfKeysByItself(t *testing.T) {
	tenants, must := keyedTenants(t, memory.New())
	note := func(i int, changes uint64) error {
		_, err := tenants.Fleet.NoteKeyBackup(t.Context(), api.KeyBackup{Where: "/keys/" + strconv.Itoa(i), Changes: changes})
		return err
	}
	for i := range maxKeyBackups {
		must(note(i, 0))
	}
	if err := note(maxKeyBackups, 0); api.CodeOf(err) != api.Conflict || tenants.Record().KeyBackups[0].Where != "/keys/0" {
		t.Fatalf("one more gave %v, and the first is %+v", err, tenants.Record().KeyBackups[0])
	}
	must(note(1, 1))
	_, err := tenants.Fleet.ForgetKeyBackup(t.Context(), api.KeyBackup{Where: "/keys/0"})
	must(errors.Join(err, note(maxKeyBackups, 0)))
}
