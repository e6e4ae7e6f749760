package office

import (
	"fmt"
	"strings"
)

// tables is what an office has beside its ledger, in SQL that SQLite and PostgreSQL share once
// KEY is replaced.
const tables = `
CREATE TABLE invoices(id KEY, customer TEXT NOT NULL, total BIGINT NOT NULL DEFAULT 0, paid BIGINT NOT NULL DEFAULT 0);
CREATE TABLE invoice_lines(id KEY, invoice_id BIGINT NOT NULL REFERENCES invoices, item TEXT NOT NULL, amount BIGINT NOT NULL);
CREATE INDEX invoice_lines_by_invoice ON invoice_lines(invoice_id);
CREATE TABLE payments(id KEY, invoice_id BIGINT NOT NULL REFERENCES invoices, amount BIGINT NOT NULL);
CREATE TABLE changes(id KEY, invoice_id BIGINT NOT NULL, what TEXT NOT NULL);
CREATE TABLE bank_rows(id KEY, booked_at BIGINT NOT NULL, amount BIGINT NOT NULL, details TEXT NOT NULL);
CREATE INDEX bank_rows_by_time ON bank_rows(booked_at);
CREATE TABLE attachments(id KEY, content BYTEA NOT NULL);
INSERT INTO invoices(customer) VALUES ('First customer');
`

// otherTables bring the schema to 60. They stay empty, but each connection must read them.
const otherTables = 51

const onInvoiceLine = `
	UPDATE invoices SET total = total + NEW.amount WHERE id = NEW.invoice_id;
	INSERT INTO changes(invoice_id, what) VALUES (NEW.invoice_id, 'added ' || NEW.item);`

func schema(key string) string {
	var sql strings.Builder
	sql.WriteString(tables)
	for i := range otherTables {
		fmt.Fprintf(&sql, "CREATE TABLE other_%d(id KEY, name TEXT NOT NULL, code TEXT, note TEXT, amount BIGINT NOT NULL DEFAULT 0, changed_at BIGINT);\n", i)
	}
	return strings.ReplaceAll(sql.String(), "id KEY", "id "+key)
}

func sqliteSchema() string {
	return schema("INTEGER PRIMARY KEY") + "CREATE TRIGGER on_invoice_line AFTER INSERT ON invoice_lines BEGIN" + onInvoiceLine + " END;"
}

// postgresSchema has the ledger too, with so many past entries.
func postgresSchema(entries int64) string {
	return schema("bigserial PRIMARY KEY") + `
CREATE FUNCTION on_invoice_line() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN` + onInvoiceLine + ` RETURN NEW; END $$;
CREATE TRIGGER on_invoice_line AFTER INSERT ON invoice_lines FOR EACH ROW EXECUTE FUNCTION on_invoice_line();
CREATE TABLE accounts(id int PRIMARY KEY, name text NOT NULL, balance bigint NOT NULL DEFAULT 0);
CREATE TABLE entries(id bigserial, ref text NOT NULL, posted_at bigint NOT NULL, memo text NOT NULL);
CREATE TABLE lines(id bigserial, entry_id bigint NOT NULL, account_id int NOT NULL, amount bigint NOT NULL);
INSERT INTO accounts SELECT i, 'Account ' || i FROM generate_series(1, 50) i;
INSERT INTO entries(ref, posted_at, memo) SELECT 'history-' || left(md5(i::text), 24), i, rpad(md5(i || ' '), 60)
	FROM generate_series(1, ` + fmt.Sprint(entries) + `) i;
INSERT INTO lines(entry_id, account_id, amount) SELECT i / 2, 1 + ((i + 2) / 4 + i % 2) % 50, (1 - i % 2 * 2) * (1 - i / 2 % 2 * 2) * 100
	FROM generate_series(2, (SELECT 2 * max(id) + 1 FROM entries)) i;
ALTER TABLE entries ADD PRIMARY KEY (id);
ALTER TABLE lines ADD PRIMARY KEY (id);
CREATE INDEX lines_by_account ON lines(account_id, entry_id);
ANALYZE accounts, entries, lines;`
}
