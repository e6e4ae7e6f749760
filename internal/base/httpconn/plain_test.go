package httpconn

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/mux"
	"paddock/internal/base/readlease"
	"paddock/internal/base/trace"
)

func post(headers, body string) string {
	return fmt.Sprintf("POST /db/acme/v2/pipeline HTTP/1.1\r\nhost: a\r\nAuthorization: Bearer token\r\n%scontent-length: %d\r\n\r\n%s", headers, len(body), body)
}

func asGoClient(request string) string {
	return strings.Replace(request, "v2/pipeline HTTP/1.1\r\n", "v3/pipeline HTTP/1.1\r\nPaddock-Public-Url: none\r\nPaddock-Throttled: 1\r\nConnection: Paddock-Progress\r\n", 1)
}

func TestTheGoClientsRequestIsPlainAndHearsOfProgressOnlyBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	config := Config{Handle: echoing.Handle, Start: func(_ context.Context, _ Peer, r mux.Request[[]byte], to mux.Answerer) {
		r.Report(time.Second)
		to.Answer(mux.Answer{Status: http.StatusOK, Body: fmt.Append(nil, r.Throttled)})
		r.Report(2 * time.Second)
	}}
	in := bufio.NewReader(dial(t, config, asGoClient(post("", ""))+strings.Replace(post("", ""), "v2", "v3", 1)))
	interim, err := http.ReadResponse(in, nil)
	if err != nil || interim.Body.Close() != nil || interim.Header.Get(api.HeaderProgress) != "1000" {
		t.Fatalf("first came %v and %v", interim, err)
	}
	if answer, next := readAnswer(in), readAnswer(in); answer != "true" || next != "other" {
		t.Errorf("then came %q and %q", answer, next)
	}
}

func TestARequestHearsOfNoProgressOfTheOneBefore(t *testing.T) {
	t.Parallel()
	reports := make(chan func(time.Duration), 2)
	reports <- func(time.Duration) {}
	config := Config{Handle: echoing.Handle, Start: func(_ context.Context, _ Peer, r mux.Request[[]byte], to mux.Answerer) {
		reports <- r.Report
		(<-reports)(time.Minute)
		to.Answer(mux.Answer{Status: http.StatusOK, Body: r.Body})
	}}
	in := bufio.NewReader(dial(t, config, asGoClient(post("", "first"))+asGoClient(post("", "second"))))
	if answer, next := readAnswer(in), readAnswer(in); answer != "first" || next != "second" {
		t.Errorf("there came %q and %q", answer, next)
	}
}

func FuzzAPlainRequestMeansTheSameToFasthttp(f *testing.F) {
	for _, headers := range []string{
		"", "Idempotency-Key: k\r\nPaddock-Stamp: 1\r\nconnection: keep-alive\r\n", "Content-Length: 1\r\n", "Transfer-Encoding: chunked\r\n",
		"Transfer-Encoding : chunked\r\n", "a: b\nContent-Length: 1\r\n", "Authorization: Bearer other\r\n", "Idempotency-Key: a\r\n b\r\n", "Connection: close\r\n",
		"Connection: keep-alive\r\nConnection: Paddock-Progress\r\n", "Paddock-Request-Id: 00000000000000ff\r\n", "Paddock-Clock: 00000000000000ab-0123456789abcdef-42\r\n",
		"traceparent: 00-" + strings.Repeat("a", 32) + "-" + strings.Repeat("b", 16) + "-01\r\n",
	} {
		f.Add(post(headers, "{}") + "next")
		f.Add(asGoClient(post(headers, "{}")))
	}
	f.Fuzz(func(t *testing.T, sent string) {
		got, size, wantsProgress := readPlain([]byte(sent))
		if size == 0 || size > len(sent) {
			return
		}
		var x fasthttp.RequestCtx
		in := bufio.NewReaderSize(strings.NewReader(sent), maxHeader)
		if x.Request.Read(in) != nil || new(fasthttp.URI).Parse(x.Request.Header.Host(), []byte("/")) != nil {
			return // over a value that means nothing here, such as an odd Host
		}
		target, _ := ParseTarget(x.URI())
		token, _ := BearerToken(&x)
		rest, _ := io.ReadAll(in)
		h := &x.Request.Header
		want := mux.Request[[]byte]{Tenant: target.Tenant, Token: token, Key: h.Peek(api.HeaderKey), Stamp: h.Peek(api.HeaderStamp), Body: x.PostBody()}
		want.Clock = readlease.Parse(h.Peek(api.HeaderClock))
		want.Throttled = len(h.Peek(api.HeaderThrottled)) > 0
		want.Tag = trace.Parse(h.Peek(api.HeaderRequestID), h.Peek("traceparent"))
		if wantsProgress != asksForProgress(h) {
			t.Fatalf("that it asks for progress is %t, but not to fasthttp", wantsProgress)
		}
		needsNoURL := target.Endpoint == PipelineV2 || target.Endpoint == PipelineV3 && string(h.Peek(api.HeaderPublicURL)) == api.NoPublicURL
		if fmt.Sprint(got) != fmt.Sprint(want) || string(rest) != sent[size:] || !needsNoURL || h.ConnectionClose() {
			t.Fatalf("read %v, where fasthttp reads %v and leaves %q", got, want, rest)
		}
	})
}

// echoing answers with the way by which a request came, and its body a hundred times.
var echoing = Config{
	Handle: func(x *fasthttp.RequestCtx, body *Body) error {
		text, err := io.ReadAll(body)
		x.SetBodyString("other" + strings.Repeat(string(text), 100))
		return err
	},
	Start: func(_ context.Context, _ Peer, r mux.Request[[]byte], to mux.Answerer) {
		a := mux.Answer{Status: http.StatusOK, Body: []byte("plain" + strings.Repeat(string(r.Body), 100))}
		if len(r.Body)%2 == 0 {
			to.Answer(a)
		} else {
			go to.Answer(a)
		}
	},
}

func readAnswer(from *bufio.Reader) string {
	answer, err := http.ReadResponse(from, nil)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	return string(body)
}

func TestAConnectionGoesToTheLoopAndBack(t *testing.T) {
	t.Parallel()
	c := dial(t, echoing, "")
	for i, in := 0, bufio.NewReader(c); i < 60; i++ {
		_, _ = io.WriteString(c, post([]string{"", "", "Paddock-Patience: 1\r\n"}[i%3], ""))
		if got, want := readAnswer(in), []string{"plain", "plain", "other"}[i%3]; got != want {
			t.Fatalf("request %d got %q, want %q", i, got, want)
		}
	}
}

func TestRequestsAreAnsweredInOrderHoweverTheyArriveAndThoughTheClientHasClosedItsHalf(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		var sent string
		var bodies []string
		for i, size := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 2, 300, 9001, maxPlainBody + 1}), 1, 8).Draw(rt, "sizes") {
			bodies = append(bodies, strings.Repeat(fmt.Sprint(i), size))
			sent += post(rapid.SampledFrom([]string{"", "", "Origin: a\r\n"}).Draw(rt, "headers"), bodies[i])
		}
		c, step := dial(t, echoing, ""), rapid.IntRange(50, 100_000).Draw(rt, "step")
		defer c.Close()
		go func() {
			for rest := sent; rest != ""; rest = rest[min(step, len(rest)):] {
				_, _ = io.WriteString(c, rest[:min(step, len(rest))])
			}
			_ = c.CloseWrite()
		}()
		in := bufio.NewReader(c)
		for i, body := range bodies {
			if got := readAnswer(in); got[min(len(got), len("plain")):] != strings.Repeat(body, 100) {
				rt.Fatalf("request %d got %.50q", i, got)
			}
		}
		if rest, err := io.ReadAll(in); len(rest) > 0 || err != nil {
			rt.Fatalf("then came %.50q and %v", rest, err)
		}
	})
}

func TestAConnectionOnTheLoopIsClosedIfItIdlesOrStopsReading(t *testing.T) {
	t.Parallel()
	cut := make(chan struct{})
	config := Config{Idle: time.Second, Stall: time.Second, Start: echoing.Start}
	in := bufio.NewReader(dial(t, config, post("", "")))
	config.Start = func(_ context.Context, _ Peer, _ mux.Request[[]byte], to mux.Answerer) {
		go func() {
			to.AnswerFrom(mux.Answer{Status: http.StatusOK}, strings.NewReader(string(make([]byte, 64<<20))), 64<<20)
			close(cut)
		}()
	}
	dial(t, config, post("", ""))
	if first, second := readAnswer(in), readAnswer(in); first != "plain" || second != io.ErrUnexpectedEOF.Error() {
		t.Errorf("got %q, and then %q", first, second)
	}
	<-cut
}

func TestNoProgressIsReportedThroughAGateway(t *testing.T) {
	t.Parallel()
	for headers, want := range map[string]bool{"": true, "X-Forwarded-Proto: https\r\n": false, "via: 1.1 gateway\r\n": false} {
		sent := asGoClient(post(headers, "{}"))
		var r fasthttp.Request
		if err := r.Read(bufio.NewReader(strings.NewReader(sent))); err != nil {
			t.Fatal(err)
		}
		if _, size, plain := readPlain([]byte(sent)); size == 0 || plain != want || asksForProgress(&r.Header) != want {
			t.Errorf("with %q, a plain request asks: %t, and another: %t", headers, plain, asksForProgress(&r.Header))
		}
	}
}
