package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/front/audit"
)

// detailOf returns what the audit log keeps of a call's body, which may be cut short: its start, as far as that is
// a JSON object, without the values in its SQL.
func detailOf(body []byte) string {
	if !bytes.HasPrefix(body, []byte("{")) {
		return ""
	}
	var kept []byte
	tokens := json.NewDecoder(bytes.NewReader(body))
	for from, isSQL := int64(0), false; len(kept) < audit.MaxDetail; from = tokens.InputOffset() {
		token, err := tokens.Token()
		if err != nil {
			break
		}
		piece, rest := body[from:tokens.InputOffset()], body[tokens.InputOffset():]
		switch text, isText := token.(string); {
		case isText && bytes.HasPrefix(bytes.TrimSpace(rest), []byte(":")):
			isSQL = strings.EqualFold(text, "sql") || strings.EqualFold(text, "then")
		case isText && isSQL:
			before, _, _ := bytes.Cut(piece, []byte(`"`))
			kept = append(kept, before...)
			piece, _ = json.Marshal(string(sqltext.AppendMasked(nil, []byte(text), audit.MaxDetail))) // a string can't fail
		}
		kept = append(kept, piece...)
	}
	return string(kept[:min(len(kept), audit.MaxDetail)])
}

// auditedText cuts a text that nobody has checked, before it is encoded for the audit log.
func auditedText(text string) string { return text[:min(len(text), audit.MaxDetail)] }

// auditedList does so for the first names of a list, and counts the rest.
func auditedList(names []string, most int) (kept []string) {
	for _, name := range names[:min(len(names), most)] {
		kept = append(kept, auditedText(name))
	}
	if more := len(names) - len(kept); more > 0 {
		kept = append(kept, fmt.Sprintf("and %d more", more))
	}
	return kept
}
