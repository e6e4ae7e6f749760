package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestNoUndeleteOutlastsAPurge(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	for i := range 8 {
		name, undeleted := fmt.Sprint("books-", i), make(chan int)
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT randomblob(4e6)").gives("")
		s.admin("DELETE /v1/tenants/"+name, "").is(http.StatusNoContent)
		go func() { undeleted <- s.admin("POST /v1/tenants/"+name+"/undelete", "").status }()
		time.Sleep(time.Millisecond << i)
		s.admin("POST /v1/tenants/"+name+"/purge", "").is(http.StatusNoContent)
		t.Logf("the undelete got %d", <-undeleted)
		s.admin("GET /v1/tenants/"+name, "").refused(api.TenantNotFound)
	}
}
