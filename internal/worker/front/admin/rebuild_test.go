package admin

import (
	"errors"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func TestAClusterThatHasHadATenantTakesNoWholeBackup(t *testing.T) {
	order := api.Rebuild{StoredCluster: api.StoredCluster{Record: []byte("{}")}}
	heads := memory.New()
	identity, err := storage.Identify(t.Context(), heads)
	if err != nil {
		t.Fatal(err)
	}
	order.Storage = identity.ID.String()
	if _, err := (&Fleet{FleetConfig: FleetConfig{Storage: heads}}).BeginRebuild(t.Context(), "id", order); !errors.Is(err, errNotNew) {
		t.Errorf("a restore into the backup's own storage gave %v", err)
	}
	tombstone := lease.Head{Version: lease.Version{Lease: 1}, Deleted: true}
	for _, name := range []string{"asked-for", "purged"} {
		_ = heads.Publish(t.Context(), name, tombstone) // memory never fails
		if used, err := everUsed(t.Context(), heads); err != nil || used != (name == "purged") {
			t.Errorf("with %s it counts as used: %v, %v", name, used, err)
		}
		tombstone.Tenant = lease.NewTenantID()
	}
}
