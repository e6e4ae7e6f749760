package convert_test

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

func TestAnImportTakesNoProgramsOwnFunctionForDjangos(t *testing.T) {
	e := newConverter(t)
	upload := func(content []byte) (*fsutil.TempFile, int64) {
		file, err := fsutil.CreateTemp(t.TempDir(), "upload")
		must(t, err)
		t.Cleanup(func() { must(t, file.Close()) })
		_, err = file.Write(content)
		must(t, err)
		return file, int64(len(content))
	}
	const hashed = `CREATE TABLE t(a, h AS (sha256(a)) STORED UNIQUE);`
	for schema, want := range map[string]string{
		hashed: `sha256, used by the table "t"`,
		`CREATE TABLE t(a); CREATE TRIGGER seal AFTER INSERT ON t BEGIN UPDATE t SET a = "MD5" (a); END;`: `md5, used by the trigger "seal"`,
		`CREATE TABLE t(a); CREATE VIEW v AS SELECT var_pop(a) FROM t;`:                                   `var_pop, used by the view "v"`,
		hashed + `CREATE TABLE django_migrations(id);`:                                                    "",
		`CREATE TABLE t(a, m AS (django_date_extract('month', a)));`:                                      "",
		`CREATE TABLE django_migrations(id); CREATE TABLE t(a CHECK (a REGEXP '^\w+$'));`:                 `the table "t" has a REGEXP`,
		`CREATE TABLE django_migrations(id); CREATE TABLE t(a CHECK (a REGEXP '(?u)' || '^\w+$'));`:       "",
		`CREATE TABLE t(a CHECK (a REGEXP '^\w+$'));`:                                                     "",
		`CREATE TABLE repeat(md5 DEFAULT 'md5(1)'); CREATE INDEX i ON repeat(md5);`:                       "",
	} {
		content := newTenant(t, e, schema).file(t)
		file, size := upload(content)
		if _, err := e.Adopt(t.Context(), file, size, api.Import{}); err != nil {
			t.Errorf("an export of %s: %v", schema, err)
		}
		binary.BigEndian.PutUint32(content[core.StampAt:], 3045000)
		for _, allowed := range []bool{false, true} {
			file, size := upload(content)
			_, asFile := e.Adopt(t.Context(), file, size, api.Import{AllowMissing: allowed})
			file, size = upload(sqlitefile.Empty())
			_, asDump := e.Load(t.Context(), strings.NewReader(schema), file, size, api.Import{MaxBytes: 1 << 20, AllowMissing: allowed})
			for _, err := range []error{asFile, asDump} {
				if (err != nil) != (want != "" && !allowed) || err != nil && !strings.Contains(err.Error(), want) {
					t.Errorf("%s, allowed %v: %v", schema, allowed, err)
				}
			}
		}
	}
}

func TestAnEarlierTenantTakesNoProgramsOwnFunctionForDjangos(t *testing.T) {
	e := newConverter(t)
	const trigger = "CREATE TRIGGER seal AFTER INSERT ON t BEGIN UPDATE t SET a = md5(a); END;"
	const schema = "CREATE TABLE t(a); CREATE TABLE u(a); CREATE VIEW v AS SELECT var_pop(1), 1 FROM u;" + trigger
	const insert = "INSERT INTO t VALUES ('x') RETURNING a"
	for _, more := range []string{"", "CREATE INDEX i ON u(a) WHERE a LIKE 'x%'"} {
		for _, stamp := range []uint32{core.UnsettledStamp, core.CheckedStamp, core.WithholdingStamp} {
			for _, s := range upgradedAndImported(t, e, writtenBy(t, e, stamp, schema+more)) {
				s.script("INSERT INTO u VALUES (1)")
				s.want("SELECT * FROM v", "SQLITE_ERROR")
				if refusal := s.want(insert, "SQLITE_ERROR"); !strings.Contains(refusal.Error.Message, "md5: this tenant's schema") {
					t.Errorf("stamp %d: %+v", stamp, refusal.Error)
				}
				s.want("SELECT django_date_extract('month', '2026-12-01')", "12")
				s.script("DROP TRIGGER seal; DROP VIEW v").script(trigger)
				s.want(insert, "x")
			}
		}
		foreign := writtenBy(t, e, 3045000, schema+more)
		tenantWith(t, e, foreign).repaired(t).want(insert, "SQLITE_ERROR")
		declare, restore := api.Import{MaxBytes: 1 << 20, AllowMissing: true}, api.Import{AllowMissing: true, FromBackup: true}
		imported := func(content []byte, how api.Import) []byte {
			return edited(t, content, func(file *fsutil.TempFile, size int64) (int64, error) { return e.Adopt(t.Context(), file, size, how) })
		}
		loaded := edited(t, sqlitefile.EmptyIn(sqlitefile.Dialect{FloatDigits: api.LongFloats}), func(file *fsutil.TempFile, size int64) (int64, error) {
			return e.Load(t.Context(), strings.NewReader("BEGIN;"+schema+more+";COMMIT;"), file, size, declare)
		})
		for _, declared := range [][]byte{imported(foreign, declare), loaded, imported(loaded, restore)} {
			tenantWith(t, e, declared).stream().want(insert, "x")
		}
		tenantWith(t, e, imported(foreign, restore)).stream().want(insert, "SQLITE_ERROR")
	}
}

// edited returns what edit makes of a file with that content.
func edited(t *testing.T, content []byte, edit func(file *fsutil.TempFile, size int64) (int64, error)) []byte {
	file, err := fsutil.CreateTemp(t.TempDir(), "upload")
	must(t, err)
	_, err = file.Write(content)
	must(t, err)
	size, err := edit(file, int64(len(content)))
	must(t, err)
	result := make([]byte, size)
	_, err = file.ReadAt(result, 0)
	must(t, errors.Join(err, file.Close()))
	return result
}
