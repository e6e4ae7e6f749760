// Package collect gathers the results of a query across tenants in one SQLite file. Until the query has been
// through all its tenants, the file has another name, and says where to resume.
package collect

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3/driver"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/sqltext"
)

// saveEvery bounds the work that a crash loses.
const saveEvery = time.Second

const schema = `
CREATE TABLE IF NOT EXISTS query(request TEXT NOT NULL, began_at TEXT NOT NULL, after TEXT NOT NULL, columns TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS run(id TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS tenants(tenant TEXT PRIMARY KEY, txid INTEGER, changes INTEGER, already INTEGER, lacks TEXT, error TEXT) WITHOUT ROWID;`

// A File has the tables results, with each row behind its tenant's name, tenants, with each one's txid or error, and query.
type File struct {
	// What an interrupted run of the same query has left.
	Began                     string
	Run                       string // see [api.Fix.Run]
	After                     string
	Columns                   []string
	Answered, Failed          int64
	Already, Changed, Changes int64 // the tenants that had a fix, those that it changed, and their rows

	path              string
	db                *sql.DB
	tx                *sql.Tx
	addTenant, addRow *sql.Stmt // of tx; nil until they are needed
	saved             time.Time
}

// An order is what a file is for.
type order struct {
	api.Fix
	Cluster string `json:"cluster"` // as in [api.Time]
}

// Unfinished returns the name that a file has until then.
func Unfinished(path string) string { return path + ".unfinished" }

// Open begins a file for a query or a fix, or goes on with the one that it left unfinished in the same cluster.
func Open(path, cluster string, fix api.Fix) (*File, error) {
	f := &File{path: path}
	if err := f.open(order{fix, cluster}); err != nil {
		f.release()
		return nil, fmt.Errorf("%s: %w", Unfinished(path), err)
	}
	return f, nil
}

func (f *File) open(request order) error {
	path, err := filepath.Abs(Unfinished(f.path))
	if err != nil {
		return err
	}
	private, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600) // it will hold tenants' data
	if err != nil {
		return err
	}
	_ = private.Close() // nothing was written
	name := url.URL{Scheme: "file", Path: path, RawQuery: "_pragma=locking_mode(exclusive)&_txlock=immediate"}
	if f.db, err = driver.Open(name.String()); err != nil {
		return err
	}
	f.db.SetMaxOpenConns(1)
	if err := f.begin(); err != nil {
		return err
	}
	return f.resume(request)
}

func (f *File) begin() (err error) {
	f.addTenant, f.addRow, f.saved = nil, nil, time.Now()
	f.tx, err = f.db.BeginTx(context.Background(), nil)
	return err
}

func (f *File) resume(request order) error {
	wanted, err := json.Marshal(request)
	if err == nil {
		_, err = f.tx.Exec(schema)
	}
	if err == nil {
		_, err = f.tx.Exec(`INSERT INTO query SELECT ?, datetime(), ?, 'null' WHERE NOT EXISTS (SELECT 1 FROM query)`, string(wanted), request.After)
	}
	var found, columns []byte
	if err == nil {
		err = f.tx.QueryRow(`SELECT request, began_at || ' UTC', after, columns, (SELECT count(txid) FROM tenants), (SELECT count(error) FROM tenants) FROM query`).
			Scan(&found, &f.Began, &f.After, &columns, &f.Answered, &f.Failed)
	}
	if err == nil {
		err = f.tx.QueryRow(`SELECT (SELECT count(*) FROM tenants WHERE already), count(*), coalesce(sum(changes), 0) FROM tenants WHERE changes AND NOT already`).
			Scan(&f.Already, &f.Changed, &f.Changes)
	}
	if err == nil {
		_, err = f.tx.Exec(`INSERT INTO run SELECT hex(randomblob(16)) WHERE NOT EXISTS (SELECT 1 FROM run)`)
	}
	if err == nil {
		err = f.tx.QueryRow(`SELECT id FROM run`).Scan(&f.Run)
	}
	if err == nil && string(found) != string(wanted) {
		err = errors.New("another query, or one in another cluster, left this file unfinished: run that one again, or delete the file")
	}
	return cmp.Or(err, json.Unmarshal(columns, &f.Columns))
}

// Add takes one tenant's result or error. All results with columns must have the same ones.
func (f *File) Add(r client.TenantResult, failure error) error {
	err := f.add(r, failure)
	if err == nil && time.Since(f.saved) > saveEvery {
		if err = f.save(); err == nil {
			err = f.begin()
		}
	}
	if err != nil {
		f.release() // without half a tenant
		return fmt.Errorf("writing %s: %w", Unfinished(f.path), err)
	}
	return nil
}

func (f *File) add(r client.TenantResult, failure error) (err error) {
	if f.addTenant == nil {
		if f.addTenant, err = f.tx.Prepare(`INSERT INTO tenants VALUES (?, ?, ?, ?, nullif(?, ''), ?)`); err != nil {
			return err
		}
	}
	if f.After = r.After; failure != nil {
		f.Failed++
		_, err = f.addTenant.Exec(r.Tenant, nil, nil, nil, nil, failure.Error())
		return err
	}
	f.Answered++
	_, err = f.addTenant.Exec(r.Tenant, int64(r.TXID), r.RowsAffected, r.Already, r.Lacks, nil)
	if err == nil && f.addRow == nil && len(r.Columns) > 0 {
		err = f.prepareRows(r.Columns)
	}
	for i := 0; i < len(r.Rows) && err == nil; i++ {
		_, err = f.addRow.Exec(append([]any{r.Tenant}, r.Rows[i].Values...)...)
	}
	return err
}

// prepareRows gives the columns no type, so that each value stays what it was.
func (f *File) prepareRows(columns []string) (err error) {
	f.Columns = columns
	list, taken := []string{"tenant TEXT NOT NULL"}, map[string]bool{"tenant": true}
	for _, column := range columns {
		name := column
		for n := 2; taken[strings.ToLower(name)]; n++ {
			name = fmt.Sprintf("%s_%d", column, n)
		}
		taken[strings.ToLower(name)] = true
		list = append(list, sqltext.QuoteName(name))
	}
	if _, err = f.tx.Exec(`CREATE TABLE IF NOT EXISTS results(` + strings.Join(list, ", ") + `)`); err == nil {
		f.addRow, err = f.tx.Prepare(`INSERT INTO results VALUES (?` + strings.Repeat(", ?", len(columns)) + `)`)
	}
	return err
}

// save commits the rows together with the place after them.
func (f *File) save() error {
	columns, _ := json.Marshal(f.Columns) // strings
	if _, err := f.tx.Exec(`UPDATE query SET after = ?, columns = ?`, f.After, string(columns)); err != nil {
		return err
	}
	return f.tx.Commit()
}

func (f *File) release() {
	if f.tx != nil {
		_ = f.tx.Rollback() // unless it has committed
	}
	if f.db != nil {
		_ = f.db.Close() // with nothing left to write
	}
	f.tx, f.db = nil, nil
}

// Close gives the file its name if the query is done. Otherwise it keeps what there is to resume from.
func (f *File) Close(done bool) error {
	if f.tx == nil { // Add has said why
		return nil
	}
	var err error
	if done {
		err = f.prepareRows(f.Columns) // in case no tenant gave any
	}
	if err == nil {
		err = f.save()
	}
	f.release()
	switch {
	case err != nil:
		return fmt.Errorf("writing %s: %w", Unfinished(f.path), err)
	case done:
		return cmp.Or(os.Rename(Unfinished(f.path), f.path), fsutil.SyncDir(filepath.Dir(f.path)))
	case f.Answered+f.Failed == 0:
		return os.Remove(Unfinished(f.path))
	}
	return nil
}
