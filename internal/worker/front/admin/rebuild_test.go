package admin

import (
	"errors"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

func TestAClusterThatHasHadATenantTakesNoWholeBackup(t *testing.T) {
	order := api.Rebuild{StoredCluster: api.StoredCluster{Record: []byte("{}")}}
	heads := storagetest.Found(t, memory.New(), storagetest.Cluster)
	order.Storage = storagetest.Cluster.String()
	if _, err := (&Fleet{FleetConfig: FleetConfig{Storage: heads}}).BeginRebuild(t.Context(), "id", order); !errors.Is(err, errNotNew) {
		t.Errorf("a restore into the backup's own storage gave %v", err)
	}
	_, _ = heads.Claim(t.Context(), "asked-for", 1) // which is all that a request for a missing name leaves
	if used, err := storage.EverUsed(t.Context(), heads); err != nil || used {
		t.Errorf("after a mere request it counts as used: %v, %v", used, err)
	}
	for name, tenant := range map[string]lease.TenantID{"failed-import": {}, "purged": lease.NewTenantID()} {
		heads := memory.New()
		_ = heads.Publish(t.Context(), name, lease.Head{Version: lease.Version{Lease: 1}, Deleted: true, Tenant: tenant}) // memory never fails
		if used, err := storage.EverUsed(t.Context(), heads); err != nil || !used {
			t.Errorf("with %s it counts as used: %v, %v", name, used, err)
		}
	}
}
