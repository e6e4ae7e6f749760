//go:build ignore

// It takes a URL, a token, a key, and "time" or "text". It stores a time as that under the key, and prints the error, or "ok".
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"paddock/client"
)

func main() {
	c, err := client.New(client.Config{URLs: []string{os.Args[1]}, Token: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	noon := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	at := map[string]any{"time": noon, "text": noon.Format(time.RFC3339)}[os.Args[4]]
	if _, err := c.Tenant("acme").Exec(client.WithKey(context.Background(), os.Args[3]), "INSERT INTO entries VALUES (?)", at); err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println("ok")
}
