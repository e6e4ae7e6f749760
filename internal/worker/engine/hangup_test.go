package engine_test

import (
	"errors"
	"testing"

	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func TestStorageThatHangsUpIsNotTheEndOfTheDatabase(t *testing.T) {
	e, s := newEngine(t), &pagestest.HangUp{Storage: memory.New()}
	first := newTenant(t, e, `CREATE TABLE payments(amount); CREATE TABLE invoices(scan, amount); CREATE TABLE other(scan);
		INSERT INTO invoices VALUES (randomblob(6000), 125000); INSERT INTO other VALUES (randomblob(6000000))`)
	content, err := pagestest.Bytes(t.Context(), first.pages)
	must(t, err)
	stored := pagestest.Open(t, pagestest.NewCache(t, s), s, "acme")
	must(t, stored.Write(t.Context(), content, 0))
	_, err = stored.Save(t.Context(), pages.CheckpointOptions{})
	must(t, err)

	for _, before := range []string{``, `SELECT 1`, `SELECT count(*) FROM payments, invoices`} { // each has more pages in memory
		must(t, stored.Reopen(t.Context(), pagestest.NewCache(t, s)))
		tn := &tenant{t: t, name: "acme", pages: stored.DB, receipts: map[string]receipt{}}
		tn.moveTo(newEngine(t))
		if before != `` {
			tn.stream().script(before)
		}
		s.On.Store(true)
		results, err := tn.stream().try(execute(`SELECT amount, hex(substr(other.scan, 3000000, 4)) FROM invoices, other`))
		if !errors.Is(err, pages.ErrUnavailable) {
			t.Errorf("after %q, the read gave %v, %v", before, results, err)
		}
		s.On.Store(false)
		tn.stream().want(`SELECT amount FROM invoices`, "125000")
		tn.Close()
	}
}
