package api

import (
	"testing"
	"time"
)

func TestNoTagsNameReadsAsATXIDOrATime(t *testing.T) {
	for _, name := range []string{"2026-12", "2026-12-31", "audit", "q4_2026", "7days"} {
		if at, err := ParseMoment(name); err != nil || at != (Point{AtTag: name}) {
			t.Errorf("%s reads as %+v: %v", name, at, err)
		}
	}
	for _, name := range []string{"", "2026", "txid-7", "txid-x", "7d", "1h30m", "2026-12-31T23:59:59Z", "Audit", "a@b", "a/b", "-a", "a\n"} {
		if CheckTagName(name) == nil {
			t.Errorf("%q passes for a tag's name", name)
		}
	}
	if at, err := ParseMoment("2027-01-01T00:59:59+01:00"); err != nil || at.Name("acme") != "acme@2026-12-31T23:59:59Z" {
		t.Errorf("a time with a zone is %s: %v", at.Name("acme"), err)
	}
	for _, text := range []string{"1041", "2026-12-31T23:59:59", "txid--1", "txid-18446744073709551616"} {
		if _, err := ParseMoment(text); CodeOf(err) != BadRequest {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func FuzzAReadOnlyNameIsReadAsItIsWritten(f *testing.F) {
	for _, name := range []string{"acme", "acme@2026-12", "acme@txid-007", "acme@0000-01-01T00:00:00+01:00", "a@" + time.RFC3339Nano, "a@2026-12-31T23:59:59.5Z"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		tenant, at, err := ParseName(name)
		if err != nil {
			return
		}
		if again, same, err := ParseName(at.Name(tenant)); err != nil || same.Name(again) != at.Name(tenant) {
			t.Errorf("%q is written as %q, and then read as %q: %v", name, at.Name(tenant), same.Name(again), err)
		}
	})
}

func TestATagsStatementNeverChanges(t *testing.T) {
	tag := Tag{Name: "2026-12", Tenant: "acme", TenantID: "ab", Time: time.UnixMicro(5), Proof: &TagProof{Cluster: "pdk-1", TXID: 7, SizeBytes: 4096, SHA256: "cd", SignedAt: time.UnixMicro(6)}}
	const want = "paddock tag 1\ncluster pdk-1\ntenant acme\ntenant_id ab\ntag 2026-12\ntime 5\ntxid 7\nsize_bytes 4096\nsha256 cd\nsigned_at 6\n"
	if got := string(tag.Statement()); got != want {
		t.Errorf("it is %q", got)
	}
}
