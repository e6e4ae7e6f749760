package call

import (
	"encoding/json"
	"fmt"
	"testing"

	"paddock/internal/base/rights"
)

func TestRevokedSubjectsKeepTheirLastEpochsUpToTheLimit(t *testing.T) {
	var v Validity
	for i := range 2 * MaxRevoked {
		subject := fmt.Sprint(i % MaxRevoked)
		if err := v.Revoked.CheckRoom(subject); err != nil {
			t.Fatal(err)
		}
		v.Revoked = v.Revoked.With(subject, uint64(1+i))
	}
	text, _ := json.Marshal(v)
	var read Validity
	if err := json.Unmarshal(text, &read); err != nil || read != v || v.Revoked.Latest() != 2*MaxRevoked {
		t.Fatalf("the list doesn't survive JSON, or has another latest epoch: %v", err)
	}
	for i := range MaxRevoked {
		g := Grant{Subject: fmt.Sprint(i), Issued: uint64(MaxRevoked + i)}
		before := g.Check(v)
		if g.Issued++; before == nil || g.Check(v) != nil {
			t.Errorf("subject %d: a token from before its revocation got %v, and one from after it %v", i, before, g.Check(v))
		}
	}
	if v.Revoked.CheckRoom("another") == nil || v.Revoked.CheckRoom("") != nil || (Grant{Subject: "another"}).Check(v) != nil {
		t.Error("a full list should refuse only another subject's revocation")
	}
}

func TestASubjectAndRightsTravelInAFormThatTheOldestLevelLacks(t *testing.T) {
	var got Request // which is used again, as a worker's are
	for _, g := range []Grant{{Subject: "ann", Issued: 7}, {Rights: rights.NoSchema, Source: Source{Expires: 9}}, {Source: Source{Token: "admin"}}, {}} {
		b := (&Request{Tenant: "acme", Op: Cursor, Grant: g}).AppendHeader(nil)
		if err := got.Decode(b); err != nil || got.Grant != g || (b[0] == format) != (g == Grant{}) {
			t.Errorf("%+v began with %d, and became %+v and %v", g, b[0], got.Grant, err)
		}
	}
}
