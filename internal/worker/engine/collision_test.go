package engine_test

import (
	"fmt"
	"strings"
	"testing"
)

// At one of these places, the swap leaves the XXH3 of what the transaction has read as it was.
func TestNoChosenValueHidesAConflict(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		tn.stream().script(`CREATE TABLE documents AS SELECT NULL AS body`)
		for place := 3000; place < 3136; place++ {
			store := func(a, b string) {
				body := strings.Repeat(".", place) + "\x7c\x01\x81\x2c" + a + strings.Repeat(".", 56) + "\xde\xd4\x6d\xe9" + b + strings.Repeat(".", 1000)
				tn.stream().script(fmt.Sprintf(`UPDATE documents SET body = x'%x'`, body))
			}
			store("0100", "0900")
			s := tn.concurrent()
			s.run(`SELECT body FROM documents`)
			s.run(`UPDATE accounts SET balance = 0 WHERE id = 2`)
			store("0900", "0100")
			s.wantConflict(`COMMIT`)
		}
	})
}
