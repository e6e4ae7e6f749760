package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

func TestTheDecimalFunctionsRefuseWhatIsNoNumber(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), counter).stream()
	for _, call := range []string{
		"decimal(?)", "decimal(?, 2)", "decimal_exp(?)", "decimal_add(?, 1)", "decimal_add(1, ?)", "decimal_sub(?, 1)", "decimal_mul(2, ?)", "decimal_cmp(?, 1)",
		"decimal_sum(?)", "decimal_sum(?) OVER ()",
	} {
		for _, text := range []string{"1,5", "1.234,50", "1.2.3", "n/a", "(12.00)", "12.00-", "−12.00", "- 1", "1 000", "", ".", "1e", "1e12345678", "$5", "0x10", "1\x002"} {
			if got := s.run("SELECT "+call, text).told(); !strings.Contains(got, fmt.Sprintf("%q is not a number", text)) {
				t.Errorf("%s of %q gave %q", call, text, got)
			}
		}
	}
	s.want(`SELECT decimal_sum(column1) FROM (VALUES (' -1.50 '), ('+.25'), ('2.'), ('1E+2'), (3), (0.5), (NULL))`, "104.25")
	s.want(`SELECT decimal_sum(1e999)`, "SQLITE_ERROR")
}

func TestARowWithAMalformedDecimalCanBeReadMendedAndDeleted(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `
		CREATE TABLE prices(id INTEGER PRIMARY KEY, net TEXT COLLATE decimal CHECK (decimal_cmp(net, 0) >= 0), gross AS (decimal_mul(net, 2)));
		CREATE INDEX a ON prices(decimal_add(net, 1)) WHERE decimal_cmp(net, 1) > 0;
		CREATE INDEX b ON prices(net, gross);
		CREATE TABLE total(net); INSERT INTO total VALUES (0);
		CREATE TRIGGER gone AFTER DELETE ON prices BEGIN UPDATE total SET net = decimal_add(net, old.net); END;
		CREATE TABLE checked(net CHECK (decimal_cmp(net, 0) >= 0));
		CREATE TABLE stored(net, gross AS (decimal_mul(net, 2)) STORED);
		CREATE TABLE indexed(net); CREATE INDEX c ON indexed(decimal(net));`)
	_, err := tn.UpdateStale(t.Context(), func(s *engine.Script) error { // which reads texts as earlier releases did
		_, err := s.Query(`INSERT INTO prices VALUES (1, '1,5'), (2, '2,5'), (3, '3,5')`)
		return err
	}, func(w *pages.Writer) (lease.TXID, error) { return tn.commit(w) })
	must(t, err)
	s := tn.stream()
	s.want(`SELECT * FROM prices NOT INDEXED WHERE id = 1`, "1,1,5,30")
	s.want(`SELECT decimal_sum(net) FROM prices`, "SQLITE_ERROR")
	for _, table := range []string{"prices", "checked", "stored", "indexed"} {
		s.want(`INSERT INTO `+table+`(net) VALUES ('(12.00)')`, "SQLITE_ERROR")
	}
	s.want(`REINDEX`, "")
	s.want(`VACUUM`, "")
	s.want(`UPDATE prices SET net = '1.5' WHERE id = 1`, "")
	s.want(`DELETE FROM prices WHERE id = 2`, "")
	s.want(`PRAGMA integrity_check`, "ok")
	s.want(`DROP TABLE prices`, "")
}
