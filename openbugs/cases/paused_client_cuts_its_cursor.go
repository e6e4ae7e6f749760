//go:build ignore

// It takes a URL, a token, and the seconds for which it stands still while it reads a cursor. It prints how that ends.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"paddock/client"
)

func main() {
	c, err := client.New(client.Config{URLs: os.Args[1:2], Token: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	cursor, err := c.Tenant("").Cursor(context.Background(), "SELECT zeroblob(1000) FROM generate_series(1, 50000)")
	if err != nil {
		log.Fatal(err)
	}
	pause := fmt.Sprintf("kill -STOP %[1]d; sleep %[2]s; kill -CONT %[1]d", os.Getpid(), os.Args[3])
	if err := exec.Command("sh", "-c", pause).Run(); err != nil {
		log.Fatal(err)
	}
	rows := 0
	for ; cursor.Next(); rows++ {
		if rows%1000 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	fmt.Println(rows, cursor.Err())
}
