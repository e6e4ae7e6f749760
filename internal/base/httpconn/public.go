package httpconn

import (
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// A transaction's URL must be absolute, since no stock client resolves a relative base_url. A wrong one would break the
// client, and could send its token elsewhere or in the clear. So a server gives one only if it has been told its
// client's URL, or can see that no gateway stands between them: see journal/transaction-urls.md.

// maxURLBytes leaves room in [hrana.EndBytes] for a tenant's and a transaction's name.
const maxURLBytes = hrana.EndBytes / 4

// A Site is what a server knows of the URLs at which clients reach it. The zero value knows nothing.
type Site struct {
	own    string // with no gateway between
	public string // through one, with no last slash
	prefix string // the path of that
	warn   func() // that a transaction has gone without a URL
}

// NewSite takes the server's own URL and its gateway's. Either may be empty.
func NewSite(own, public string, logger *slog.Logger) (Site, error) {
	s := Site{own: strings.TrimRight(own, "/"), warn: sync.OnceFunc(func() {
		logger.Warn("a client began a transaction at a URL that this server doesn't know: give it --public-url, " +
			"or @tursodatabase/serverless may commit the rest of a transaction that it has lost")
	})}
	if public == "" {
		return s, nil
	}
	u, ok := parseURL(public)
	if !ok || u.RawQuery != "" {
		return s, fmt.Errorf("--public-url is %.200q: give what precedes /db/TENANT/ in your clients' URLs, like https://db.example.com", public)
	}
	s.prefix, s.public = strings.TrimRight(u.Path, "/"), origin(u)+strings.TrimRight(u.EscapedPath(), "/")
	return s, nil
}

func parseURL(text string) (*url.URL, bool) {
	u, err := url.Parse(text)
	return u, err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" && u.User == nil && len(u.String()) <= maxURLBytes
}

func origin(u *url.URL) string { return u.Scheme + "://" + u.Host }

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
	if database == "" && s.warn != nil && len(x.Request.Header.Peek(api.HeaderStamp)) == 0 { // our own clients send one
		s.warn()
	}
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
	h := &x.Request.Header
	// One gateway may stand behind another, which has ended TLS.
	secure := bytes.Contains(bytes.ToLower(h.Peek("X-Forwarded-Proto")), []byte("https"))
	var database string
	if told := h.Peek(api.HeaderPublicURL); len(told) > 0 {
		database = toldURL(string(told), t)
	} else if own := s.directOrigin(x); own != "" {
		database = own + path
	} else if s.public != "" {
		database, secure = s.public+path, secure || overTLS(x)
	}
	if secure && !strings.HasPrefix(database, "https://") || len(database) > 2*maxURLBytes-len(transactionPath)-32 {
		return ""
	}
	return database
}

func overTLS(x *fasthttp.RequestCtx) bool { return connOf(x).from.tls != nil }

// toldURL returns a database's URL, from that or from the URL of a request to it.
func toldURL(text string, t Target) string {
	u, ok := parseURL(text)
	if !ok {
		return ""
	}
	path := strings.TrimRight(strings.TrimSuffix(u.EscapedPath(), suffixes[t.Endpoint]), "/")
	return origin(u) + strings.TrimSuffix(path, transactionPath+string(t.Transaction))
}

var gatewayHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Forwarded-Prefix", "X-Real-Ip"}

// directOrigin returns the origin that the client has connected to, if nothing stands between, and else "".
func (s *Site) directOrigin(x *fasthttp.RequestCtx) string {
	h := &x.Request.Header
	// Browsers and Node.js ask to keep the connection. A gateway doesn't pass that on, even one that names us as the host and adds no header.
	if !h.IsHTTP11() || !bytes.EqualFold(h.Peek("Connection"), []byte("keep-alive")) ||
		slices.ContainsFunc(gatewayHeaders, func(name string) bool { return len(h.Peek(name)) > 0 }) {
		return ""
	}
	host := string(h.Host())
	if overTLS(x) {
		if u, ok := parseURL("https://" + host); ok && u.Host == host {
			return origin(u)
		}
		return ""
	}
	// Any other name may be that of a tunnel, which has ended TLS and passes the rest on unchanged.
	local, _ := x.LocalAddr().(*net.TCPAddr)
	if "http://"+host == s.own || local != nil && (host == local.String() || local.IP.IsLoopback() && host == fmt.Sprint("localhost:", local.Port)) {
		return "http://" + host
	}
	return ""
}
