package hrana

import (
	"bytes"

	"paddock/internal/base/sqlcall"
)

// A pipeline may begin with one of these fields, as true. They are Paddock's own.
const keyedField, checkField, renewField = "keyed_transaction", "token_check", "renewal"

// KeyedStart begins a pipeline whose key stands for a whole transaction.
const KeyedStart = `{"` + keyedField + `":true,`

// Upkeep encodes a call whose purpose isn't SQL.
func Upkeep(p sqlcall.Purpose) []byte {
	field := [...]string{sqlcall.CheckToken: checkField, sqlcall.RenewCursor: renewField}[p]
	return []byte(`{"` + field + `":true,"requests":[]}`)
}

// ReadHeader takes a body that may be cut short or invalid, and looks at no more than its first [HeadBytes].
func ReadHeader(body []byte) (h sqlcall.Header) {
	body = body[:min(len(body), HeadBytes)]
	d := decoder{scanner: scanner{in: body}}
	if d.word("\uFEFF"); d.object() {
		if name, _ := d.field(); d.word("true") {
			switch string(name) {
			case keyedField:
				h.KeyedTransaction = true
			case checkField:
				h.Purpose = sqlcall.CheckToken
			case renewField:
				h.Purpose = sqlcall.RenewCursor
			}
		}
	}
	if mark, rest := CutMark(leadingBaton(body)); mark == Open {
		rest, turnless := bytes.CutPrefix(rest, []byte(Turnless))
		if h.Transaction = sqlcall.HoldsTurn; turnless {
			h.Transaction = sqlcall.Turnless
		}
		if bytes.HasPrefix(rest, []byte(Lent)) {
			_, name := CutName(rest)
			h.Loan, _ = ParseName(name)
		}
	}
	return h
}

// leadingBaton returns the baton of a body that may be cut short or invalid after it.
func leadingBaton(body []byte) []byte {
	d := decoder{scanner: scanner{in: body}}
	d.word("\uFEFF")
	for more, searched := d.object(), false; more; more = d.nextField() {
		name, present := d.field()
		if present && string(name) == "baton" {
			if baton := d.string(); d.err == nil {
				return baton
			}
			return nil
		}
		if rest := body[d.pos:]; !searched && !bytes.Contains(rest, []byte("baton")) && !bytes.Contains(rest, []byte(`\u`)) {
			return nil // far sooner than by parsing the rest
		}
		if searched = true; present {
			d.skip()
		}
	}
	return nil
}
