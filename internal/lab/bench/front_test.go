package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"paddock/client"
	"paddock/internal/deploy/devcluster/devtest"
)

// A recorder keeps the bytes of every request, and answers as if all had gone well.
type recorder struct {
	mu    sync.Mutex
	heard bytes.Buffer
}

func (r *recorder) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard.Write(p)
}

func (r *recorder) take() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.heard.Reset()
	return r.heard.String()
}

func (r *recorder) serve(conn net.Conn) {
	defer conn.Close()
	const result = `{"cols":[],"rows":[],"affected_row_count":1}`
	in := bufio.NewReader(io.TeeReader(conn, r))
	for request, err := http.ReadRequest(in); err == nil; request, err = http.ReadRequest(in) {
		var pipeline struct {
			Requests []struct {
				Type  string
				Batch struct{ Steps []any }
			}
		}
		body, _ := io.ReadAll(request.Body)
		if json.Unmarshal(body, &pipeline) != nil {
			return
		}
		baton, results := `"BATON"`, []string{}
		for _, q := range pipeline.Requests {
			answer, more := result, max(len(q.Batch.Steps)-1, 0)
			switch q.Type {
			case "batch":
				answer = fmt.Sprintf(`{"step_results":[%s%s],"step_errors":[%snull]}`, strings.Repeat(result+",", more), result, strings.Repeat("null,", more))
			case "close":
				baton = "null"
			}
			results = append(results, fmt.Sprintf(`{"type":"ok","response":{"type":%q,"result":%s}}`, q.Type, answer))
		}
		answer := fmt.Sprintf(`{"baton":%s,"base_url":null,"results":[%s]}`, baton, strings.Join(results, ","))
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(answer), answer)
	}
}

func TestAFrontSendsTheBytesOfTheRealClient(t *testing.T) {
	t.Parallel()
	const program = "../../../clients/bench/dist/bench/frames.js"
	_, err := os.Stat(program)
	devtest.Need(t, "npm ci in clients/bench", err)
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(nil, err)
	defer listener.Close()
	var r recorder
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go r.serve(conn)
		}
	}()
	url := "http://" + listener.Addr().String()

	node := exec.Command("node", program, url+"/db/acme/", "TOKEN", `[
		{"sql": "select \"id\" from t where name = ? /*a='b'*/", "args": ["%x%"]},
		{"sql": "update t set n = ? where id in (?, ?)", "args": [-250, 1, 2]},
		{"sql": "update t set n = ? where id in (?, ?)", "args": [1800000000, 3, 4]},
		{"sql": "delete from t", "args": []}]`)
	node.Stderr = t.Output()
	must(node.Output())
	theirs := r.take()

	statements := []client.Statement{
		client.SQL(`select "id" from t where name = ? /*a='b'*/`, "%x%"),
		client.SQL("update t set n = ? where id in (?, ?)", int64(-250), []int64{1, 2}),
		client.SQL("update t set n = ? where id in (?, ?)", int64(1800000000), []int64{3, 4}),
		client.SQL("delete from t"),
	}
	front, err := NewFront(url, "")
	must(nil, err)
	defer front.Close()
	tenant := &Tenant{Name: "acme", token: "TOKEN"}
	for _, s := range statements {
		must(front.Execute(tenant, s))
	}
	must(front.Batch(tenant, statements))
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		tx := front.Begin(tenant)
		for _, s := range statements {
			must(tx.Execute(s))
		}
		must(nil, tx.End(end))
	}
	if ours := r.take(); ours != theirs || ours == "" {
		t.Errorf("ours:\n%s\n\nthe client's:\n%s", ours, theirs)
	}
}
