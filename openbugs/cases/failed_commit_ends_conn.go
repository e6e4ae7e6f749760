//go:build ignore

// It takes a data source, and "conn" or "pool". Its transaction meets a conflict, and it prints how the second try ends.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"os"

	_ "paddock/client"
)

type beginner interface {
	BeginTx(context.Context, *sql.TxOptions) (*sql.Tx, error)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func book(on beginner, meanwhile func()) error {
	tx := must(on.BeginTx(context.Background(), nil))
	defer tx.Rollback()
	if _, err := tx.Exec("INSERT INTO entries VALUES (1)"); err != nil {
		return err
	}
	var count int
	if err := tx.QueryRow("SELECT count(*) FROM entries").Scan(&count); err != nil {
		return err
	}
	meanwhile()
	return tx.Commit()
}

func main() {
	db := must(sql.Open("paddock", os.Args[1]))
	var on beginner = db
	if os.Args[2] == "conn" {
		on = must(db.Conn(context.Background()))
	}
	if book(on, func() { must(db.Exec("INSERT INTO entries VALUES (2)")) }) == nil {
		log.Fatal("there was no conflict")
	}
	fmt.Println(book(on, func() {}))
}
