package admin

import (
	"errors"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/tenant/provision"
)

func TestAClusterThatHasHadATenantTakesNoWholeBackup(t *testing.T) {
	order := api.Rebuild{StoredCluster: api.StoredCluster{Record: []byte("{}")}}
	heads := storagetest.Found(t, memory.New(), storagetest.Cluster)
	order.Storage = storagetest.Cluster.String()
	if _, err := (&Fleet{FleetConfig: FleetConfig{Storage: heads}}).BeginRebuild(t.Context(), "id", order); !errors.Is(err, errNotNew) {
		t.Errorf("a restore into the backup's own storage gave %v", err)
	}
	_, _ = heads.Claim(t.Context(), "asked-for", 1) // which is all that a request for a missing name leaves
	if used, err := everUsed(t.Context(), heads); err != nil || used {
		t.Errorf("after a mere request it counts as used: %v, %v", used, err)
	}
	for name, tenant := range map[string]lease.TenantID{"failed-import": {}, "purged": lease.NewTenantID()} {
		heads := memory.New()
		_ = heads.Publish(t.Context(), name, lease.Head{Version: lease.Version{Lease: 1}, Deleted: true, Tenant: tenant}) // memory never fails
		if used, err := everUsed(t.Context(), heads); err != nil || !used {
			t.Errorf("with %s it counts as used: %v, %v", name, used, err)
		}
	}
}

// A head that one store has shown may lose to the reservation that the others have.
func TestAHeadThatWasOnlyReadDoesNotCountAsRestored(t *testing.T) {
	for kind, members := range map[string][]lease.Member{"cold": nil, "open": {{Node: "w0", Replica: 1}}} {
		heads := memory.New()
		reservation := lease.Head{Version: lease.Version{Lease: 3, Seq: 1}, Deleted: true, Content: lease.Content{SweepAt: lease.Reserved}}
		if err := heads.Publish(t.Context(), "acme", reservation); err != nil {
			t.Fatal(err)
		}
		tenants := &Tenants{Provisioner: provision.New(heads, nil, "", nil)}
		lone := lease.Head{Version: lease.Version{Lease: 3, Seq: 2}, Tenant: lease.NewTenantID(), Members: members}
		if err := tenants.restored(t.Context(), "acme", lone, lone.Tenant); !errors.Is(err, errContested) {
			t.Errorf("with a lone %s head it gave %v", kind, err)
		}
		if err := heads.Publish(t.Context(), "acme", lone); err != nil {
			t.Fatal(err)
		}
		if err := tenants.restored(t.Context(), "acme", lone, lone.Tenant); err != nil {
			t.Errorf("with a settled %s head it gave %v", kind, err)
		}
	}
}
