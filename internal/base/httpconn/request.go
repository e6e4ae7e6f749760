package httpconn

import (
	"bytes"

	"github.com/valyala/fasthttp"

	"paddock/api"
)

// An Endpoint is one of Hrana's.
type Endpoint int

// The endpoints.
const (
	NotHrana Endpoint = iota
	Version           // a client's question whether a version is served
	PipelineV2
	PipelineV3
	Cursor
)

// A Target is what a request's path says.
type Target struct {
	Endpoint Endpoint
	Tenant   []byte // empty if the path leaves it to the token
}

// RunsSQL says whether the endpoint takes statements.
func (t Target) RunsSQL() bool { return t.Endpoint != NotHrana && t.Endpoint != Version }

var endpoints = []struct {
	suffix   string
	endpoint Endpoint
}{{"/v2/pipeline", PipelineV2}, {"/v3/pipeline", PipelineV3}, {"/v3/cursor", Cursor}, {"/v2", Version}, {"/v3", Version}}

// ParseTarget fails if tidying the path may have led to another tenant or call than was meant, as with
// the names "x/../acme" and "". A doubled slash in a URL for SQL can't.
func ParseTarget(uri *fasthttp.URI) (Target, error) {
	target, sent := parsePath(uri.Path()), uri.PathOriginal()
	if len(sent) > 0 && !bytes.Equal(sent, uri.Path()) && (target.Endpoint == NotHrana || bytes.ContainsAny(sent, "%.")) {
		return Target{}, api.Errorf(api.BadRequest, "the path %.200q has a name that is empty, or has characters that no name can have", sent)
	}
	return target, nil
}

func parsePath(path []byte) Target {
	for _, e := range endpoints {
		prefix, ok := bytes.CutSuffix(path, []byte(e.suffix))
		if !ok {
			continue
		}
		if len(prefix) == 0 || string(prefix) == "/db" {
			return Target{Endpoint: e.endpoint}
		}
		if tenant, ok := bytes.CutPrefix(prefix, []byte("/db/")); ok {
			return Target{e.endpoint, tenant}
		}
	}
	return Target{}
}

// BearerToken returns the request's token, if it has one.
func BearerToken(x *fasthttp.RequestCtx) ([]byte, bool) {
	scheme, token, _ := bytes.Cut(x.Request.Header.Peek("Authorization"), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return nil, false
	}
	return bytes.TrimSpace(token), true
}
