package ledger

import (
	"slices"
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

// A database applies postings in any order, and they are acknowledged in any order after that.
func TestMustListNamesOnlyWhatARightListHas(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		book, n := NewBook(1, 0), rapid.IntRange(1, 4).Draw(t, "n")
		book.Resume(rapid.Uint32().Draw(t, "run"), [Accounts]int64{})
		var sent, applied []Posting
		var lines []string // of account 1
		take := func(t *rapid.T, from *[]Posting) Posting {
			if len(*from) == 0 {
				t.Skip()
			}
			i := rapid.IntRange(0, len(*from)-1).Draw(t, "which")
			p := (*from)[i]
			*from = slices.Delete(*from, i, i+1)
			return p
		}
		reading := book.Read(1)
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) {
				p := book.Next()
				for ; p.Debit != 1; p = book.Next() {
					book.Settle(p, Acknowledged)
				}
				sent = append(sent, p)
			},
			"refuse": func(t *rapid.T) { book.Settle(take(t, &sent), Refused) },
			"apply": func(t *rapid.T) {
				p := take(t, &sent)
				applied, lines = append(applied, p), append(lines, p.Ref)
			},
			"acknowledge": func(t *rapid.T) { book.Settle(take(t, &applied), Acknowledged) },
			"read":        func(*rapid.T) { reading = book.Read(1) },
			"": func(t *rapid.T) {
				if ref := reading.MustList(n); ref != "" && !slices.Contains(lines[max(len(lines)-n, 0):], ref) {
					t.Fatalf("the last %d of %v must have %s", n, lines, ref)
				}
			},
		})
	})
}
