package httpconn

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/stock"
)

// A transaction's URL must be absolute, since the client that needs one resolves no other. A wrong one breaks a client, so
// only that client is given a URL that the server has had to work out. If there is none, it may begin no transaction.
// See journal/transaction-urls.md.

// maxURLBytes leaves room in [hrana.EndBytes] for a tenant's and a transaction's name.
const maxURLBytes = hrana.EndBytes / 4

// A Site is what a server knows of the URLs at which clients reach it. The zero value knows nothing.
type Site struct {
	own    string // with no gateway between
	public string // through one, with no last slash
}

// NewSite takes the server's own URL and its gateway's. Either may be empty.
func NewSite(own, public string) (Site, error) {
	s := Site{own: strings.TrimRight(own, "/")}
	if public == "" {
		return s, nil
	}
	u, ok := parseURL(public)
	if !ok || u.RawQuery != "" {
		return s, fmt.Errorf("--public-url is %.200q: give what precedes /db/TENANT/ in your clients' URLs, like https://db.example.com", public)
	}
	s.public = origin(u) + strings.TrimRight(u.EscapedPath(), "/")
	return s, nil
}

func parseURL(text string) (*url.URL, bool) {
	u, err := url.Parse(text)
	return u, err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" && u.User == nil && len(u.String()) <= maxURLBytes
}

func origin(u *url.URL) string { return u.Scheme + "://" + u.Host }

const unknownURL = "@tursodatabase/serverless would commit the rest of a transaction after a timeout, unless the server knows the URL that " +
	"it uses, and this server can't tell. Start the server with --public-url, or send your database's URL in the header " + api.HeaderPublicURL

// Vet notes whether a request is from the client that forgets its transactions. It returns the answer to send in place
// of running the request, if that may leave a transaction open which can have no URL.
func (s *Site) Vet(x *fasthttp.RequestCtx, t *Target, body []byte) []byte {
	if t.Endpoint == PipelineV2 || string(x.Request.Header.Peek(api.HeaderPublicURL)) == api.NoPublicURL || s.databaseURL(x, *t) != "" {
		return nil
	}
	var decoded hrana.Body
	err := decoded.Outline(body, t.Endpoint == Cursor)
	t.forgetful = errors.Is(err, hrana.ErrLongOutline) || err == nil && stock.Recognise(&decoded.Call).ForgetsTransactions
	if !t.forgetful || s.databaseURL(x, *t) != "" {
		return nil
	}
	return decoded.RefuseBeginning(string(api.BadRequest), unknownURL)
}

// Rebase gives a pipeline's answer, or its end, or the beginning of a cursor's, the base_url that the request's client needs.
// The result is head, body and tail. Only body is a part of answer.
func (s *Site) Rebase(x *fasthttp.RequestCtx, t Target, answer []byte) (head, body, tail []byte) {
	baseURL := func(transaction []byte) string { return s.baseURL(x, t, transaction) }
	if t.Endpoint != Cursor {
		keep, ending := hrana.Rebase(answer, baseURL)
		return nil, answer[:keep], ending
	}
	line := answer[:max(bytes.IndexByte(answer, '\n'), 0)]
	keep, ending := hrana.Rebase(line, baseURL)
	if ending == nil {
		return nil, answer, nil
	}
	return slices.Concat(line[:keep], ending), answer[len(line):], nil
}

// baseURL returns the base_url of an answer that leaves its stream in the named transaction, or in none. It is "" where the client
// should stay as it is.
func (s *Site) baseURL(x *fasthttp.RequestCtx, t Target, transaction []byte) string {
	// The clients of version 2 keep their batons.
	if t.Endpoint == PipelineV2 || len(transaction) == 0 && len(t.Transaction) == 0 {
		return ""
	}
	database := s.databaseURL(x, t)
	if database == "" || len(transaction) == 0 {
		return database
	}
	return database + transactionPath + string(transaction)
}

// databaseURL returns the URL that the client was given for its database, with no last slash, or "" if that isn't known.
func (s *Site) databaseURL(x *fasthttp.RequestCtx, t Target) string {
	path := ""
	if len(t.Tenant) > 0 {
		path = tenantPath + url.PathEscape(string(t.Tenant))
	}
	var database string
	seen := s.look(x)
	switch told := x.Request.Header.Peek(api.HeaderPublicURL); {
	case len(told) > 0:
		database = toldURL(string(told), t)
	case s.public != "" && !seen.direct:
		database = s.public + path
	case seen.origin != "" && (seen.direct || t.forgetful || len(t.Transaction) > 0):
		database = seen.origin + escapePath(joinPrefixes(seen.stripped, string(t.prefix))) + path
	}
	if seen.secure && !strings.HasPrefix(database, "https://") || len(database) > 2*maxURLBytes-len(transactionPath)-32 {
		return ""
	}
	return database
}

// joinPrefixes returns the path before /db/, from what a gateway says that it has stripped and what it has left in. Some name a prefix that they keep.
func joinPrefixes(stripped, kept string) string {
	if stripped == kept {
		return kept
	}
	return stripped + kept
}

func escapePath(path string) string { return (&url.URL{Path: path}).EscapedPath() }

// toldURL returns a database's URL, from that or from the URL of a request to it.
func toldURL(text string, t Target) string {
	u, ok := parseURL(text)
	if !ok {
		return ""
	}
	path := strings.TrimRight(strings.TrimSuffix(u.EscapedPath(), suffixes[t.Endpoint]), "/")
	return origin(u) + strings.TrimSuffix(path, transactionPath+string(t.Transaction))
}
