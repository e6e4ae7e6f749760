package slowlog

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
)

func TestACrowdIsRationedAndHidesNoSlowerRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		l, req := New(slog.New(slog.NewTextHandler(&out, nil)), "slow"), &call.Request{Tenant: "acme", Op: call.PipelineV2}
		if l.Admit(req, 999*time.Millisecond) || l.Admit(&call.Request{Op: call.Export}, time.Hour) {
			t.Error("a quick request or an export is logged")
		}
		admitted := 0
		for range burst + 7 {
			if l.Admit(req, 1500*time.Millisecond) {
				admitted++
			}
		}
		if admitted != burst || !l.Admit(req, time.Hour) {
			t.Fatalf("%d of the crowd were admitted, or the slower one wasn't", admitted)
		}
		l.Write(req, time.Hour, call.Refuse(api.Unavailable, "SELECT secret"))
		synctest.Wait()
		if want := "tenant=acme took=1h0m0s outcome=UNAVAILABLE unlogged=7\n"; !strings.HasSuffix(out.String(), want) {
			t.Errorf("got %q, want it to end in %q", &out, want)
		}
	})
}
