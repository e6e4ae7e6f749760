// This application is given a worker's URL and a token.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"paddock/client"
)

func main() {
	c, err := client.New(client.Config{URLs: os.Args[1:2], Token: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	var answer int64
	if err := c.Tenant("acme").QueryRow(context.Background(), "SELECT 6 * ?", 7).Scan(&answer); err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer)
}
