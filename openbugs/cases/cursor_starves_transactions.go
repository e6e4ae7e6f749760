//go:build ignore

// It takes a worker's URL, a token, and "open" or "closed" for a cursor. Beside that it runs
// nine transactions, three at a time, and prints how many committed in 8 s.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"paddock/client"
)

const report = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100000) SELECT printf('%1000d', i) FROM n"

func main() {
	c, err := client.New(client.Config{URLs: os.Args[1:2], Token: os.Args[2], MaxConns: 3})
	if err != nil {
		log.Fatal(err)
	}
	db := c.Tenant("acme")
	cursor, err := db.Cursor(context.Background(), report)
	if err != nil {
		log.Fatal(err)
	}
	defer cursor.Close()
	if os.Args[3] == "closed" {
		cursor.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	book := func(tx *client.Tx) error {
		_, err := tx.Exec(ctx, "INSERT INTO entries VALUES (1)")
		time.Sleep(10 * time.Millisecond)
		return err
	}
	var committed atomic.Int64
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			for range 3 {
				if db.Transact(ctx, book) == nil {
					committed.Add(1)
				}
			}
		})
	}
	writers.Wait()
	fmt.Println(committed.Load())
}
