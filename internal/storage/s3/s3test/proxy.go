package s3test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
)

// A Fault is what a proxy does to one request.
type Fault int

// The faults.
const (
	None        Fault = iota
	LoseReply         // the server runs the request, and the connection breaks
	CutReply          // the connection breaks halfway through the reply
	FailAfter         // the server runs the request, and the client gets a 500
	SlowDown          // 503
	Conflict          // 409, to a conditional write
	IgnoreConds       // the request's conditions are dropped, and the client gets a 200
	Deny              // 403
	Missing           // 404, as if the object had been deleted
	Blank             // a 200 with nothing in it, from a gateway that never asked the server
	Skewed            // 403, for a request signed at another time than the server's
	Throttled         // 400, as from the service that holds the bucket's keys
	Garbled           // 400, for an upload that doesn't match its checksum
)

// Sometimes picks a passing fault for about one request in n.
func Sometimes(n int, seed uint64) func(*http.Request) Fault {
	var mu sync.Mutex
	rng := rand.New(rand.NewPCG(seed, 0))
	return func(*http.Request) Fault {
		mu.Lock()
		defer mu.Unlock()
		if rng.IntN(n) > 0 {
			return None
		}
		return LoseReply + Fault(rng.IntN(int(Conflict)))
	}
}

// Proxy returns an endpoint that passes requests on, with the faults that pick chooses.
func Proxy(t testing.TB, endpoint string, pick func(*http.Request) Fault) string {
	target, err := url.Parse(endpoint)
	check(t, err)
	server := httputil.NewSingleHostReverseProxy(target) // keeps the Host header, which is signed
	server.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	server.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { refuse(w, http.StatusBadGateway, "BadGateway") }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conditional := r.Header.Get("If-Match") != "" || r.Header.Get("If-None-Match") != ""
		switch fault := pick(r); {
		case fault == Deny:
			refuse(w, http.StatusForbidden, "AccessDenied")
		case fault == Blank:
		case fault == Skewed:
			refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
		case fault == Throttled:
			refuse(w, http.StatusBadRequest, "ThrottlingException")
		case fault == Garbled && r.Header.Get("Content-MD5") != "":
			refuse(w, http.StatusBadRequest, "BadDigest")
		case fault == Missing:
			refuse(w, http.StatusNotFound, "NoSuchKey")
		case fault == SlowDown:
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		case fault == Conflict && conditional:
			refuse(w, http.StatusConflict, "ConditionalRequestConflict")
		case fault == IgnoreConds && conditional:
			w.Header().Set("ETag", `"0"`)
		case fault == LoseReply || fault == CutReply || fault == FailAfter:
			reply := httptest.NewRecorder()
			server.ServeHTTP(reply, r)
			spoil(w, reply, fault)
		default:
			server.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func spoil(w http.ResponseWriter, reply *httptest.ResponseRecorder, fault Fault) {
	switch fault {
	case FailAfter:
		refuse(w, http.StatusInternalServerError, "InternalError")
		return
	case CutReply:
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
		_ = http.NewResponseController(w).Flush()
	}
	panic(http.ErrAbortHandler)
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>injected</Message></Error>", code)
}
