package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A site is a cluster seen through plain HTTP, with no retries. Each call goes to the next running
// worker, so a test also checks that what one worker did holds on the others at once.
type site struct {
	*devcluster.Cluster
	t      *testing.T
	client *http.Client
	turn   *atomic.Int64
}

func startSite(t *testing.T, config devcluster.Config) site {
	transport := &http.Transport{DisableKeepAlives: true} // workers come and go
	return site{devtest.Start(t, config), t, &http.Client{Transport: transport}, new(atomic.Int64)}
}

func (s site) run(name string, test func(site)) {
	s.t.Run(name, func(t *testing.T) {
		s.t = t
		test(s)
	})
}

func (s site) url() string {
	for workers := s.Role("worker"); ; {
		if w := workers[s.turn.Add(1)%int64(len(workers))]; w.Running() || w.Argv == nil { // with no Argv, another program runs it
			return w.URL
		}
	}
}

type siteReply struct {
	t      *testing.T
	what   string
	status int
	header http.Header
	body   []byte
}

var irreversibleCall = regexp.MustCompile(`^(POST .*/(purge|accept-loss|remove|upgrade/finish)|PUT /v1/settings)$`)

// send makes a request such as "PUT /v1/tenants/acme". Headers come as name, value, name, value.
func (s site) send(token, what, body string, headers ...string) siteReply {
	s.t.Helper()
	return s.sendTo(s.url(), token, what, body, headers...)
}

func (s site) sendTo(url, token, what, body string, headers ...string) siteReply {
	s.t.Helper()
	method, path, _ := strings.Cut(what, " ")
	req, err := http.NewRequestWithContext(s.t.Context(), method, url+path, strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	if irreversibleCall.MatchString(what) {
		req.Header.Set(api.HeaderDeadline, strconv.FormatInt(time.Now().AddDate(100, 0, 0).UnixMilli(), 10)) // later than any wrong clock
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := s.client.Do(req)
	if err != nil {
		s.t.Fatalf("%s: %v", what, err)
	}
	defer resp.Body.Close()
	content, err := io.ReadAll(resp.Body)
	if err != nil {
		s.t.Fatalf("%s: %v", what, err)
	}
	return siteReply{s.t, what, resp.StatusCode, resp.Header, content}
}

func (s site) admin(what, body string) siteReply {
	s.t.Helper()
	return s.send(s.AdminToken, what, body)
}

func (r siteReply) is(status int) siteReply {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("%s: got %d %.500s, want %d", r.what, r.status, r.body, status)
	}
	return r
}

func (r siteReply) has(text string) siteReply {
	r.t.Helper()
	if !bytes.Contains(r.body, []byte(text)) {
		r.t.Fatalf("%s: got %d %.500s, which lacks %q", r.what, r.status, r.body, text)
	}
	return r
}

// refused checks the whole form of a refusal.
func (r siteReply) refused(code api.Code) siteReply {
	r.t.Helper()
	got := bodyOf[map[string]string](r.is(code.Status()))
	if r.header.Get("Content-Type") != "application/json" || got["code"] != string(code) || got["error"] != got["code"]+": "+got["message"] {
		r.t.Fatalf("%s: got %v %s, want the refusal %s", r.what, r.header, r.body, code)
	}
	return r
}

func bodyOf[T any](r siteReply) (value T) {
	r.t.Helper()
	if err := json.Unmarshal(r.body, &value); err != nil {
		r.t.Fatalf("%s: %v in %.500s", r.what, err, r.body)
	}
	return value
}

// create makes a tenant, and returns a token for it.
func (s site) create(name, body string) string {
	s.t.Helper()
	s.admin("PUT /v1/tenants/"+name, body).is(http.StatusCreated)
	return s.token(name, "")
}

func (s site) token(name, options string) string {
	s.t.Helper()
	return bodyOf[api.Token](s.admin("POST /v1/tenants/"+name+"/tokens", options).is(http.StatusOK)).Token
}

func (s site) show(name string) api.Tenant {
	s.t.Helper()
	return bodyOf[api.Tenant](s.admin("GET /v1/tenants/"+name, "").is(http.StatusOK))
}

// statements returns a pipeline that runs each statement, and leaves its stream open.
func statements(baton any, sql ...string) string {
	var requests []any
	for _, text := range sql {
		requests = append(requests, map[string]any{"type": "execute", "stmt": map[string]string{"sql": text}})
	}
	body, _ := json.Marshal(map[string]any{"baton": baton, "requests": requests})
	return string(body)
}

func (s site) sql(token string, sql ...string) siteReply {
	s.t.Helper()
	return s.send(token, "POST /v2/pipeline", statements(nil, sql...))
}

type siteResults struct {
	Baton   string
	Results []struct {
		Error    *api.Error
		Response struct {
			Result struct{ Rows [][]struct{ Value any } }
		}
	}
}

// gives checks that every statement worked, and the values of the last one's rows, joined by spaces.
func (r siteReply) gives(want string) siteReply {
	r.t.Helper()
	var values []string
	for _, result := range bodyOf[siteResults](r.is(http.StatusOK)).Results {
		if result.Error != nil {
			r.t.Fatalf("%s: %v", r.what, result.Error)
		}
		values = nil
		for _, row := range result.Response.Result.Rows {
			for _, cell := range row {
				values = append(values, fmt.Sprint(cell.Value))
			}
		}
	}
	if got := strings.Join(values, " "); got != want {
		r.t.Fatalf("%s: got %q, want %q", r.what, got, want)
	}
	return r
}

// awaitStatus waits until the cluster's status is as wanted, and mentions the text.
func (s site) awaitStatus(redundant bool, text string) {
	s.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		reply := s.admin("GET /v1/status", "").is(http.StatusOK)
		if bodyOf[api.Status](reply).Redundant == redundant && bytes.Contains(reply.body, []byte(text)) {
			return
		}
		if time.Since(start) > time.Minute {
			s.t.Fatalf("the status is still %s; want redundant = %v, and %q", reply.body, redundant, text)
		}
	}
}
