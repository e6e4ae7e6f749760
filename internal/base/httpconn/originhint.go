package httpconn

import (
	"bytes"
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/base/stock"

	"github.com/valyala/fasthttp"
)

// An originHint is what a request shows of the URL that its client has used.
type originHint struct {
	origin   string // "" if the request doesn't show it
	stripped string // the prefix that a gateway says it has taken from the path
	direct   bool   // nothing stands between, so the origin is sure
	secure   bool   // the client has used https, or the last hop has
}

var gatewayHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Forwarded-Prefix", "X-Real-Ip"}

func (s *Site) look(x *fasthttp.RequestCtx) (seen originHint) {
	h := &x.Request.Header
	gateway := !h.IsHTTP11() || !stock.FramedByFetch(h) || slices.ContainsFunc(gatewayHeaders, func(name string) bool { return len(h.Peek(name)) > 0 })
	overTLS, scheme := connOf(x).from.tls != nil, schemeOf(h)
	seen.secure = overTLS || scheme == "https"

	forwardedHost := cmp.Or(forwarded(h, "host"), outermost(h, "X-Forwarded-Host"))
	host := cmp.Or(forwardedHost, string(h.Host()))
	u, ok := parseURL("http://" + host)
	if !ok || u.Host != host {
		return seen
	}
	if port := outermost(h, "X-Forwarded-Port"); u.Port() == "" && port != "" && port != "80" && port != "443" {
		if u, ok = parseURL("http://" + net.JoinHostPort(u.Hostname(), port)); !ok {
			return seen
		}
	}
	local, _ := x.LocalAddr().(*net.TCPAddr)
	ownPort := local != nil && u.Port() == strconv.Itoa(local.Port)
	own := origin(u) == s.own || ownPort && (u.Host == local.String() || local.IP.IsLoopback() && u.Hostname() == "localhost")
	switch {
	case gateway && ((own || ownPort) && forwardedHost == "" || u.Port() == "" && !isPublicName(u.Hostname())):
		return seen // it has put its own name for us in place of the client's, or has dropped the port
	case own && seen.secure && !overTLS:
		return seen // so has one that shows in no other way
	case seen.secure:
		u.Scheme = "https"
	case scheme == "" && (gateway || !own):
		return seen // something may have ended TLS
	}
	seen.origin, seen.direct = origin(u), !gateway && (overTLS || own)
	if prefix, err := url.PathUnescape(strings.Trim(outermost(h, "X-Forwarded-Prefix"), "/")); err == nil && prefix != "" {
		seen.stripped = "/" + prefix
	}
	return seen
}

// schemeOf returns the scheme that a request's headers show, or "". Any sign of https counts, since the gateway that ended TLS may stand before another.
func schemeOf(h *fasthttp.RequestHeader) string {
	signs := strings.ToLower(forwarded(h, "proto") + "," + string(h.Peek("X-Forwarded-Proto")) + "," + stock.SchemeOfFetch(h))
	for _, scheme := range []string{"https", "http"} {
		if strings.Contains(signs, scheme) {
			return scheme
		}
	}
	return ""
}

// outermost returns what the first gateway put into a header that each adds to.
func outermost(h *fasthttp.RequestHeader, name string) string {
	first, _, _ := bytes.Cut(h.Peek(name), []byte(","))
	return string(bytes.TrimSpace(first))
}

// forwarded returns a parameter of the header Forwarded.
func forwarded(h *fasthttp.RequestHeader, parameter string) string {
	for pair := range strings.SplitSeq(outermost(h, "Forwarded"), ";") {
		if name, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(name, parameter) {
			return strings.Trim(value, `"`)
		}
	}
	return ""
}

func isPublicName(name string) bool {
	address, _ := netip.ParseAddr(name)
	return strings.ContainsAny(name, ".:") && !address.IsLoopback()
}
