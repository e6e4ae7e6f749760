package engine_test

import (
	"errors"
	"os"
	"testing"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/fsutil/fsutiltest"
	"paddock/internal/worker/engine"
)

const manyAccounts = `
	CREATE TABLE a(id INTEGER PRIMARY KEY, v TEXT, pad TEXT);
	INSERT INTO a SELECT value, printf('account %05d has 1000', value), printf('%.200c', 'x') FROM generate_series(1, 20000)`

func tenantWithTempDir(t *testing.T, dir string) *tenant {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: dir})
	must(t, err)
	t.Cleanup(e.Close)
	return newTenant(t, e, manyAccounts)
}

func TestADamagedTemporaryFileFailsItsRequestAndCommitsNothing(t *testing.T) {
	const spoilAll = `UPDATE a SET v = 'account 00000 has 0000'`
	for file, c := range map[string]struct{ before, after string }{
		"the journal":         {`BEGIN IMMEDIATE; SAVEPOINT s;` + spoilAll, `ROLLBACK TO s`},
		"a savepoint's":       {`BEGIN IMMEDIATE; UPDATE a SET pad = upper(pad); SAVEPOINT s;` + spoilAll, `ROLLBACK TO s`},
		"a temporary table's": {`CREATE TEMP TABLE b AS SELECT a.* FROM generate_series(1, 4) CROSS JOIN a; BEGIN IMMEDIATE`, `REPLACE INTO a SELECT * FROM b WHERE rowid <= 20`},
	} {
		for name, damage := range fsutiltest.Damages {
			t.Run(file+", "+name, func(t *testing.T) {
				dir := t.TempDir()
				tn := tenantWithTempDir(t, dir)
				s, txid := tn.stream().script(c.before), tn.pages.TXID()
				damage.At(t, dir, "account 00007 has 1000")
				if results, err := s.try(execute(c.after), execute(`COMMIT`)); !errors.Is(err, fsutil.ErrTempFile) || tn.pages.TXID() != txid {
					t.Errorf("the request gave %v, %v, and txid %d became %d", results, err, txid, tn.pages.TXID())
				}
				tn.stream().want(`SELECT count(*) FROM a WHERE v = printf('account %05d has 1000', id)`, "20000")
			})
		}
	}
}

func TestALostTemporaryFolderIsMadeAgain(t *testing.T) {
	dir := t.TempDir()
	tn := tenantWithTempDir(t, dir)
	must(t, os.Remove(dir))
	tn.stream().script(`UPDATE a SET pad = upper(pad)`)
}
