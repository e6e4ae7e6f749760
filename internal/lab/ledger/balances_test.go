package ledger

import (
	"testing"

	"pgregory.net/rapid"
)

// A database applies each posting at some moment before its answer, or never. A read sees one moment.
func TestBoundsHoldEveryRightBalanceAndAreExactAtRest(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		balances, book := [Accounts]int64{100}, NewBook(1, 0)
		book.Resume(rapid.Uint32().Draw(t, "run"), balances)
		type read struct {
			Reading
			saw int64
		}
		var sent, applied []Posting
		var reads []read
		take := func(t *rapid.T, from *[]Posting) Posting {
			if len(*from) == 0 {
				t.Skip()
			}
			p := (*from)[0]
			*from = (*from)[1:]
			return p
		}
		t.Repeat(map[string]func(*rapid.T){
			"send":   func(*rapid.T) { sent = append(sent, book.Next()) },
			"refuse": func(t *rapid.T) { book.Settle(take(t, &sent), Refused) },
			"apply": func(t *rapid.T) {
				p := take(t, &sent)
				balances[p.Debit-1] += p.Amount
				balances[p.Credit-1] -= p.Amount
				applied = append(applied, p)
			},
			"acknowledge": func(t *rapid.T) { book.Settle(take(t, &applied), Acknowledged) },
			"read": func(t *rapid.T) {
				for i, balance := range balances {
					r := read{book.Read(int64(i + 1)), balance}
					if least, most := r.Bounds(); len(sent)+len(applied) == 0 && least != most {
						t.Fatalf("at rest, account %d may be from %d to %d", i+1, least, most)
					}
					reads = append(reads, r)
				}
			},
			"": func(t *rapid.T) {
				for _, r := range reads {
					if least, most := r.Bounds(); r.saw < least || r.saw > most {
						t.Fatalf("%d is not from %d to %d", r.saw, least, most)
					}
				}
			},
		})
	})
}
