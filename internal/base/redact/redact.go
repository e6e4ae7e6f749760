// Package redact keeps tokens out of logs. A caller may put one anywhere in a request, such as in place of a name.
package redact

import (
	"regexp"

	"paddock/api"
)

// token matches an admin or named token, and a JWT, also if the end is cut off.
var token = regexp.MustCompile(api.AdminTokenPrefix + `n?\d+-[\w-]+|eyJ[\w-]+\.eyJ[\w-]*(\.[\w-]*)?`)

// Tokens returns text without whatever looks like a token.
func Tokens(text string) string { return token.ReplaceAllLiteralString(text, "(token)") }
