package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/duplex"
	"paddock/internal/base/lease"
	"paddock/internal/base/mux"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster/token"
)

// upgrade returns the status of a request for a shared connection, and the connection.
func (r rig) upgrade(bearer, protocol string) (int, net.Conn) {
	c, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { c.Close() })
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nUpgrade: %s\r\n\r\n", mux.Path, bearer, protocol)
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		r.t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, c
}

func (r rig) share() *mux.Client {
	status, c := r.upgrade(token.Admin(secret), mux.Protocol)
	if status != http.StatusSwitchingProtocols {
		r.t.Fatalf("the upgrade gave %d", status)
	}
	return mux.NewClient(duplex.New(c, nil), 100, nil)
}

// overHTTP makes the POST that a shared call stands for.
func (r rig) overHTTP(in mux.Request[string]) (mux.Answer, error) {
	url := "http://" + r.addr + strings.TrimSuffix("/db/"+in.Tenant, "/db/") + "/v3/pipeline"
	req, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(string(in.Body)))
	req.Header = http.Header{"Authorization": {"Bearer " + in.Token}, api.HeaderKey: {in.Key}, api.HeaderStamp: {in.Stamp}}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return mux.Answer{}, err
	}
	defer resp.Body.Close()
	number := func(header string) uint64 {
		n, _ := strconv.ParseUint(resp.Header.Get(header), 10, 64)
		return n
	}
	body, err := io.ReadAll(resp.Body)
	return mux.Answer{
		Status: resp.StatusCode, Stamp: int64(number(api.HeaderStamp)), TXID: number(api.HeaderTXID), Lease: number(api.HeaderLease),
		Writer: resp.Header.Get(api.HeaderWriter), WriterURL: resp.Header.Get(api.HeaderWriterURL), Body: body,
	}, err
}

func TestASharedCallIsTreatedAsItsPOST(t *testing.T) {
	var refusal struct {
		sync.Mutex
		code api.Code
	}
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		refusal.Lock()
		defer refusal.Unlock()
		if code := refusal.code; code == api.KeyExpired {
			return call.Answer{}, &call.Refusal{Code: code, Clock: 7}
		} else if code != "" {
			return call.Answer{}, call.Refuse(code, "no")
		}
		if req.Key.Class == receipt.Plain {
			req.Key.Stamp = 0 // it is the time now
		}
		body := fmt.Appendf(req.Room, "%s %d %v %v %s", req.Tenant, req.Op, req.Grant, req.Key, req.Body)
		return call.Answer{TXID: 3, Route: lease.Route{Lease: 2, Writer: "w"}, Body: body}, nil
	})
	shared, tokens := r.share(), []string{token.Admin(secret), "forged"}
	for _, claims := range []token.Claims{
		{Tenant: "acme"}, {Tenant: "acme", Grant: call.Grant{ReadOnly: true, Epoch: 4}}, {Tenant: "acme", Expires: 1}, {Monitor: true},
	} {
		bearer, _ := r.Tokens.Issue(0, claims)
		tokens = append(tokens, bearer)
	}
	rapid.Check(t, func(t *rapid.T) {
		oneOf := func(label string, values ...string) string { return rapid.SampledFrom(values).Draw(t, label) }
		in := mux.Request[string]{
			Tenant: oneOf("tenant", "acme", "", "other", "Bad_Name!"), Token: oneOf("token", tokens...),
			Key: oneOf("key", "k", "", strings.Repeat("k", api.MaxKey+1)), Stamp: oneOf("stamp", "", "1000", "noon"),
			Body: []byte(oneOf("body", "{}", `{"baton":"+b","requests":[{"type":"sequence","sql":"DELETE FROM t"}]}`, strings.Repeat("x", 30_000))),
		}
		code := oneOf("refusal", "", "", string(api.Unavailable), string(api.OutcomeUnknown), string(api.KeyExpired))
		refusal.Lock()
		refusal.code = api.Code(code)
		refusal.Unlock()
		got, err := shared.Call(context.Background(), in)
		want, httpErr := r.overHTTP(in)
		want.Body = []byte(strings.TrimSuffix(string(want.Body), "\n"))
		if err = cmp.Or(err, httpErr); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("got %d %.200s, and over HTTP %d %.200s: %v", got.Status, got.Body, want.Status, want.Body, err)
		}
	})
	if left := r.SQL.UnderWay(); left != 0 {
		t.Fatalf("%d calls still count as under way", left)
	}
}

func TestUpgradeNeedsATokenAndTheProtocol(t *testing.T) {
	r := newRig(t, echoLength)
	if status, _ := r.upgrade("forged", mux.Protocol); status != http.StatusUnauthorized {
		t.Errorf("a forged token gave %d", status)
	}
	if status, _ := r.upgrade(token.Admin(secret), "paddock-mux/4"); status != http.StatusBadRequest {
		t.Errorf("an unknown version gave %d", status)
	}
}

func TestShutdownEndsSharedConnections(t *testing.T) {
	r := newRig(t, echoLength)
	shared := r.share()
	if _, err := shared.Call(t.Context(), mux.Request[string]{}); err != nil {
		t.Fatal(err)
	}
	r.Shutdown(t.Context())
	if !shared.Retired() {
		t.Fatal("the connection is still in use")
	}
}

func TestSharedAnswersAreNeverMixedUp(t *testing.T) {
	r := newRig(t, nil, func(s *Config) { s.Router = lateEcho{} })
	shared := r.share()
	var clients sync.WaitGroup
	for client := range 8 {
		clients.Go(func() {
			for i := range 200 {
				body := strings.Repeat(fmt.Sprintf("%d:%03d ", client, i), []int{1, 100, 340, 400, 5000}[i%5])
				got, err := shared.Call(t.Context(), mux.Request[string]{Tenant: "acme", Token: token.Admin(secret), Body: []byte(body)})
				if string(got.Body) != body && !errors.Is(err, mux.ErrNotSent) { // a stall may make the connection seem quiet
					t.Errorf("%.20q came back as %.200q, %v", body, got.Body, err)
					return
				}
			}
		})
	}
	clients.Wait()
}

func TestANewerAdminTokenHoldsUpNoOtherCall(t *testing.T) {
	reading, rotated := make(chan struct{}), make(chan struct{})
	r := newRig(t, nil, func(s *Config) {
		s.Router = lateEcho{}
		s.Tokens = token.New(secret, func(context.Context) (token.Ring, error) {
			close(reading)
			<-rotated
			return token.Ring{Admin: 1}, nil
		})
	})
	shared := r.share()
	echo := func(bearer, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		got, err := shared.Call(ctx, mux.Request[string]{Tenant: "acme", Token: bearer, Body: []byte(body)})
		if string(got.Body) != body {
			t.Errorf("%.20q came back as %.200q, %v", body, got.Body, err)
		}
	}
	bearer, _ := r.Tokens.Issue(0, token.Claims{Tenant: "acme"})
	var admin sync.WaitGroup
	admin.Go(func() { echo(token.AdminAt(secret, 1), "the administrator's") })
	<-reading
	echo(bearer, strings.Repeat("over the same memory ", 100))
	close(rotated)
	admin.Wait()
}

func TestAKeyedRequestSeesAHangUpBeforeItsConnectionIsRead(t *testing.T) {
	clients, ended := make(chan call.Client), make(chan struct{})
	defer close(ended)
	r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
		clients <- req.Client
		<-ended
		return call.Answer{}, nil
	})
	r.begin(2, "{}")
	if <-clients != nil {
		t.Error("a client with no key may not close its half of the connection")
	}
	r.headers = api.HeaderKey + ": k\r\n"
	for name, send := range map[string]func() (hangUp func()){
		"HTTP": func() func() {
			c := r.begin(2, "{}")
			return func() { c.Close() }
		},
		"shared": func() func() {
			c := r.share()
			_, _ = c.Start(mux.Request[string]{Tenant: "acme", Token: token.Admin(secret), Key: "k"}, mux.Options{})
			return func() { c.Break(io.EOF) }
		},
	} {
		hangUp := send()
		client := <-clients
		if client == nil || client.HungUp() {
			t.Fatalf("%s: the client is taken for gone, or is unknown", name)
		}
		hangUp()
		for deadline := time.Now().Add(30 * time.Second); !client.HungUp(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the client is still there", name)
			}
		}
	}
}
