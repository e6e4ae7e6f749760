package stock

import (
	"bytes"
	"strings"
)

// Headers are an HTTP request's.
type Headers interface {
	Peek(name string) []byte
	RawHeaders() []byte
}

// FollowsRedirects says whether a stopping server may turn a request away with a redirect, as it may one of fetch or of libsql-client-go.
func FollowsRedirects(h Headers) bool {
	return len(h.Peek("Sec-Fetch-Mode")) > 0 || bytes.HasPrefix(h.Peek("X-Libsql-Client-Version"), []byte("libsql-remote-go"))
}

// The next two help to work out the URL of a client that [Client.ForgetsTransactions], without which it is refused.

// FramedByFetch says whether a request has the form that JavaScript's runtimes give it. Hardly any gateway keeps that, even if it adds no header.
// Browsers, Node.js and Bun ask to keep the connection. Deno doesn't, but puts Host after other headers, where gateways put it first.
func FramedByFetch(h Headers) bool {
	connection := h.Peek("Connection")
	return bytes.EqualFold(connection, []byte("keep-alive")) ||
		len(connection) == 0 && bytes.HasPrefix(h.Peek("User-Agent"), []byte("Deno/")) && bytes.Contains(h.RawHeaders(), []byte("\nhost: "))
}

// SchemeOfFetch returns the scheme of a request from Node.js, or "". That offers Brotli over https alone, and then first,
// which shows even through a tunnel that adds no header.
func SchemeOfFetch(h Headers) string {
	switch encodings := string(h.Peek("Accept-Encoding")); {
	case len(h.Peek("Sec-Fetch-Mode")) == 0:
	case strings.HasPrefix(encodings, "br, gzip"):
		return "https"
	case encodings == "gzip, deflate" && len(h.Peek("Sec-Fetch-Site")) == 0: // which a browser would send
		return "http"
	}
	return ""
}
