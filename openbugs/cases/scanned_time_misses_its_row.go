//go:build ignore

// It takes a URL, and "time" or "text". It stores a time as that, and prints it as it is scanned into a string.
package main

import (
	"database/sql"
	"fmt"
	"log"
	"os"
	"time"

	_ "paddock/client"
)

func main() {
	db, err := sql.Open("paddock", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	noon := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	at := map[string]any{"time": noon, "text": noon.Format(time.RFC3339)}[os.Args[2]]
	var text string
	if err := db.QueryRow("INSERT INTO entries VALUES (?) RETURNING at", at).Scan(&text); err != nil {
		log.Fatal(err)
	}
	fmt.Println(text)
}
