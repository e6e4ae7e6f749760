package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// writeCertificates makes ca.pem, and tls.pem with a certificate for localhost and its key.
func (s site) writeCertificates(dir string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	s.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	s.must(err)
	from, until := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	ca := &x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, NotBefore: from, NotAfter: until, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "localhost"}, DNSNames: []string{"localhost"}, NotBefore: from, NotAfter: until}
	for name, template := range map[string]*x509.Certificate{"ca.pem": ca, "tls.pem": leaf} {
		cert, err := x509.CreateCertificate(rand.Reader, template, ca, key.Public(), key)
		s.must(err)
		text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
		if template == leaf {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
		}
		s.must(os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
}

// startNginx serves a path with TLS.
func (s site) startNginx(dir, address, path, location string) {
	config := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
		http {
			log_format paths $request_uri; access_log access.log paths;
			client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			server { listen %s ssl; ssl_certificate tls.pem; ssl_certificate_key tls.pem; location %s/ { %s } }
		}`, address, path, location)
	s.must(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	nginx := exec.CommandContext(s.t.Context(), "nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr = s.t.Output()
	s.must(nginx.Start())
	s.t.Cleanup(func() { _ = nginx.Wait() }) // the context's end has killed it
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		socket, err := net.Dial("tcp", address)
		if err == nil {
			socket.Close()
			return
		}
		if time.Since(start) > 30*time.Second {
			s.t.Fatalf("nginx doesn't listen: %v", err)
		}
	}
}

func (s site) startProxy() *devcluster.Proxy {
	proxy, err := devcluster.StartProxy(s.t.Context(), devcluster.Config{Binary: devtest.Binary(s.t)}, s.URLs()[:1], "")
	s.must(err)
	s.t.Cleanup(proxy.Close)
	return proxy
}

func TestStockClientsBehindNginx(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	_, noNginx := exec.LookPath("nginx")
	devtest.Need(t, "nginx", noNginx)
	const (
		strips, keeps = "proxy_pass UPSTREAM/;", "proxy_pass UPSTREAM;"
		http11        = "proxy_http_version 1.1;"
		host          = http11 + "proxy_set_header Host $http_host;"
		usual         = http11 + "proxy_set_header Host $host; proxy_set_header X-Forwarded-Proto $scheme;"
		prefix        = "proxy_set_header X-Forwarded-Prefix /paddock;"
		tells         = http11 + "proxy_set_header " + api.HeaderPublicURL + " https://$http_host$request_uri;"
	)
	type gateway struct {
		name, path, location string
		url                  string // what Paddock makes of its clients': "known", "unknown" or "wrong"
	}
	for withFlag, gateways := range map[bool][]gateway{
		true: {{"strips the prefix and the host", "/paddock", strips + http11, "known"}, {"keeps the prefix", "/paddock", keeps + usual, "known"}},
		false: {
			{"tells the URL", "/paddock", strips + tells, "known"},
			{"keeps the host", "", keeps + host, "known"},
			{"keeps the prefix and names the port", "/paddock", keeps + usual + "proxy_set_header X-Forwarded-Port $server_port;", "known"},
			{"names the host and the prefix", "/paddock", strips + http11 + prefix + "proxy_set_header X-Forwarded-Host $http_host;", "known"},
			{"sends Forwarded", "", keeps + http11 + `proxy_set_header Forwarded 'proto=https;host="$http_host"';`, "known"},
			{"strips the prefix unseen", "/paddock", strips + host, "wrong"},
			{"with its defaults", "/paddock", strips, "unknown"},
			{"with HTTP 1.1", "/paddock", strips + http11 + `proxy_set_header Connection "";`, "unknown"},
			{"passes on keep-alive", "/paddock", strips + http11 + `proxy_set_header Connection $http_connection;`, "unknown"},
			{"drops the port", "/paddock", strips + usual, "unknown"},
		},
	} {
		t.Run(fmt.Sprint("flag=", withFlag), func(t *testing.T) {
			t.Parallel()
			idle := httptest.NewServer(http.NotFoundHandler())
			defer idle.Close()
			// A proxy that has been killed still holds its claim on a port.
			spare, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t)}, []string{idle.URL}, "")
			if err != nil {
				t.Fatal(err)
			}
			defer spare.Close()
			spare.Kill()
			address := strings.TrimPrefix(spare.URL, "http://")
			public := "https://" + strings.Replace(address, "127.0.0.1", "localhost", 1)
			var flags []string
			if withFlag {
				flags = []string{"--public-url", public + "/paddock"}
			}
			s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: flags})
			proxy := s.startProxy()
			proxy.Kill()
			proxy.Argv = append(proxy.Argv, flags...)
			s.must(proxy.Restart(t.Context()))

			rig := &clientRig{}
			for server, upstream := range map[string]string{"worker": s.Node("worker-0").URL, "proxy": proxy.URL} {
				for _, g := range gateways {
					s.run(server+" "+g.name, func(s site) {
						dir := s.t.TempDir()
						s.writeCertificates(dir)
						s.startNginx(dir, address, g.path, strings.ReplaceAll(g.location, "UPSTREAM", upstream))
						rig.site, rig.front = s, public+g.path
						rig.behindGateway(dir, g.url)
					})
				}
				if withFlag {
					s.run(server+" keeps its direct clients", func(s site) {
						rig.site, rig.front = s, upstream
						rig.runJavaScript(nil, "--test-name-pattern=serverless", "dist/test/stay.test.js")
					})
				}
			}
		})
	}
}

func TestATransactionsURLKeepsAServersOwnTLS(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.writeCertificates(dir)
	proxy, file := s.startProxy(), filepath.Join(dir, "tls.pem")
	proxy.Kill()
	proxy.Argv = append(proxy.Argv, "--tls-cert", file, "--tls-key", file)
	s.must(proxy.Restart(t.Context()))
	rig := &clientRig{site: s, front: strings.Replace(proxy.URL, "http://127.0.0.1", "https://localhost", 1)}
	rig.runJavaScript([]string{"NODE_EXTRA_CA_CERTS=" + filepath.Join(dir, "ca.pem")}, "dist/test/dropped.test.js")
}

// A container's published port, a Kubernetes service and a tunnel that ends TLS pass a connection's bytes on unchanged.
func TestATransactionGetsAURLThroughAPortThatIsPassedOn(t *testing.T) {
	t.Parallel()
	s, dir := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.writeCertificates(dir)
	file := filepath.Join(dir, "tls.pem")
	cert, err := tls.LoadX509KeyPair(file, file)
	s.must(err)
	rig := &clientRig{site: s}
	for _, scheme := range []string{"http", "https"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		s.must(err)
		t.Cleanup(func() { l.Close() })
		if scheme == "https" {
			l = tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12})
		}
		go passOn(l, strings.TrimPrefix(s.Node("worker-0").URL, "http://"))
		rig.front = scheme + "://" + strings.Replace(l.Addr().String(), "127.0.0.1", "localhost", 1)
		rig.runJavaScript([]string{"NODE_EXTRA_CA_CERTS=" + filepath.Join(dir, "ca.pem")}, "dist/test/dropped.test.js")
	}
}

func passOn(l net.Listener, to string) {
	for {
		client, err := l.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", to)
		if err != nil {
			client.Close()
			continue
		}
		for from, to := range map[net.Conn]net.Conn{client: server, server: client} {
			go func() {
				_, _ = io.Copy(to, from) // either side may hang up
				to.Close()
			}()
		}
	}
}

// Nothing of a baton but its transaction's name may be in the gateway's log.
var loggedPath = regexp.MustCompile(`^(/paddock)?/db(/books-\d+)?(/tx/[0-9a-z]{1,13})?/+v[23]/(pipeline|cursor)$`)

func (r *clientRig) behindGateway(dir, url string) {
	ca := filepath.Join(dir, "ca.pem")
	tests := []string{"dist/test/stay.test.js"}
	if url == "known" {
		tests = append(tests, "dist/test/dropped.test.js")
	}
	r.runJavaScript([]string{"NODE_EXTRA_CA_CERTS=" + ca, "SSL_CERT_FILE=" + ca, "PADDOCK_URL_IS=" + url}, tests...)
	log, err := os.ReadFile(filepath.Join(dir, "access.log"))
	r.must(err)
	for path := range strings.FieldsSeq(string(log)) {
		if !loggedPath.MatchString(path) && path != "/healthz" {
			r.t.Errorf("the gateway has logged %s", path)
		}
	}
	if !strings.Contains(string(log), "/tx/") {
		r.t.Error("no transaction has had a URL")
	}
}

func TestOnlyTheWriterSaysThatATransactionWasRolledBack(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	proxy := s.startProxy()
	token, writer := s.create("acme", ""), s.Node("worker-1")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	const path = "POST /db/acme/v3/pipeline"

	for _, c := range []struct {
		name, url, token, patience string
		pause, rolledBack          bool
	}{
		{name: "at the writer", url: writer.URL, token: "wrong", rolledBack: true},
		{name: "at another worker", url: s.Node("worker-0").URL, token: "wrong", rolledBack: true},
		{name: "through the proxy", url: proxy.URL, token: "wrong", rolledBack: true},
		{name: "by the proxy", url: proxy.URL, token: token, patience: "soon"},
		{name: "with a paused writer", url: s.Node("worker-0").URL, token: "wrong", pause: true},
		{name: "in doubt at a paused writer", url: s.Node("worker-0").URL, token: token, patience: "100", pause: true},
	} {
		s.run(c.name, func(s site) {
			s.admin("POST /v1/tenants/acme/move", `{"to": "worker-1"}`).is(http.StatusOK)
			s.sql(token, "DELETE FROM t").gives("")
			old := bodyOf[siteResults](s.send(token, path, statements(nil, "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")).gives("")).Baton
			if c.pause {
				writer.Pause()
			}
			refusal := s.sendTo(c.url, c.token, path, statements(old, "INSERT INTO t VALUES (2)"), api.HeaderPatience, c.patience)
			writer.Resume()
			if refusal.has("STREAM_EXPIRED"); strings.Contains(string(refusal.body), "rolled back") != c.rolledBack {
				s.t.Fatalf("the refusal says %s", refusal.body)
			}
			if !c.rolledBack {
				old = bodyOf[siteResults](refusal).Baton
			}
			s.send(token, path, statements(old, "COMMIT")).has("STREAM_EXPIRED")
			s.sql(token, "SELECT count(*) FROM t").gives("0")
		})
	}
}
