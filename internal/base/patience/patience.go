// Package patience has how long an SQL request may be kept waiting, if its sender or its token declares that.
package patience

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"time"

	"paddock/internal/base/timing"
)

// Most is the longest patience. A client's key is remembered for twice as long, so a resend still finds its receipt.
// One that a worker has made may be forgotten after a minute. Its resend is then refused as in doubt, and never run (E5).
const Most = 5 * time.Minute

// Extra returns how much longer than usual a request may wait. A patience of 0 is the usual.
func Extra(patience time.Duration) time.Duration { return max(patience-timing.Hold, 0) }

// claim begins the content of a token that declares a patience, in milliseconds. It fills whole groups of base64.
const claim = `{"patience":`

var encodedClaim = []byte(base64.RawURLEncoding.EncodeToString([]byte(claim)))

// OfToken returns the patience that a token declares, or 0. It doesn't check the token, so a proxy can use it too:
// whoever has one could as well ask for that patience in a header.
func OfToken(token []byte) time.Duration {
	_, content, _ := bytes.Cut(token, []byte("."))
	rest, declares := bytes.CutPrefix(content, encodedClaim)
	const enough = 12 // for the longest number, and the comma after it
	if !declares || len(rest) < enough {
		return 0
	}
	text, _ := base64.RawURLEncoding.DecodeString(string(rest[:enough]))
	digits, _, _ := bytes.Cut(text, []byte(","))
	millis, _ := strconv.ParseUint(string(digits), 10, 31)
	return min(time.Duration(millis)*time.Millisecond, Most)
}
