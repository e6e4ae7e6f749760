package httpconn

import (
	"bytes"
	"strings"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/trace"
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
	Endpoint    Endpoint
	Tenant      []byte // empty if the path leaves it to the token
	Transaction []byte // the name of the one that the client was last told it is in, if it follows base_url

	prefix     []byte // a gateway's own part of the path, if it has left that in
	lostTenant bool
	forgetful  bool // see [Site.Vet]
}

// RunsSQL says whether the endpoint takes statements.
func (t Target) RunsSQL() bool { return t.Endpoint != NotHrana && t.Endpoint != Version }

const (
	tenantPath      = "/db/"
	transactionPath = "/tx/"
)

var suffixes = [...]string{PipelineV2: "/v2/pipeline", PipelineV3: "/v3/pipeline", Cursor: "/v3/cursor"}

var errLostTenant = api.Errorf(api.BadRequest, "this URL names no tenant. A client drops the tenant from a URL that lacks its last slash: "+
	"write it as /db/TENANT/")

// ParseTarget fails if tidying the path may have led to another tenant or call than was meant, as with
// the names "x/../acme" and "". A doubled slash in a URL for SQL or for a tenant's feed can't.
func ParseTarget(uri *fasthttp.URI) (Target, error) {
	target, sent := parsePath(uri.Path()), uri.PathOriginal()
	if len(sent) > 0 && !bytes.Equal(sent, uri.Path()) && (target.Endpoint == NotHrana && !isTenantFeed(uri.Path()) || isDisguised(sent, target)) {
		return Target{}, api.Errorf(api.BadRequest, "the path %.200q has a name that is empty, or has characters that no name can have", sent)
	}
	if target.lostTenant && target.RunsSQL() {
		return Target{}, errLostTenant
	}
	if target.RunsSQL() && len(uri.QueryString()) > 0 {
		return Target{}, api.Errorf(api.BadRequest, "a URL for SQL takes no parameters, and this one has %.200q. To query the past, "+
			"name the moment in the path, as in /db/acme@txid-1041/ or /db/acme@2026-12-31T23:59:59Z/", uri.QueryString())
	}
	return target, nil
}

// momentEscapes are what clients make of the signs in a read-only name.
var momentEscapes = strings.NewReplacer("%40", "@", "%3A", ":", "%3a", ":", "%2B", "+", "%2b", "+")

// isDisguised says whether a path that was sent has escapes or dots, other than those of its tenant's read-only name.
func isDisguised(sent []byte, t Target) bool {
	if bytes.Contains(t.Tenant, []byte(api.MomentSeparator)) && !bytes.ContainsAny(t.Tenant, "%/") {
		sent = bytes.Replace([]byte(momentEscapes.Replace(string(sent))), t.Tenant, nil, 1)
	}
	return bytes.ContainsAny(sent, "%.")
}

// socketTenant returns the tenant in a WebSocket's URL, which is its database's, with or without the last slash.
func socketTenant(uri *fasthttp.URI) ([]byte, error) {
	var pipeline fasthttp.URI
	pipeline.SetPath(string(bytes.TrimSuffix(uri.PathOriginal(), []byte("/"))) + suffixes[PipelineV2])
	pipeline.SetQueryStringBytes(uri.QueryString())
	target, err := ParseTarget(&pipeline)
	if err == nil && (!target.RunsSQL() || len(target.Transaction) > 0) {
		err = api.Errorf(api.NotFound, "a WebSocket's path is /db/TENANT/, or / for the token's tenant")
	}
	return bytes.Clone(target.Tenant), err
}

func parsePath(path []byte) (t Target) {
	path, t.Endpoint = cutEndpoint(path)
	if bytes.HasPrefix(path, []byte("/v1/")) {
		return Target{}
	}
	if at := bytes.LastIndex(path, []byte(transactionPath)); at >= 0 {
		name := path[at+len(transactionPath):]
		if _, ok := hrana.ParseName(name); ok {
			path, t.Transaction = path[:at], name
		}
	}
	at := bytes.Index(path, []byte(tenantPath)) // the first, since a gateway may have let the request in by how its path begins
	if at < 0 && bytes.HasSuffix(path, []byte("/db")) {
		at = len(path) - len("/db")
	}
	t.prefix, path = path[:max(at, 0)], path[max(at, 0):]
	tenant, named := bytes.CutPrefix(path, []byte(tenantPath))
	t.lostTenant = string(path) == "/db"
	if t.Endpoint == NotHrana || len(path) > 0 && !named && !t.lostTenant {
		return Target{}
	}
	if named {
		t.Tenant = tenant
	}
	return t
}

func cutEndpoint(path []byte) ([]byte, Endpoint) {
	for e := PipelineV2; e <= Cursor; e++ {
		if rest, ok := bytes.CutSuffix(path, []byte(suffixes[e])); ok {
			return rest, e
		}
	}
	if bytes.HasSuffix(path, []byte("/v2")) || bytes.HasSuffix(path, []byte("/v3")) {
		return path[:len(path)-len("/v2")], Version
	}
	return path, NotHrana
}

// Tag returns the request's, and puts its id on the answer. An id that it draws stays in the request's headers.
func Tag(x *fasthttp.RequestCtx) trace.Tag {
	h := &x.Request.Header
	tag := trace.Parse(h.Peek(api.HeaderRequestID), h.Peek(api.HeaderTraceParent)).Named()
	id := tag.ID.Append(make([]byte, 0, 16))
	h.SetCanonical([]byte(api.HeaderRequestID), id)
	x.Response.Header.SetCanonical([]byte(api.HeaderRequestID), id)
	return tag
}

var errLostKey = api.Errorf(api.BadRequest, "a gateway has dropped the header %s, without which a resend could apply twice: "+
	"have it pass on that header, and all that begin with Paddock-", api.HeaderKey)

// lostKey says whether a request has declared an idempotency key, and has none.
func lostKey(contentType, key []byte) bool {
	return len(key) == 0 && bytes.HasSuffix(contentType, []byte(api.ContentKeyed[len(api.ContentJSON+"; "):]))
}

// BearerToken returns the request's token, if it has one.
func BearerToken(x *fasthttp.RequestCtx) ([]byte, bool) {
	scheme, token, _ := bytes.Cut(x.Request.Header.Peek("Authorization"), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return nil, false
	}
	return bytes.TrimSpace(token), true
}
