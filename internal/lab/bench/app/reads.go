package app

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// A read is a query, and the check of its answer.
type read struct {
	Statement
	check func(rows [][]any) error
}

// pageReads are what pages are made of, each with its share in a hundred.
var pageReads = []struct {
	share int
	make  func(*Tenant, *rand.Rand) read
}{
	{20, (*Tenant).readBalance},
	{12, (*Tenant).readContact},
	{10, (*Tenant).readInvoice},
	{13, (*Tenant).readItem},
	{12, (*Tenant).readLines},
	{10, (*Tenant).readUnpaid},
	{8, (*Tenant).readSearch},
	{15, (*Tenant).readInvoices},
}

func (t *Tenant) anyRead(random *rand.Rand) read {
	i := 0
	for n := random.IntN(100); n >= pageReads[i].share; i++ {
		n -= pageReads[i].share
	}
	return pageReads[i].make(t, random)
}

const (
	selectInvoices = `select "id", "contact_id", "number", "issued_at", "status", "total" from "invoices" where @`
	longestList    = 100
)

var (
	balanceByID     = sql(strings.Replace(ledger.ReadBalance, "WHERE ", "WHERE @", 1))
	invoiceByNumber = sql(selectInvoices + `"invoices"."number" = ?`)
	itemByID        = func() (byList []SQL) {
		for _, list := range ledger.Lists {
			byList = append(byList, sql(fmt.Sprintf(`select "id", "code", "name", "archived" from "%[1]s_list" where @"%[1]s_list"."id" = ?`, list)))
		}
		return byList
	}()
	invoicesIn = func() (byLength [longestList + 1]SQL) {
		for n := 1; n <= longestList; n++ {
			byLength[n] = sql(selectInvoices + `"invoices"."id" {in (?` + strings.Repeat(", ?", n-1) + `)|= any(?)} order by "invoices"."id"`)
		}
		return byLength
	}()
)

// queries are those whose text differs between tenants.
type queries struct{ contactByID, search, lines, unpaid SQL }

func newQueries(t *Tenant) queries {
	last := `"tax_number"`
	if t.ownColumn != "" {
		last = `{"` + t.ownColumn + `"|"tax_number"}` // both are null
	}
	contacts, limit := `select "id", "name", "email", "country", "created_at", `+last+` from "contacts" where @`, fmt.Sprint(" limit ", t.listed)
	return queries{
		contactByID: sql(contacts + `"contacts"."id" = ?`),
		search:      sql(contacts + `"contacts"."name" like ? order by "contacts"."id"` + limit),
		lines: sql(`select "entries"."id", "entries"."ref", "entries"."memo", "lines"."amount" from "lines" ` +
			`inner join "entries" on {|entries.tenant = $1 and }"entries"."id" = "lines"."entry_id" ` +
			`where {|lines.tenant = $1 and }"lines"."account_id" = ? order by "lines"."entry_id" desc` + limit),
		unpaid: sql(`select "invoices"."id", "invoices"."number", "invoices"."total", "contacts"."name" from "invoices" ` +
			`inner join "contacts" on {|contacts.tenant = $1 and }"contacts"."id" = "invoices"."contact_id" ` +
			`where {|invoices.tenant = $1 and }"invoices"."status" = ? and "invoices"."issued_at" <= ? order by "invoices"."issued_at" desc` + limit),
	}
}

func (t *Tenant) wrong(s Statement, got, want any) error {
	return api.Errorf(bench.WrongAnswer, "tenant %d answered %s %v with %.1000s, and not with %.1000s", t.Number, s.SQLite, s.Args, fmt.Sprint(got), fmt.Sprint(want))
}

// exactly returns a read that must answer these rows.
func (t *Tenant) exactly(s Statement, want ...[]any) read {
	return read{s, func(rows [][]any) error {
		if !slices.EqualFunc(rows, want, slices.Equal) {
			return t.wrong(s, rows, want)
		}
		return nil
	}}
}

// readBalance must be sent at once, since it takes note of what has been acknowledged by now.
func (t *Tenant) readBalance(random *rand.Rand) read {
	account := 1 + random.Int64N(ledger.Accounts)
	s, reading := balanceByID.with(account), t.Book.Read(account)
	return read{s, func(rows [][]any) error {
		least, most := reading.Bounds()
		if len(rows) == 1 && len(rows[0]) == 1 {
			if balance, ok := rows[0][0].(int64); ok && least <= balance && balance <= most {
				return nil
			}
		}
		return t.wrong(s, rows, fmt.Sprintf("a balance from %d to %d", least, most))
	}}
}

func (t *Tenant) readContact(random *rand.Rand) read {
	id := 1 + random.Int64N(t.Contacts)
	return t.exactly(t.contactByID.with(id), t.contact(id))
}

func (t *Tenant) readInvoice(random *rand.Rand) read {
	return t.findInvoice(1 + random.Int64N(t.Invoices))
}

func (t *Tenant) findInvoice(id int64) read {
	return t.exactly(invoiceByNumber.with(invoiceNumber(id)), t.invoice(id))
}

func (t *Tenant) readItem(random *rand.Rand) read {
	list, id := random.IntN(len(itemByID)), 1+random.Int64N(ListItems)
	return t.exactly(itemByID[list].with(id), t.item(ledger.Lists[list], id))
}

// readLines lists an account's latest lines. Which those are depends on the order of commits, so the
// check is that the page is full and in order, that each line belongs there, and that the latest acknowledged
// one isn't missing. Like readBalance, it must be sent at once.
func (t *Tenant) readLines(random *rand.Rand) read {
	account := 1 + random.Int64N(ledger.Accounts)
	s, reading := t.lines.with(account), t.Book.Read(account)
	return read{s, func(rows [][]any) error {
		right, before, missing := len(rows) == t.listed, int64(math.MaxInt64), reading.MustList(t.listed)
		for _, row := range rows {
			if right = right && len(row) == 4; !right {
				break
			}
			entry, _ := row[0].(int64)
			ref, _ := row[1].(string)
			memo, _ := row[2].(string)
			amount, _ := row[3].(int64)
			right, before = entry < before && t.Book.HasLine(account, entry, ref, memo, amount), entry
			if ref == missing {
				missing = ""
			}
		}
		if !right {
			return t.wrong(s, rows, fmt.Sprintf("%d of the account's lines, latest first", t.listed))
		}
		if missing != "" && !t.UnorderedIDs {
			return t.wrong(s, rows, "a list that has the acknowledged posting "+missing)
		}
		return nil
	}}
}

// readUnpaid lists invoices with their contacts, from some date back.
func (t *Tenant) readUnpaid(random *rand.Rand) read {
	from, want := t.Invoices-random.Int64N(t.Invoices/4), make([][]any, 0, t.listed)
	for id := from - from%sentOneIn; id > 0 && len(want) < t.listed; id -= sentOneIn {
		want = append(want, []any{id, invoiceNumber(id), t.total(id), t.contactName(t.contactOf(id))})
	}
	return t.exactly(t.unpaid.with("sent", issuedAt(from)), want...)
}

func (t *Tenant) readSearch(random *rand.Rand) read {
	surname, want := name(lastNames, random.Int64N(surnames)), make([][]any, 0, t.listed)
	for id := int64(1); id <= t.Contacts && len(want) < t.listed; id++ {
		if t.surname(id) == surname {
			want = append(want, t.contact(id))
		}
	}
	return t.exactly(t.search.with("%"+surname+"%"), want...)
}

// readInvoices is how an ORM loads a relation. Half of its lists have fewer than ten ids.
func (t *Tenant) readInvoices(random *rand.Rand) read {
	ids := make([]int64, int(math.Pow(longestList+1, random.Float64())))
	for i := range ids {
		ids[i] = 1 + random.Int64N(t.Invoices)
	}
	want := make([][]any, 0, len(ids))
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		want = append(want, t.invoice(id))
	}
	return t.exactly(invoicesIn[len(ids)].with(ids), want...)
}
