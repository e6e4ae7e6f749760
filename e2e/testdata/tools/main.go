// Command tools has one tool rebuild the table "p" so that its column "name" is required: go run . TOOL URL TOKEN
package main

import (
	"context"
	"database/sql"
	"log"
	"os"
	"testing/fstest"

	"ariga.io/atlas/sql/schema"
	"ariga.io/atlas/sql/sqlite"
	"github.com/pressly/goose/v3"
	_ "github.com/tursodatabase/libsql-client-go/libsql"
)

func main() {
	db, err := sql.Open("libsql", os.Args[2]+"?authToken="+os.Args[3])
	if err == nil {
		err = map[string]func(context.Context, *sql.DB) error{"goose": withGoose, "atlas": withAtlas}[os.Args[1]](context.Background(), db)
	}
	if err != nil {
		log.Fatal(err)
	}
}

const migration = `-- +goose NO TRANSACTION
-- +goose Up
PRAGMA foreign_keys=OFF;
CREATE TABLE new(id INTEGER PRIMARY KEY, name TEXT NOT NULL);
INSERT INTO new SELECT * FROM p;
DROP TABLE p;
ALTER TABLE new RENAME TO p;
PRAGMA foreign_keys=ON;
`

func withGoose(ctx context.Context, db *sql.DB) error {
	provider, err := goose.NewProvider(goose.DialectTurso, db, fstest.MapFS{"1_rebuild.sql": {Data: []byte(migration)}})
	if err == nil {
		_, err = provider.Up(ctx)
	}
	return err
}

// withAtlas does what "atlas schema apply" does, through the same driver.
func withAtlas(ctx context.Context, db *sql.DB) error {
	driver, err := sqlite.Open(db)
	if err != nil {
		return err
	}
	var states [2]*schema.Schema
	for i := range states {
		if states[i], err = driver.InspectSchema(ctx, "main", nil); err != nil {
			return err
		}
	}
	table, _ := states[1].Table("p")
	name, _ := table.Column("name")
	name.Type.Null = false
	changes, err := driver.SchemaDiff(states[0], states[1])
	if err != nil {
		return err
	}
	tx, err := sqlite.OpenTx(ctx, db, nil)
	if err != nil {
		return err
	}
	if driver, err = sqlite.Open(tx); err != nil {
		return err
	}
	if err := driver.ApplyChanges(ctx, changes); err != nil {
		return err
	}
	return tx.Commit()
}
