package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"paddock/client"
	"paddock/internal/lab/ledger"
)

func TestLayoutsDifferAsTheySay(t *testing.T) {
	const (
		own     = " FROM sqlite_schema WHERE name NOT LIKE 'search%' AND name NOT LIKE 'sqlite%'"
		tables  = "SELECT count(*)" + own + " AND type = 'table'"
		text    = "SELECT group_concat(sql)" + own
		roots   = "SELECT group_concat(rootpage)" + own + " AND tbl_name = 'accounts'"
		figures = "SELECT group_concat(stat) FROM sqlite_stat1"
	)
	value := func(b books, sql string) string {
		rows, err := b.query(t.Context(), sql)
		if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprint(rows[0].Values[0])
	}
	tenant := func(layout ledger.Layout, number int) books {
		b := openBooks(t)
		b.apply(client.SQL(layout.Template()))
		if layout.Migrates() {
			b.apply(client.SQL(layout.Life(number)))
		}
		b.post(1, ledger.Acknowledged)
		if err := b.Audit(t.Context(), b.query); err != nil || value(b, tables) != "60" {
			t.Fatalf("%s has %s tables, and its audit says %v", layout, value(b, tables), err)
		}
		return b
	}
	pristine, one, two := tenant(ledger.Pristine, 1), tenant(ledger.Migrated, 1), tenant(ledger.Migrated, 2)
	if value(one, text) != value(two, text) || value(one, text) != value(pristine, text) {
		t.Error("migrated tenants' schemas don't say what a pristine one's does")
	}
	if value(one, roots) == value(two, roots) || value(one, figures) == value(two, figures) {
		t.Error("two migrated tenants have the same root pages or statistics")
	}
	if value(tenant(ledger.Custom, 1), text) == value(tenant(ledger.Custom, 2), text) {
		t.Error("two custom tenants have the same columns")
	}
	if right, wrong := ledger.AuditLife(t.Context(), 1, one.query), ledger.AuditLife(t.Context(), 1, two.query); right != nil || !errors.Is(wrong, ledger.ErrWrong) {
		t.Errorf("the audits of a tenant and of another say %v and %v", right, wrong)
	}
}
