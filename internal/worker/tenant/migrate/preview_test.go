package migrate

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/tenant/deleted"
)

// alike is a worker whose tenants all have one database, or else can't be read.
type alike struct {
	Local
	query Query
}

func (alike) Progress(lease.Head) Progress     { return Progress{} }
func (alike) Membership(lease.Head) Membership { return Membership{} }

func (a alike) Foresee(_ context.Context, _ string, head lease.Head, p *Plan) (Preview, error) {
	if a.query == nil {
		return Preview{}, errors.New("storage is down")
	}
	return p.Foresee(a.query, Progress{}, head)
}

func coldFleet(t *testing.T, q Query, names ...string) *Fleet {
	s := memory.New()
	for _, name := range names {
		var head lease.Head
		head.Lease, head.TXID = 1, 1
		_, err := s.Claim(t.Context(), name, 1)
		if err = errors.Join(err, s.Publish(t.Context(), name, head)); err != nil {
			t.Fatal(err)
		}
	}
	return &Fleet{Config: Config{Local: alike{query: q}, Storage: s, Logger: slog.New(slog.DiscardHandler)}}
}

func TestAToolsTableSettlesNoDoubtOfAFirstStep(t *testing.T) {
	f := coldFleet(t, withTable(t, "schema_migrations(version, dirty)", "(1, 0)").Query, "acme")
	if found, err := f.findDoubts(t.Context(), *planOf("1_a.up", first)); err != nil || len(found) != 1 {
		t.Errorf("got %v, %v", found, err)
	}
}

func TestAnUnreadableRecordDoesNotStopAListOfDeletedTenants(t *testing.T) {
	f := coldFleet(t, nil, deleted.Prefix+"acme.1")
	if err := f.eachDeleted(t.Context(), func(e storage.Entry) { t.Errorf("it lists %s", e.Name) }); err != nil {
		t.Error(err)
	}
}
