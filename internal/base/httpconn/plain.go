package httpconn

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"

	"paddock/api"
	"paddock/internal/base/mux"
	"paddock/internal/base/readlease"
	"paddock/internal/base/trace"
)

// A plain request is a POST of a small pipeline, in its usual form, that needs no base_url and has no header that asks for anything
// special. That is nearly all of an application's traffic. It is read here, and all others by fasthttp, which also
// judges whatever is malformed. So this reader has only to be sure of what it accepts.

// maxPlainBody leaves room for the token in a frame of a shared connection.
const maxPlainBody = 30 << 10

// A plainHead is all of a plain request but its body.
type plainHead struct {
	mux.Request[[]byte]
	host, length, publicURL []byte
	id, parent, connection  []byte
	clock, contentType      []byte
	version3                bool

	gateway bool // has added a header
}

// readPlain returns the request at the front of in, and its size, which is 0 unless it is plain and its headers have arrived.
// It has a body only if all of that has too.
func readPlain(in []byte) (_ mux.Request[[]byte], size int, wantsProgress bool) {
	var h plainHead
	head := in[:min(len(in), maxHeader)]
	rest, ok := h.cutLine(head)
	for ok && !bytes.HasPrefix(rest, []byte("\r\n")) {
		rest, ok = h.cutHeader(rest)
	}
	length, err := strconv.ParseUint(string(h.length), 10, 16)
	token, bearer := bytes.CutPrefix(h.Token, []byte("Bearer "))
	if !ok || err != nil || length > maxPlainBody || !bearer || len(h.host) == 0 || token[0] == ' ' || h.version3 && string(h.publicURL) != api.NoPublicURL {
		return h.Request, 0, false
	}
	if lostKey(h.contentType, h.Key) {
		return h.Request, 0, false
	}
	bodyAt := len(head) - len(rest) + len("\r\n")
	if h.Token, size = token, bodyAt+int(length); size <= len(in) {
		h.Body, h.Tag, h.Clock = in[bodyAt:size], trace.Parse(h.id, h.parent), readlease.Parse(h.clock)
	}
	return h.Request, size, string(h.connection) == api.HeaderProgress && !h.gateway
}

// lowered has the small form of each byte that the name of a tenant or a header may have here, and otherwise 0.
var lowered = func() (table [256]byte) {
	for _, c := range []byte("abcdefghijklmnopqrstuvwxyz0123456789-_") {
		table[c], table[bytes.ToUpper([]byte{c})[0]] = c, c
	}
	return table
}()

func (h *plainHead) cutLine(in []byte) (rest []byte, ok bool) {
	if rest, ok = bytes.CutPrefix(in, []byte("POST ")); !ok {
		return nil, false
	}
	if name, named := bytes.CutPrefix(rest, []byte(tenantPath)); named {
		n := 0
		for n < len(name) && (lowered[name[n]] != 0 || name[n] == api.LeaseSeparator[0]) {
			n++
		}
		if h.Tenant, rest = name[:n], name[n:]; n == 0 {
			return nil, false
		}
	}
	if rest, h.version3 = bytes.CutPrefix(rest, []byte("/v3/pipeline HTTP/1.1\r\n")); h.version3 {
		return rest, true
	}
	return bytes.CutPrefix(rest, []byte("/v2/pipeline HTTP/1.1\r\n"))
}

func (h *plainHead) cutHeader(in []byte) (rest []byte, ok bool) {
	var name [40]byte
	n := 0
	for ; n < min(len(in), len(name)) && lowered[in[n]] != 0; n++ {
		name[n] = lowered[in[n]]
	}
	if rest, ok = bytes.CutPrefix(in[n:], []byte(": ")); !ok || n == 0 {
		return nil, false
	}
	value := rest[:printable(rest)]
	if rest, ok = bytes.CutPrefix(rest[len(value):], []byte("\r\n")); !ok || len(value) == 0 || value[0] == ' ' || value[len(value)-1] == ' ' {
		return nil, false
	}
	return rest, h.note(name[:n], value)
}

// printable counts the leading bytes of b that are ASCII, and no control character.
func printable(b []byte) (n int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(b); n += 8 {
		if w := binary.LittleEndian.Uint64(b[n:]); (w|(w-ones*' ')|(w+ones))&highs != 0 {
			break
		}
	}
	for n < len(b) && ' ' <= b[n] && b[n] <= '~' {
		n++
	}
	return n
}

// note says whether a plain request may have the header.
func (h *plainHead) note(name, value []byte) (ok bool) {
	var field *[]byte
	switch string(name) {
	case "host":
		field = &h.host
	case "content-length":
		field = &h.length
	case "authorization":
		field = &h.Token
	case "idempotency-key":
		field = &h.Key
	case "content-type":
		field = &h.contentType
	case "paddock-user":
		field = &h.User
	case "paddock-stamp":
		field = &h.Stamp
	case "paddock-request-id":
		field = &h.id
	case "traceparent":
		field = &h.parent
	case "paddock-public-url":
		field = &h.publicURL
	case "paddock-clock":
		field = &h.clock
	case "paddock-borrow":
		h.Borrow = true
		return true
	case "paddock-throttled":
		h.Throttled = true
		return true
	case "connection":
		if string(value) != api.HeaderProgress && !bytes.EqualFold(value, []byte("keep-alive")) {
			return false
		}
		field = &h.connection
	case "transfer-encoding", "expect", "origin", "upgrade", "paddock-patience":
		return false
	default:
		h.gateway = h.gateway || isGatewayHeader(name)
		return true
	}
	ok, *field = *field == nil, value
	return ok
}

// appendPlainHead appends what precedes the body of a plain request's answer.
func appendPlainHead(b []byte, a *mux.Answer, length int64, last bool) []byte {
	b = append(append(strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(a.Status), 10), ' '), http.StatusText(a.Status)...)
	b = strconv.AppendInt(append(b, "\r\nContent-Type: "+api.ContentJSON+"\r\nContent-Length: "...), length, 10)
	if a.ID != 0 {
		b = a.ID.Append(append(b, "\r\n"+api.HeaderRequestID+": "...))
	}
	if a.Writer != "" {
		b = strconv.AppendUint(append(b, "\r\n"+api.HeaderTXID+": "...), a.TXID, 10)
		b = strconv.AppendUint(append(b, "\r\n"+api.HeaderLease+": "...), a.Lease, 10)
		b = append(append(b, "\r\n"+api.HeaderWriter+": "...), a.Writer...)
	}
	if a.WriterURL != "" {
		b = append(append(b, "\r\n"+api.HeaderWriterURL+": "...), a.WriterURL...)
	}
	if a.StandbyURLs != "" {
		b = append(append(b, "\r\n"+api.HeaderStandbyURLs+": "...), a.StandbyURLs...)
	}
	if a.Stamp != 0 {
		b = strconv.AppendInt(append(b, "\r\n"+api.HeaderStamp+": "...), a.Stamp, 10)
	}
	if name, value := headerFor(a.Status); name != "" {
		b = append(b, "\r\n"+name+": "+value...)
	}
	if last {
		b = append(b, "\r\nConnection: close"...)
	}
	return append(b, "\r\n\r\n"...)
}
