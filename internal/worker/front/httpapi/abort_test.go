package httpapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
	"paddock/internal/cluster/token"
)

// pipelineOf has two requests, as the serverless client's do.
func pipelineOf(baton, sql string) string {
	return fmt.Sprintf(`{"baton":%q,"requests":[{"type":"sequence","sql":%q},{"type":"get_autocommit"}]}`, baton, sql)
}

// verdict sends a pipeline, and gives its status or, for a 200, its first error and its baton.
func (r rig) verdict(body string, header ...string) string {
	req, _ := http.NewRequest(http.MethodPost, "http://"+r.addr+"/db/acme/v3/pipeline", strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+token.Admin(secret))
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	answer, _ := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return fmt.Sprint(resp.StatusCode)
	}
	reply, err := hrana.DecodeReply(answer)
	if err != nil || len(reply.Results) != 2 || reply.Results[0].Error == nil || resp.Header.Get(api.HeaderTXID) != "" {
		return fmt.Sprintf("%.300s %v", answer, err)
	}
	return reply.Results[0].Error.Code + " " + reply.Baton
}

func TestEveryRefusalInsideATransactionComesInBand(t *testing.T) {
	const write, lost, unknown = "DELETE FROM t", "STREAM_EXPIRED !b", "OUTCOME_UNKNOWN !b"
	check := func(what, got string, want any) {
		t.Helper()
		if got != fmt.Sprint(want) {
			t.Errorf("%s gave %s, want %v", what, got, want)
		}
	}
	for _, code := range []api.Code{
		api.Unavailable, api.Overloaded, api.OutcomeUnknown, api.TooLarge, api.BadRequest, api.Unauthorized,
		api.TenantNotFound, api.KeyReused, api.KeyExpired,
	} {
		r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
			return call.Answer{}, call.Refuse(code, "no")
		})
		what := string(code)
		check(what+" outside", r.verdict(pipelineOf("b", write)), code.Status())
		check(what, r.verdict(pipelineOf("+b", write)), lost)
		check(what+" with a key", r.verdict(pipelineOf("+b", write), api.HeaderKey, "k"), lost)
		switch code {
		case api.OutcomeUnknown:
			check(what+" of COMMIT", r.verdict(pipelineOf("+b", "COMMIT")), code.Status())
			check(what+" of RELEASE", r.verdict(pipelineOf("+b", "RELEASE a")), unknown)
		case api.Unavailable, api.Overloaded, api.BadRequest, api.TooLarge:
			check(what+" of COMMIT", r.verdict(pipelineOf("+b", "COMMIT")), lost)
			check(what+" of COMMIT with a key", r.verdict(pipelineOf("+b", "COMMIT"), api.HeaderKey, "k"), code.Status())
		}
	}

	r := newRig(t, echoLength)
	large, huge := write+strings.Repeat(" ", 1<<20), write+strings.Repeat(" ", api.MaxRequestBytes)
	unread := strings.NewReplacer("!", "!?").Replace // the baton says so, since the stored SQL may have changed
	check("a bad token", r.verdict(pipelineOf("+b", write), "Authorization", "Bearer forged"), lost)
	check("a bad token, with a large body", r.verdict(pipelineOf("+b", large), "Authorization", "Bearer forged"), unread(lost))
	check("a bad stamp", r.verdict(pipelineOf("+b", write), api.HeaderKey, "k", api.HeaderStamp, "noon"), lost)
	check("too large a body", r.verdict(pipelineOf("+b", huge), api.HeaderKey, "k"), unread(lost))
	r.fillSpool()
	check("no room", r.verdict(pipelineOf("+b", large)), unread(lost))
	check("no room, with a key", r.verdict(pipelineOf("+b", large), api.HeaderKey, "k"), unread(unknown))
}

func TestAKeyedCommitWhoseBodyBreaksOffMayHaveCommitted(t *testing.T) {
	r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{}, call.Refuse(api.BadRequest, "invalid Hrana request")
	})
	for _, padding := range []int{200, 20 << 10, 1 << 20} {
		body := pipelineOf("+b", "COMMIT"+strings.Repeat(" ", padding))
		part := body[:len(body)-100]
		for how, framed := range map[string]string{
			"short of its length":   fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), part),
			"within a chunk":        fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s", len(body), part),
			"at the end of a chunk": fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s", len(part), part),
			"between chunks":        fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(part), part),
		} {
			socket, err := net.Dial("tcp", r.addr)
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprintf(socket, "POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s: k\r\n%s", token.Admin(secret), api.HeaderKey, framed)
			_ = socket.(*net.TCPConn).CloseWrite()
			if got := r.finish(socket); got.status == http.StatusOK && !strings.Contains(got.body, `"code":"OUTCOME_UNKNOWN"`) {
				t.Errorf("%d bytes that break off %s get %s", len(body), how, got.body)
			}
			socket.Close()
		}
	}
	if got := r.verdict(`{"baton":"+b","requests":[{"type":"execute"},{}]}`, api.HeaderKey, "k"); got != "STREAM_EXPIRED !?b" {
		t.Errorf("a whole body that no worker could run gets %s", got)
	}
}

func TestARefusalAsksTheWriterToRollBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		baton, sql string
		code       api.Code
		want       bool
	}{
		{"+signed", "DELETE FROM t", api.Overloaded, true},
		{"+forged", "DELETE FROM t", api.Overloaded, false},
		{"+signed", "DELETE FROM t", api.KeyExpired, false}, // the same body may follow, with a new key
		{"+signed", "COMMIT", api.OutcomeUnknown, false},    // and here with the same
	} {
		asked := make(chan struct{}, 1)
		r := newRig(t, func(_ context.Context, req *call.Request) (call.Answer, error) {
			if req.Op != call.RollBack {
				return call.Answer{}, call.Refuse(c.code, "no")
			}
			asked <- struct{}{}
			return call.Answer{}, nil
		}, func(config *Config) {
			config.Signed = func(tenant string, baton []byte) bool { return tenant == "acme" && string(baton) == "+signed" }
		})
		in := mux.Request[string]{Tenant: "acme", Token: token.Admin(secret), Body: []byte(pipelineOf(c.baton, c.sql))}
		got, err := r.share().Call(t.Context(), in)
		if err != nil || strings.Contains(string(got.Body), "rolled back") != c.want || (len(asked) > 0) != c.want {
			t.Errorf("%+v asked %d times, and gave %s: %v", c, len(asked), got.Body, err)
		}
	}
}
