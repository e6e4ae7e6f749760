package main

import (
	"regexp"
	"strings"
)

// Upstream checks each access to memory against the length of a slice, and fetches that slice again
// after each call. Package core reserves all the addresses that the code can form, so the hardware
// checks instead, and the memory never moves.

// access matches the start of a load or store, up to its address. Only addresses of this form are
// known to lie within the reservation: 32 bits, and perhaps a constant.
var (
	access     = regexp.MustCompile(`(load|store)(16|32|64)\((mem|m\.memory), |(\bmem|\(m\.memory\))\[`)
	address    = regexp.MustCompile(`^uint64\((uint32\(.*\)|\d{1,9}|0x[[:xdigit:]]{1,8})\)(\+(\d{1,6}|0x[[:xdigit:]]{1,5}))?$`)
	refetch    = regexp.MustCompile(`\n\s*mem = m\.memory\n`)
	bulk       = regexp.MustCompile(`(memory_\w+\()mem\b`)
	smallConst = regexp.MustCompile(`\bi(32|64)\((\d{1,2})\)`)
)

// unchecked rewrites the accesses in one of SQLite's functions.
func unchecked(code string) string {
	code = refetch.ReplaceAllString(code, "\n")
	code = bulk.ReplaceAllString(code, "${1}m.memory")
	code = smallConst.ReplaceAllString(code, "int$1($2)")
	code = rewriteAccesses(code)
	declaration := "mem := m.base\n"
	if !strings.Contains(code, "(mem, ") {
		declaration = ""
	}
	return strings.Replace(code, "mem := m.memory\n", declaration, 1)
}

func rewriteAccesses(code string) string {
	var out strings.Builder
	for {
		at := access.FindStringSubmatchIndex(code)
		if at == nil {
			return out.String() + code
		}
		start, kind, base := code[at[0]:at[1]], "byte", "mem"
		if at[4] >= 0 {
			kind = "uint" + code[at[4]:at[5]]
		}
		if strings.Contains(start, "m.memory") {
			base = "m.base"
		}
		out.WriteString(code[:at[0]])
		var place string
		place, code = argument(code[at[1]:])
		if !address.MatchString(place) {
			panic("an address of unknown form: " + place)
		}
		out.WriteString("*(*" + kind + ")(unsafe.Add(" + base + ", " + rewriteAccesses(place) + "))")
		if strings.HasPrefix(start, "store") {
			var value string
			value, code = argument(code)
			out.WriteString(" =" + rewriteAccesses(value))
		}
	}
}

// argument cuts code at the comma or closing bracket that ends its first expression.
func argument(code string) (expression, rest string) {
	depth := 0
	for i, c := range code {
		switch {
		case c == '(' || c == '[':
			depth++
		case depth == 0 && (c == ',' || c == ')' || c == ']'):
			return code[:i], code[i+1:]
		case c == ')' || c == ']':
			depth--
		}
	}
	panic("unbalanced brackets")
}
