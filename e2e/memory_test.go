//go:build !race

package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const (
	// A worker of this --memory must fit in a container of half as much again.
	floodMemory, containerMemory = "512MB", 768_000_000
	floodClients, floodTenants   = 48, 12
)

// A flood is a cluster whose first worker gets many large calls at once, beside a small tenant's. It writes all the tenants.
type flood struct {
	site
	target *devcluster.Node
	sdk    *client.Client
}

func startFlood(t *testing.T) flood {
	devtest.Long(t)
	f := flood{site: startSite(t, devcluster.Config{Coordinators: 1, IdleAfter: time.Hour, WorkerArgs: []string{"--memory", floodMemory, "--balance=false"}})}
	f.target = f.Role("worker")[0]
	var err error
	f.sdk, err = client.New(client.Config{URLs: []string{f.target.URL}, Token: f.AdminToken})
	f.must(err)
	t.Cleanup(func() { f.sdk.Close() })
	for i := range floodTenants + 1 {
		name := fmt.Sprint("t", i)
		f.sql(f.create(name, ""), "CREATE TABLE t(v)").gives("")
		f.admin("POST /v1/tenants/"+name+"/move", `{"to":"`+f.target.Name+`"}`).is(http.StatusOK)
	}
	return f
}

// tenantOf returns a client's tenant, which is never the small one.
func tenantOf(client int) string { return fmt.Sprint("t", 1+client%floodTenants) }

// A floodCall returns its status, or 0 if it got none. It keeps its answer unread until ctx ends.
type floodCall func(ctx context.Context, client int) int

// withstands makes so many calls at once. Some must get the wanted status, and the others may only be told of the overload.
func (f flood) withstands(name string, clients, want int, call floodCall) {
	f.t.Run(name, func(t *testing.T) {
		for _, w := range f.Role("worker") {
			if err := os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", w.PID()), []byte("5"), 0); err != nil {
				t.Fatal(err)
			}
		}
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		statuses, answered := make([]int, clients), make(chan struct{})
		go func() {
			var calls sync.WaitGroup
			for i := range clients {
				calls.Go(func() { statuses[i] = call(ctx, i) })
			}
			calls.Wait()
			close(answered)
		}()
		for last := false; !last; {
			select {
			case <-answered:
				last = true
			case <-time.After(200 * time.Millisecond):
			}
			if _, err := f.sdk.Tenant("t0").Exec(ctx, "INSERT INTO t VALUES (1)"); err != nil {
				t.Errorf("the small tenant got %v", err)
			}
		}
		counts := map[int]int{}
		for _, status := range statuses {
			counts[status]++
		}
		if counts[want] == 0 || counts[want]+counts[http.StatusTooManyRequests]+counts[http.StatusServiceUnavailable]+counts[http.StatusGatewayTimeout] < clients {
			t.Errorf("the statuses came so often: %v, want %d", counts, want)
		}
		for _, w := range f.Role("worker") {
			if peak := peakMemory(t, w); peak > containerMemory {
				t.Errorf("%s took %d MB", w.Name, peak/1e6)
			}
		}
		t.Logf("%d MB, and %v", peakMemory(t, f.target)/1e6, counts)
	})
}

func peakMemory(t *testing.T, n *devcluster.Node) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		t.Fatalf("%s has ended: %v", n.Name, err)
	}
	kib, _ := strconv.ParseInt(string(found[1]), 10, 64)
	return kib << 10
}

type reader bool

const quickReader, stalledReader reader = true, false

// request sends a body to a route, in which {name} is the client's tenant.
func (f flood) request(route, body string, reads reader, headers ...string) floodCall {
	return func(ctx context.Context, client int) int {
		method, path, _ := strings.Cut(strings.ReplaceAll(route, "{name}", tenantOf(client)), " ")
		req, _ := http.NewRequestWithContext(ctx, method, f.target.URL+path, strings.NewReader(body)) // the routes are sound
		req.Header.Set("Authorization", "Bearer "+f.AdminToken)
		req.Header.Set(api.HeaderDeadline, strconv.FormatInt(time.Now().Add(time.Hour).UnixMilli(), 10))
		for i := 0; i < len(headers); i += 2 {
			req.Header.Set(headers[i], strings.ReplaceAll(headers[i+1], "{name}", tenantOf(client)))
		}
		resp, err := f.client.Do(req) //nolint:bodyclose // the end of ctx does
		if err != nil {
			return 0
		}
		if reads == quickReader {
			_, _ = io.Copy(io.Discard, resp.Body) // an overload may cut it short
		}
		return resp.StatusCode
	}
}

// socket sends a statement over a WebSocket, which a worker may close if it has no room for that.
func (f flood) socket(stmt string, reads reader) floodCall {
	execute := []byte(`{"type":"request","request_id":2,"request":{"type":"execute","stream_id":1,"stmt":` + stmt + `}}`)
	return func(ctx context.Context, client int) int {
		conn, _, err := websocket.Dial(ctx, f.target.URL+"/db/"+tenantOf(client), &websocket.DialOptions{Subprotocols: []string{"hrana3"}}) //nolint:bodyclose // Dial sees to that
		if err != nil {
			return 0
		}
		context.AfterFunc(ctx, func() { _ = conn.CloseNow() })
		conn.SetReadLimit(-1)
		for _, message := range [][]byte{
			fmt.Appendf(nil, `{"type":"hello","jwt":%q}`, f.AdminToken),
			[]byte(`{"type":"request","request_id":1,"request":{"type":"open_stream","stream_id":1}}`), execute,
		} {
			var answer io.Reader
			if err = conn.Write(ctx, websocket.MessageText, message); err == nil {
				_, answer, err = conn.Reader(ctx)
			}
			if err == nil && (reads == quickReader || len(message) != len(execute)) {
				_, err = io.Copy(io.Discard, answer)
			}
			if err != nil {
				return http.StatusTooManyRequests
			}
		}
		return http.StatusOK
	}
}

func jsonList(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }

// sqlRoutes have the body in which each takes a statement, and the most bytes of that.
var sqlRoutes = []struct {
	path, body string
	limit      int
}{
	{"v2/pipeline", `{"requests":[{"type":"execute","stmt":%s},{"type":"close"}]}`, api.MaxRequestBytes},
	{"v3/pipeline", `{"requests":[{"type":"execute","stmt":%s},{"type":"close"}]}`, api.MaxRequestBytes},
	{"v3/cursor", `{"batch":{"steps":[{"stmt":%s}]}}`, api.MaxRequestBytes},
	{"v1/execute", `{"stmt":%s}`, 4 << 20},
	{"v1/batch", `{"batch":{"steps":[{"stmt":%s}]}}`, 4 << 20},
	{"", `{"client":"test","statements":[%s]}`, 4 << 20},
}

func TestNoSQLTakesAWorkerPastItsMemory(t *testing.T) {
	f := startFlood(t)
	const longRows, manyRows = "SELECT printf('%.*c', 1000000, 'x') FROM generate_series(1, 30)", "SELECT 1, 2, 3, 4 FROM generate_series(1, 200000)"
	for _, route := range sqlRoutes {
		post := func(sql string, reads reader) floodCall {
			stmt := strconv.Quote(sql)
			if route.path != "" {
				stmt = `{"sql":` + stmt + "}"
			}
			return f.request("POST /db/{name}/"+route.path, fmt.Sprintf(route.body, stmt), reads)
		}
		name := "at " + strings.ReplaceAll(route.path, "/", " ")
		f.withstands("long answers "+name, floodClients/4, http.StatusOK, post(longRows, quickReader))
		f.withstands("unread answers "+name, floodClients*2/3, http.StatusOK, post(longRows, stalledReader))
		f.withstands("many values "+name, floodClients/4, http.StatusOK, post(manyRows, quickReader))
		f.withstands("long requests "+name, floodClients/6, http.StatusOK, post("SELECT 1 --"+strings.Repeat("x", route.limit-200), quickReader))
		f.withstands("too long requests "+name, floodClients/8, http.StatusRequestEntityTooLarge, post("SELECT 1 --"+strings.Repeat("x", route.limit), quickReader))
	}
	manyArgs := `{"sql":"SELECT 1","args":` + jsonList(`{"type":"null"}`, 1_500_000) + "}"
	f.withstands("many arguments", floodClients/4, http.StatusOK, f.request("POST /db/{name}/v3/pipeline", fmt.Sprintf(sqlRoutes[1].body, manyArgs), quickReader))
	f.withstands("many arguments on sockets", floodClients/4, http.StatusOK, f.socket(manyArgs, quickReader))
	f.withstands("long answers on sockets", floodClients/4, http.StatusOK, f.socket(`{"sql":"`+longRows+`"}`, quickReader))
	f.withstands("unread answers on sockets", floodClients, http.StatusOK, f.socket(`{"sql":"`+longRows+`"}`, stalledReader))
	f.withstands("long answers for the Go client", floodClients/2, http.StatusOK, func(ctx context.Context, client int) int {
		if _, err := f.sdk.Tenant(tenantOf(client)).Query(ctx, longRows); err != nil {
			return api.CodeOf(err).Status()
		}
		return http.StatusOK
	})
}

func TestNoDownloadOrImportTakesAWorkerPastItsMemory(t *testing.T) {
	f := startFlood(t)
	for i := range floodTenants {
		f.sql(f.token(tenantOf(i), ""), "INSERT INTO t VALUES (printf('%.*c', 15000000, char(1)))").gives("")
		f.admin("PUT /v1/tenants/"+tenantOf(i)+"/tags/then", "").is(http.StatusCreated)
	}
	f.admin("PUT /v1/clients/turso-sync", `{"decision": "allow"}`).is(http.StatusOK)
	const value = "SELECT CAST(v AS BLOB) FROM t"
	for _, call := range [][3]string{
		{"exports", "GET /v1/tenants/{name}/export"},
		{"exports of the past", "GET /v1/tenants/{name}/export?at_tag=then"},
		{"feeds", "GET /db/{name}/changes?after=" + api.AfterSnapshot},
		{"reads of the past", "POST /db/{name}@then/v3/pipeline", statements(nil, value)},
		{"queries", "POST /v1/query", `{"all":true,"sql":"` + value + `"}`},
		{"refused queries", "POST /v1/query", `{"all":true,"sql":"SELECT v FROM t"}`},
		{"replicas", "POST /db/{name}/pull-updates"},
	} {
		name, route, body := call[0], call[1], call[2]
		quick := f.request(route, body, quickReader)
		for quick(t.Context(), 0) == http.StatusTooManyRequests { // those that the last flood left unread have yet to end
			time.Sleep(100 * time.Millisecond)
		}
		f.withstands(name, floodClients/2, http.StatusOK, quick)
		f.withstands("unread "+name, floodClients, http.StatusOK, f.request(route, body, stalledReader))
	}
	f.withstands("searches of long values", 4*floodClients, http.StatusOK, f.request("POST /db/{name}/v3/pipeline", statements(nil, "SELECT instr(v, 'x') FROM t"), quickReader))
	for name, dump := range map[string]string{
		"long-values": "CREATE TABLE t(v);\nINSERT INTO t VALUES ('" + strings.Repeat("x", 25<<20) + "');\n",
		"many-values": "CREATE TABLE t(v);\nINSERT INTO t VALUES " + strings.Repeat("(1),", 500_000) + "(1);\n",
	} {
		f.withstands("imports of "+name, floodTenants, http.StatusCreated, f.request("PUT /v1/tenants/{name}-"+name, dump, quickReader, "Content-Type", "application/sql"))
	}
	longest := "CREATE TABLE t(v);\nINSERT INTO t VALUES (x'" + strings.Repeat("ab", 31<<20) + "');\n"
	f.withstands("imports of too much", floodTenants/2, http.StatusRequestEntityTooLarge, f.request("PUT /v1/tenants/{name}-new", longest, quickReader, "Content-Type", "application/sql"))
}

// administrativeCalls finds every route in the source, so that a new one is tested too.
func administrativeCalls(t *testing.T) (routes []string) {
	files, _ := filepath.Glob("../internal/worker/front/httpapi/*.go")
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`"([A-Z]+ /v1/[^"*]*)"`).FindAllSubmatch(source, -1) {
			routes = append(routes, regexp.MustCompile(`{\w+}`).ReplaceAllString(string(match[1]), "{name}"))
		}
	}
	slices.Sort(routes)
	return slices.DeleteFunc(slices.Compact(routes), func(route string) bool { return route == "GET /v1/time" }) // which reads no body
}

// Each body ends with a field that no call has, so it is decoded and then refused.
func TestNoAdministrativeBodyTakesAWorkerPastItsMemory(t *testing.T) {
	f, routes := startFlood(t), administrativeCalls(t)
	lists := func(values int) string {
		return fmt.Sprintf(`{"args":%s,"then":%[1]s,"heads":%[1]s,"tenants":%[2]s,"names":%[2]s,"unknown":1}`, jsonList("{}", values/8), jsonList(`""`, values/8))
	}
	for name, body := range map[string]string{
		"many values": lists(1 << 17), "a long text": `{"sql":"` + strings.Repeat("<", 2<<20-100) + `","unknown":1}`,
	} {
		f.withstands(name+" for every call", len(routes), http.StatusBadRequest, func(ctx context.Context, client int) int {
			return f.request(routes[client], body, quickReader)(ctx, client)
		})
	}
	for _, call := range []struct {
		route, field, item string
		limit              int
	}{
		{"POST /v1/query", "args", `""`, 16 << 20},
		{"POST /v1/fix", "tenants", `""`, 16 << 20},
		{"POST /v1/migrations", "then", "{}", 8 << 20},
		{"PUT /v1/backup/restores/0", "without", `""`, 24 << 20},
	} {
		with := func(value string) floodCall {
			return f.request(call.route, `{"`+call.field+`":`+value+`,"unknown":1}`, quickReader)
		}
		name := " for " + strings.ReplaceAll(call.route, "/", " ")
		f.withstands("small bodies"+name, 8*floodClients, http.StatusBadRequest, with(jsonList(call.item, 21_000)))
		f.withstands("the most values"+name, floodClients/4, http.StatusBadRequest, with(jsonList(call.item, 1<<18-8)))
		f.withstands("too many values"+name, floodClients/4, http.StatusRequestEntityTooLarge, with(jsonList(call.item, 1<<19)))
		f.withstands("the longest text"+name, floodClients/4, http.StatusBadRequest, with(`["`+strings.Repeat("<", call.limit-100)+`"]`))
		f.withstands("the longest name"+name, floodClients/4, http.StatusBadRequest, f.request(call.route, `{"`+strings.Repeat("<", call.limit-100)+`":1}`, quickReader))
		f.withstands("too long a text"+name, floodClients/8, http.StatusRequestEntityTooLarge, with(`["`+strings.Repeat("<", call.limit)+`"]`))
	}
}
