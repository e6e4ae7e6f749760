package admin

import (
	"context"
	"testing"
	"testing/synctest"

	"paddock/api"
)

func TestAListingMarksEachTenantThatItCouldNotAskAbout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listed := []api.TenantEntry{
			{Name: "quick", State: api.TenantOpen, Writer: "up"},
			{Name: "slow", State: api.TenantOpen, Writer: "up"},
			{Name: "unreachable", State: api.TenantOpen, Writer: "down"},
			{Name: "cold", State: api.TenantCold},
		}
		askWriters(t.Context(), listed, func(_ context.Context, writer string) bool { return writer == "up" }, func(ctx context.Context, i int) (api.Tenant, bool) {
			if listed[i].Name == "slow" {
				<-ctx.Done()
			}
			return api.Tenant{WritesRefused: "now"}, ctx.Err() == nil
		})
		for _, e := range listed {
			if e.Stale != (e.Name == "slow" || e.Name == "unreachable") || (e.WritesRefused == "now") != (e.Name == "quick") {
				t.Errorf("%+v", e)
			}
		}
	})
}
