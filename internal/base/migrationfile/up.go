// Package migrationfile reads migrations as the common tools write them. It keeps what applies a
// change, leaves out what undoes one, and refuses whatever could be either.
package migrationfile

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"paddock/internal/base/sqltext"
)

// Up returns the part of a file that applies its change, with LF line ends and no BOM. It changes
// nothing else, so Up of the result is the result.
func Up(file string) (string, error) { return upHalf(file, false) }

// upHalf is Up. If the file is known to be a tool's, no bare word is a mark.
func upHalf(file string, isTools bool) (string, error) {
	if !utf8.ValidString(file) || strings.ContainsRune(file, 0) {
		return "", errors.New("it isn't UTF-8 text, or has a NUL byte; save it as UTF-8")
	}
	r := upReader{line: 1, ownLine: true, noWords: isTools}
	for rest := withLF([]byte(strings.TrimLeft(file, "\uFEFF"))); len(rest) > 0; {
		n, blank := sqltext.Piece(rest)
		if err := r.take(string(rest[:n]), blank); err != nil {
			return "", fmt.Errorf("line %d: %w", r.line, err)
		}
		r.line += bytes.Count(rest[:n], []byte("\n"))
		rest = rest[n:]
	}
	if r.section == down && !r.hasSQL && !r.hasUp {
		return "", errors.New("it has only the half that undoes a migration")
	}
	rewritten := r.code.String()
	if r.tool == "tern" { // whose templates can switch SQL on and off from within comments
		rewritten = r.kept.String()
	}
	for _, sign := range rewrittenBy[r.tool] {
		if strings.Contains(rewritten, sign) {
			return "", fmt.Errorf("it has %q, which %s may replace before it runs a file; write the migration as plain SQL, without that tool's marks and its down half", sign, r.tool)
		}
	}
	return r.kept.String(), nil
}

// rewrittenBy has each tool's escapes, and the starts of its placeholders.
var rewrittenBy = map[string][]string{"Play": {";;", "${"}, "MyBatis": {"${"}, "tern": {"{{"}}

// An upReader keeps the pieces of a file that lie outside its down sections.
type upReader struct {
	kept    strings.Builder
	code    strings.Builder // the same, with a space for each comment
	line    int
	ownLine bool   // only space precedes the next piece on its line
	section marker // prose until the first mark, and then up or down
	tool    string // whose marks the file has
	noWords bool   // a bare "-- Up" is no mark here
	byWord  bool   // a bare "-- Down" began the down section
	hasUp   bool
	hasSQL  bool   // among what is kept
	doubt   string // a comment after which SQL may be meant either way
}

func (r *upReader) take(piece string, blank bool) (err error) {
	switch {
	case strings.HasPrefix(piece, "--"):
		err = r.comment(strings.TrimSpace(piece))
	case r.section == down:
	case unclosed(piece):
		err = fmt.Errorf("%.1s opens a comment or a quotation that never ends", piece)
	case strings.HasPrefix(piece, "/*"):
		if m, _ := markerOf(strings.Trim(piece, "/*"), r.ownLine); m == wordDown || m == wordUndo {
			r.doubt = piece
		}
	case !blank && !strings.ContainsAny(piece[:1], "'\"`[") && strings.ContainsFunc(piece, unicode.IsSpace):
		err = fmt.Errorf("%+q has a non-breaking or other special space, which SQLite takes for a letter; use plain spaces", piece)
	case !blank && r.doubt != "":
		err = fmt.Errorf("the SQL after %q may be there to undo the migration; remove that SQL, or reword the comment", r.doubt)
	case !blank:
		r.hasSQL = true
	}
	if r.section != down {
		r.kept.WriteString(piece)
		if blank {
			r.code.WriteByte(' ')
		} else {
			r.code.WriteString(piece)
		}
	}
	r.ownLine = strings.HasSuffix(piece, "\n") || r.ownLine && strings.TrimSpace(piece) == ""
	return err
}

func (r *upReader) comment(text string) error {
	m, tool := markerOf(text, r.ownLine)
	switch {
	case m == up, m == down, m == soleDown:
		return r.toolMark(text, m, tool)
	case m == garbled:
		return fmt.Errorf("%q is nearly a mark of an up or a down half; write the mark alone, or reword the comment", text)
	case r.byWord && (m == wordUp || m == wordDown):
		return fmt.Errorf("%q follows a bare Down, so it is unclear which comments mark the halves; reword those that don't", text)
	case r.section == down:
	case m == wordUp && !r.noWords && !r.hasUp && !r.hasSQL:
		r.section, r.hasUp = up, true
	case m == wordUp, m == toolsOwn:
		r.noWords = true
	case m == wordDown && !r.noWords && r.hasUp:
		r.section, r.byWord = down, true
	case m == wordDown, m == wordUndo, m == likeUndo && r.hasUp && r.tool == "":
		r.doubt = text
	case m == unsupported:
		return fmt.Errorf("the directive %q isn't supported; write the migration as plain SQL", text)
	}
	return nil
}

func (r *upReader) toolMark(text string, m marker, tool string) error {
	switch {
	case r.byWord || r.tool != "" && r.tool != tool:
		return fmt.Errorf("%q is a mark of %s, and the file has marks of another kind; keep one kind", text, tool)
	case m == up && r.tool == "" && r.hasSQL:
		return fmt.Errorf("there is SQL before %q; move it below that line, or remove it", text)
	case m == down && r.tool == "" && r.hasSQL:
		return fmt.Errorf("%q has no matching up mark; add one, or reword the comment", text)
	case m == up:
		r.section, r.hasUp = up, true
	default:
		r.section = down
	}
	r.tool, r.noWords = tool, true
	return nil
}

func unclosed(piece string) bool {
	switch piece[0] {
	case '/':
		return len(piece) > 1 && !strings.HasSuffix(piece[2:], "*/")
	case '[':
		return !strings.HasSuffix(piece, "]")
	case '\'', '"', '`':
		return !strings.HasSuffix(piece[1:], piece[:1])
	}
	return false
}

// withLF turns CRLF and CR line ends into LF, since SQLite ends a comment only there. Inside quotes
// it does so only for the kind that ends every other line: any other is data, and stays.
func withLF(sql []byte) []byte {
	if bytes.IndexByte(sql, '\r') < 0 {
		return sql
	}
	ends := map[string]bool{}
	for piece, blank := range pieces(sql) {
		if blank {
			for _, end := range lineEnd.FindAll(piece, -1) {
				ends[string(end)] = true
			}
		}
	}
	out := make([]byte, 0, len(sql))
	for piece, blank := range pieces(sql) {
		out = append(out, lineEnd.ReplaceAllFunc(piece, func(end []byte) []byte {
			if blank || len(ends) == 1 && ends[string(end)] {
				return []byte("\n")
			}
			return end
		})...)
	}
	return out
}

var lineEnd = regexp.MustCompile(`\r\n?|\n`)

// pieces cuts SQL as [sqltext.Piece] does, except that CRLF is one piece, and CR ends a comment too.
func pieces(sql []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for rest := sql; len(rest) > 0; {
			n, blank := sqltext.Piece(rest)
			if bytes.HasPrefix(rest, []byte("\r\n")) {
				n = 2
			} else if cr := bytes.IndexByte(rest[:n], '\r'); cr > 0 && bytes.HasPrefix(rest, []byte("--")) {
				n = cr
			}
			if !yield(rest[:n], blank) {
				return
			}
			rest = rest[n:]
		}
	}
}
