//go:build ignore

// It takes a worker's URL, a token and a statement, with which 100 sessions begin. It prints the most
// requests that they had under way at once.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"time"

	"paddock/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	var mu sync.Mutex
	var now, peak int
	count := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		now += n
		peak = max(peak, now)
	}
	worker := httputil.NewSingleHostReverseProxy(must(url.Parse(os.Args[1])))
	worker.ModifyResponse = func(r *http.Response) error { r.Header.Del("Paddock-Writer-Url"); return nil }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != "" { // as a load balancer that knows no shared connections
			http.NotFound(w, r)
			return
		}
		count(1)
		defer count(-1)
		time.Sleep(50 * time.Millisecond)
		worker.ServeHTTP(w, r)
	}))

	db := must(client.New(client.Config{URLs: []string{front.URL}, Token: os.Args[2], MaxConns: 4})).Tenant("acme")
	var begun, done sync.WaitGroup
	begun.Add(100)
	for range 100 {
		done.Go(func() {
			s := db.Session()
			must(s.Exec(context.Background(), os.Args[3]))
			begun.Done()
			begun.Wait()
			must(s.Query(context.Background(), "SELECT 1"))
		})
	}
	done.Wait()
	count(0)
	fmt.Println(peak)
}
