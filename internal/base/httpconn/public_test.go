package httpconn

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"
)

func TestPathsOfSQL(t *testing.T) {
	t.Parallel()
	for path, want := range map[string]string{
		"/v3/cursor": "|", "/tx/k3/v3/cursor": "|k3", "/db/acme/tx/k3//v3/pipeline": "acme|k3", "/paddock/db/acme/v2/pipeline": "acme|",
		"/db/v2/v2/pipeline": "v2|", "/db/v3/v3/cursor": "v3|", "/db/tx/v3/cursor": "tx|", "/db/tx/tx/tx/v3/cursor": "tx|tx", "/db/db/v3/cursor": "db|",
		"/db/v2/pipeline": "lost", "/db/v3/pipeline": "lost", "/db//v3/cursor": "lost", "/paddock/db/v2/pipeline": "lost", "/db/tx/k3/v3/cursor": "lost",
		"/a/b/db/acme/tx/k3/v3/cursor": "acme|k3", "/a/db/b/db/acme/v3/cursor": "b/db/acme|", "/v1/db/acme/v3/cursor": "none", "/paddockx/v3/cursor": "none", "/v1/tenants/v2": "none",
	} {
		var uri fasthttp.URI
		_ = uri.Parse(nil, []byte(path))
		target, err := ParseTarget(&uri)
		got := fmt.Sprintf("%s|%s", target.Tenant, target.Transaction)
		if err != nil {
			got = "lost"
		} else if !target.RunsSQL() {
			got = "none"
		}
		if got != want {
			t.Errorf("%s gives %s, want %s", path, got, want)
		}
	}
}

func TestABadPublicURLIsRefused(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"db.example.com", "libsql://db.example.com", "https://", "https://me:secret@example.com", "https://example.com?a"} {
		if _, err := NewSite("", url); err == nil {
			t.Errorf("%s was taken", url)
		}
	}
}

func TestATransactionGetsAURLOnlyIfTheClientsIsKnown(t *testing.T) {
	t.Parallel()
	const direct, told = "Host: OWN\nConnection: keep-alive", "Host: OWN\nPaddock-Public-Url: "
	const (
		forgetful         = `{"baton":null,"requests":[{"type":"sequence","sql":"BEGIN"},{"type":"get_autocommit"}]}`
		nodeHTTP, nodeTLS = "\nSec-Fetch-Mode: cors\nAccept-Encoding: gzip, deflate", "\nSec-Fetch-Mode: cors\nAccept-Encoding: br, gzip, deflate"
		kept, tunnel      = "Host: db.example\nX-Forwarded-Proto: https", "Host: service:80\nConnection: keep-alive"
		deno, bun         = "user-agent: Deno/2.8.0\naccept-encoding: gzip,br", "\nConnection: keep-alive\nAccept-Encoding: gzip, deflate, br, zstd"
		refused           = "refused"
	)
	for _, c := range []struct{ public, path, headers, body, want string }{
		{body: forgetful, headers: kept, want: "https://db.example/db/acme/tx/k3"},
		{body: forgetful, headers: kept, public: "https://gate/p", want: "https://gate/p/db/acme/tx/k3"},
		{body: forgetful, headers: kept, public: "http://gate", want: refused},
		{body: forgetful, headers: kept + "\nX-Forwarded-Port: 8443", want: "https://db.example:8443/db/acme/tx/k3"},
		{body: forgetful, headers: kept + "\nX-Forwarded-Port: 80", want: "https://db.example/db/acme/tx/k3"},
		{body: forgetful, headers: kept + "\nX-Forwarded-Port: 1@other", want: refused},
		{body: forgetful, headers: kept + "\nX-Forwarded-Prefix: /a%20b/", want: "https://db.example/a%20b/db/acme/tx/k3"},
		{body: forgetful, headers: kept + "\nX-Forwarded-Prefix: .other", want: "https://db.example/.other/db/acme/tx/k3"},
		{body: forgetful, headers: kept, path: "/p/db/acme/v3/pipeline", want: "https://db.example/p/db/acme/tx/k3"},
		{body: forgetful, headers: kept + "\nX-Forwarded-Prefix: /p", path: "/p/db/acme/v3/pipeline", want: "https://db.example/p/db/acme/tx/k3"},
		{body: forgetful, headers: "Host: OWN\nX-Forwarded-Host: a.example, inner\nX-Forwarded-Proto: https, http", want: "https://a.example/db/acme/tx/k3"},
		{body: forgetful, headers: `Host: OWN` + "\n" + `Forwarded: for=a; Proto=https;host="[::1]:8443", host=inner`, want: "https://[::1]:8443/db/acme/tx/k3"},
		{body: forgetful, headers: "Host: db.example\nX-Forwarded-Proto: http" + nodeTLS, want: "https://db.example/db/acme/tx/k3"},
		{body: forgetful, headers: tunnel + nodeHTTP, want: "http://service:80/db/acme/tx/k3"},
		{body: forgetful, headers: tunnel + nodeTLS, want: "https://service:80/db/acme/tx/k3"},
		{body: forgetful, headers: tunnel, want: refused},
		{body: forgetful, headers: tunnel + nodeHTTP + "\nSec-Fetch-Site: cross-site", want: refused},
		{body: forgetful, headers: "Host: localhost:1\nConnection: keep-alive" + nodeHTTP, want: "http://localhost:1/db/acme/tx/k3"},
		{body: forgetful, headers: "Host: localhost:1" + bun, want: refused},
		{body: forgetful, headers: "Host: localhost:PORT" + bun, want: "http://localhost:PORT/db/acme/tx/k3"},
		{body: forgetful, headers: deno + "\nhost: OWN", want: "http://OWN/db/acme/tx/k3"},
		{body: forgetful, headers: deno + "\nhost: localhost:1", want: refused},
		{body: forgetful, headers: deno + "\nhost: OWN\nConnection: close", want: refused},
		{body: forgetful, headers: "Host: OWN\n" + deno, want: refused},
		{body: forgetful, headers: direct + nodeTLS, want: refused},
		{body: forgetful, headers: "Host: OWN" + nodeHTTP, want: refused},
		{body: forgetful, headers: "Host: w1.internal:PORT" + nodeHTTP, want: refused},
		{body: forgetful, headers: "Host: workers\nX-Forwarded-Proto: https", want: refused},
		{body: forgetful, headers: told + "none"},
		{body: strings.Replace(forgetful, "BEGIN", "BEGIN; COMMIT", 1), headers: "Host: OWN", want: refused}, // it may fail in between
		{body: strings.Replace(forgetful, "BEGIN", "SELECT 1; SELECT 2", 1), headers: "Host: OWN"},
		{body: strings.ReplaceAll(forgetful, ":", " : "), headers: "Host: OWN", want: refused},
		{body: strings.Replace(forgetful, "BEGIN", "SAVEPOINT a", 1), headers: "Host: OWN", want: refused},
		{headers: kept},
		{headers: kept, path: "/db/acme/tx/k3/v3/pipeline", want: "https://db.example/db/acme/tx/k3"},
		{headers: direct, want: "http://OWN/db/acme/tx/k3"},
		{headers: direct, public: "https://gate", want: "http://OWN/db/acme/tx/k3"},
		{headers: direct, path: "/v3/pipeline", want: "http://OWN/tx/k3"},
		{headers: direct, path: "/db/acme@7/tx/old/v3/pipeline", want: "http://OWN/db/acme@7/tx/k3"},
		{headers: direct, path: "/db/acme/v2/pipeline"},
		{headers: "Host: w1:7400\nConnection: keep-alive", want: "http://w1:7400/db/acme/tx/k3"},
		{headers: "Host: tunnel\nConnection: keep-alive"},
		{headers: direct + "\nX-Real-IP: 192.0.2.1"},
		{headers: "Host: OWN"},
		{headers: "Host: gate\nX-Forwarded-Proto: https"},
		{headers: "Host: OWN", public: "https://gate/p/", want: "https://gate/p/db/acme/tx/k3"},
		{headers: "Host: gate\nX-Forwarded-Proto: https", public: "http://gate"},
		{headers: told + "https://acme.gate/tx/old/v3/pipeline?a", path: "/db/acme/tx/old/v3/pipeline", want: "https://acme.gate/tx/k3"},
		{headers: told + "https://gate/db/v2/", public: "https://other", want: "https://gate/db/v2/tx/k3"},
		{headers: told + "http://gate/db/acme\nX-Forwarded-Proto: https"},
		{headers: told + "gate/db/acme", public: "https://other"},
	} {
		site, _ := NewSite("http://w1:7400", c.public)
		server := NewServer(Config{Logger: slog.Default(), Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
			target, err := ParseTarget(x.URI())
			if answer := site.Vet(x, &target, []byte(c.body)); answer != nil {
				x.SetBody(answer)
				return nil
			}
			head, body, tail := site.Rebase(x, target, []byte(`{"results":[],"baton":"+abc/k3","base_url":"https://elsewhere/tx/k3"}`))
			x.SetBody(slices.Concat(head, body, tail))
			return err
		}})
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(l) }()
		socket, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fill := strings.NewReplacer("OWN", l.Addr().String(), "PORT", fmt.Sprint(l.Addr().(*net.TCPAddr).Port), "\n", "\r\n").Replace
		fmt.Fprint(socket, fill("POST "+cmp.Or(c.path, "/db/acme/v3/pipeline")+" HTTP/1.1\n"+c.headers+"\nContent-Length: 0\n\n"))
		resp, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := io.ReadAll(resp.Body)
		want := `{"results":[],"baton":"+abc/k3","base_url":` + strings.Replace(`"`+fill(c.want)+`"}`, `""`, "null", 1)
		if c.want == refused {
			want = `{"results":[{"type":"error","error":{"message":"BAD_REQUEST: ` + unknownURL + `","code":"BAD_REQUEST"}},` +
				`{"type":"ok","response":{"type":"get_autocommit","is_autocommit":true}}],"baton":null,"base_url":null}`
		}
		if string(got) != want {
			t.Errorf("%+v gives %s", c, got)
		}
		resp.Body.Close()
		socket.Close()
		l.Close()
	}
}
