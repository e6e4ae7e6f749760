package e2e

import (
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestOnlyATokenThatMayDeleteATagGivesItAnEnd(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, _ := startBooks(t)
	s.book("acme", "1")
	keeper := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/keeper", `{"scopes": ["data"]}`)).Token
	deleter := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/deleter", `{"scopes": ["data", "delete"]}`)).Token
	for _, tag := range []string{"/v1/tenants/acme/tags/audit", "/v1/groups/books/tags/all"} {
		s.admin("PUT "+tag, "").is(http.StatusCreated)
		s.send(keeper, "PATCH "+tag, `{"keep_s": 1}`).refused(api.Forbidden).has("delete")
		s.send(deleter, "PATCH "+tag, `{"keep_s": 3600}`).is(http.StatusOK)
		s.send(keeper, "PATCH "+tag, `{"keep_s": 7200}`).is(http.StatusOK)
	}
}
