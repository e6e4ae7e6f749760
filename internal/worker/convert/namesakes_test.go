package convert_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/level"
	"paddock/internal/base/level/leveltest"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

func TestAnImportTakesNoProgramsOwnFunctionForDjangos(t *testing.T) {
	leveltest.AtOldest(t)
	level.Saw(level.Fourth)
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
		`CREATE TABLE repeat(md5 DEFAULT 'md5(1)'); CREATE INDEX i ON repeat(md5);`:                       "",
	} {
		content := newTenant(t, e, schema).file(t)
		file, size := upload(content)
		if _, err := e.Adopt(t.Context(), file, size, false); err != nil {
			t.Errorf("an export of %s: %v", schema, err)
		}
		binary.BigEndian.PutUint32(content[core.StampAt:], 3045000)
		for _, allowed := range []bool{false, true} {
			file, size := upload(content)
			_, asFile := e.Adopt(t.Context(), file, size, allowed)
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
