package app

import (
	"fmt"
	"strconv"

	"paddock/internal/lab/ledger"
)

// The rows that tenants start with follow from the tenant's number and the row's. This file has each rule
// twice: in SQL, to make the rows, and in Go, to know what a read must answer.

// PaymentsTable has random keys. Payments that a tenant starts with have entries of its history. The series numbers new ones.
var PaymentsTable = sql(`
CREATE TABLE payments({id TEXT PRIMARY KEY|tenant int, id uuid, PRIMARY KEY (tenant, id)}, invoice_id BIGINT NOT NULL, entry_id BIGINT NOT NULL,
	amount BIGINT NOT NULL, paid_at BIGINT NOT NULL);
CREATE INDEX payments_by_invoice ON payments({|tenant, }invoice_id);
CREATE TABLE series({|tenant int, }name TEXT, last BIGINT NOT NULL, PRIMARY KEY ({|tenant, }name));`)

const (
	// Names of five letters. Their counts are primes.
	firstNames = "alicebrunocarladaanselenafemkegijsbhannaivanajonaskarim"
	lastNames  = "bakercooksdykeseversfrankgroenhagenixtonjanzekramslundemeyernolte"
	nameLength = 5
	surnames   = int64(len(lastNames) / nameLength)

	// ListItems is how many rows each list has.
	ListItems   = 5
	sentOneIn   = 4 // invoices; the others are paid
	firstIssued = 1_700_000_000
	issuedEvery = 3600
)

// A Fill inserts a row for each of the relation n(tenant, contacts, i).
type Fill struct {
	Count string // i goes from 1 up to the tenant's "contacts" or "invoices", or to the "items" of a list
	SQL
}

// Fills returns what gives a tenant its rows, in an order that foreign keys allow.
func Fills() []Fill {
	fill := func(count, table, columns, values string) Fill {
		return Fill{count, sql(fmt.Sprintf("INSERT INTO %s({|tenant, }%s) SELECT {|tenant, }%s FROM n", table, columns, values))}
	}
	fills := []Fill{
		fill("contacts", "contacts", "id, name, email, created_at", fmt.Sprintf(
			`i, substr('%s', CAST(1 + 5 * ((i * 3 + tenant) %% %d) AS INT), 5) || ' ' || substr('%s', CAST(1 + 5 * ((i * 7 + tenant) %% %d) AS INT), 5),
			'contact' || i || '.tenant' || tenant || '.example', %d + i`, firstNames, len(firstNames)/nameLength, lastNames, surnames, firstIssued)),
		fill("invoices", "invoices", "id, contact_id, number, issued_at, status, total", fmt.Sprintf(
			`i, 1 + (i * 31 + tenant) %% contacts, 'INV-' || i, %d + %d * i, CASE i %% %d WHEN 0 THEN 'sent' ELSE 'paid' END, 100 + (i * 7919 + tenant * 97) %% 99991`,
			firstIssued, issuedEvery, sentOneIn)),
		fill("invoices", "payments", "id, invoice_id, entry_id, amount, paid_at",
			fmt.Sprintf("{lower(hex(randomblob(18)))|gen_random_uuid()}, i, i, 100, %d + i", firstIssued)),
	}
	for _, list := range ledger.Lists {
		fills = append(fills, fill("items", list+"_list", "id, code, name", fmt.Sprintf("i, '%s-' || i, 'Item ' || i || ' of ' || tenant", list)))
	}
	return fills
}

func name(names string, n int64) string {
	at := n % int64(len(names)/nameLength) * nameLength
	return names[at : at+nameLength]
}

func (t *Tenant) surname(contact int64) string { return name(lastNames, contact*7+t.Number) }

func (t *Tenant) contactName(id int64) string {
	return name(firstNames, id*3+t.Number) + " " + t.surname(id)
}

func (t *Tenant) contact(id int64) []any {
	return []any{id, t.contactName(id), "contact" + decimal(id) + ".tenant" + decimal(t.Number) + ".example", "NL", firstIssued + id, nil}
}

func (t *Tenant) contactOf(invoice int64) int64 { return 1 + (invoice*31+t.Number)%t.Contacts }

func invoiceNumber(id int64) string { return "INV-" + decimal(id) }

func issuedAt(invoice int64) int64 { return firstIssued + issuedEvery*invoice }

func (t *Tenant) total(invoice int64) int64 { return 100 + (invoice*7919+t.Number*97)%99991 }

func (t *Tenant) invoice(id int64) []any {
	status := "paid"
	if id%sentOneIn == 0 {
		status = "sent"
	}
	return []any{id, t.contactOf(id), invoiceNumber(id), issuedAt(id), status, t.total(id)}
}

func (t *Tenant) item(list string, id int64) []any {
	return []any{id, list + "-" + decimal(id), "Item " + decimal(id) + " of " + decimal(t.Number), int64(0)}
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }
