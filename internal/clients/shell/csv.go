package shell

import (
	"bufio"
	"errors"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/base/textfile"
)

// This doesn't use encoding/csv, which can't tell the empty text from NULL, and changes the line ends inside a field.

const byteOrderMark = "\ufeff"

func csvField(v any) string {
	field := text(v)
	if v == "" || strings.ContainsAny(field, ",;\t\"\r\n") || field != strings.TrimSpace(field) {
		return quoteCSV(field)
	}
	return field
}

func quoteCSV(field string) string { return `"` + strings.ReplaceAll(field, `"`, `""`) + `"` }

var (
	formula        = regexp.MustCompile(`^\s*[-+=@]|^[\t\r]`)
	negativeNumber = regexp.MustCompile(`^-\d+(\.\d+)?$`)
	// A spreadsheet that splits at semicolons or tabs takes no quote after a comma for a field's start. So to it these begin cells.
	innerFormula = regexp.MustCompile(`([;\t\r\n])([ \f"]*[-+=@])`)
)

// spreadsheetField puts an apostrophe before text that would be run as a formula.
func spreadsheetField(v any) string {
	if s, is := v.(string); is {
		if formula.MatchString(s) && !negativeNumber.MatchString(s) {
			s = "'" + s
		}
		v = innerFormula.ReplaceAllString(s, "$1'$2")
	}
	return csvField(v)
}

// spreadsheetLine returns a row's fields. To a spreadsheet that doesn't split at commas, a line that begins with a
// negative number is one formula, so its texts are quoted, which makes them strings there.
func spreadsheetLine(values []any) []string {
	fields := cells(values, spreadsheetField)
	for i := 1; i < len(fields) && strings.HasPrefix(fields[0], "-"); i++ {
		if _, is := values[i].(string); is && !strings.HasPrefix(fields[i], `"`) {
			fields[i] = quoteCSV(fields[i])
		}
	}
	return fields
}

// A csvReader reads records. Its input is UTF-8, or UTF-16 with a byte order mark.
type csvReader struct {
	in   *bufio.Reader
	line int // on which the last record began
	next int
	// otherSeparator says that the last record has a semicolon or a tab outside quotes.
	otherSeparator bool
}

func newCSVReader(in io.Reader) *csvReader {
	return &csvReader{in: bufio.NewReader(textfile.NewReader(in)), next: 1}
}

var (
	errCSVEncoding = errors.New(`the file is not UTF-8: save it as "CSV UTF-8"`)
	errCSVQuote    = errors.New("a field in quotes must end with a quote, before a comma or the line's end")
	errCSVLong     = errors.New("the record is too long: is a quote missing?")
)

// record returns nil for each field that is empty and has no quotes, and a string for any other. At the end it returns io.EOF.
func (r *csvReader) record() (fields []any, _ error) {
	r.line, r.otherSeparator = r.next, false
	if _, err := r.in.Peek(1); err != nil {
		return nil, err
	}
	var field []byte
	quoted, inside := false, false
	for range api.MaxRequestBytes {
		c, err := r.in.ReadByte()
		switch {
		case err != nil && err != io.EOF:
			return nil, err
		case err != nil && inside:
			return nil, errCSVQuote
		case inside && c == '"' && !r.skip('"'):
			inside = false
		case inside:
			if field = append(field, c); c == '\n' {
				r.next++
			}
		case err != nil || c == ',' || c == '\n' || c == '\r':
			if !utf8.Valid(field) {
				return nil, errCSVEncoding
			}
			if fields = append(fields, nil); quoted || len(field) > 0 {
				fields[len(fields)-1] = string(field)
			}
			if field, quoted = field[:0], false; c != ',' {
				_ = c == '\r' && r.skip('\n')
				r.next++
				return fields, nil
			}
		case quoted:
			return nil, errCSVQuote
		case c == '"' && len(field) == 0:
			quoted, inside = true, true
		default:
			field, r.otherSeparator = append(field, c), r.otherSeparator || c == ';' || c == '\t'
		}
	}
	return nil, errCSVLong
}

func (r *csvReader) skip(c byte) bool {
	next, _ := r.in.Peek(1) // the next read fails likewise
	if len(next) == 1 && next[0] == c {
		_, _ = r.in.Discard(1)
		return true
	}
	return false
}
