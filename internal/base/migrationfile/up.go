// Package migrationfile reads migrations as the common tools write them. It keeps what applies a
// change, leaves out what undoes one, and refuses whatever could be either.
package migrationfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"paddock/internal/base/sqltext"
)

// A marker is what a comment says about the SQL after it.
type marker int

const (
	prose       marker = iota
	up                 // a tool's own mark
	down               // likewise
	wordUp             // the bare word, on a line of its own
	wordDown           // likewise
	wordUndo           // a word that people put above the way back, and that no tool reads
	unsupported        // it changes how the tool runs the file
)

var toolMarkers = []struct {
	text *regexp.Regexp
	is   marker
}{
	// goose, sql-migrate, dbmate, Play and Atlas; then MyBatis and tern too.
	{regexp.MustCompile(`^(\+\s*(goose|migrate)\s+up\b|migrate:\s*up(\s+transaction:\S+)?$|!ups$|migration\.sql --$)`), up},
	{regexp.MustCompile(`^(\+\s*(goose|migrate)\s+down\b|migrate:\s*down\b|!downs$|down\.sql --$|//\s*@undo$|create above / drop below)`), down},
	{regexp.MustCompile(`^(\+\s*goose\s+envsub\s+on|atlas:(checkpoint|delimiter|import)|checks(/\S+)?\.sql --$|preconditions\b.*:|changeset\s.*\b(dbms|context|contextfilter|labels|ignore|runalways|runonchange):)`), unsupported},
}

func markerOf(comment string, ownLine bool) marker {
	text := strings.ToLower(strings.Join(strings.Fields(strings.TrimLeft(comment, "-")), " "))
	for _, m := range toolMarkers {
		if m.text.MatchString(text) {
			return m.is
		}
	}
	if !ownLine {
		return prose
	}
	word := strings.TrimFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	switch strings.TrimPrefix(strings.TrimSuffix(word, " migration"), "migrate ") {
	case "up":
		return wordUp
	case "down":
		return wordDown
	case "undo", "rollback", "revert":
		return wordUndo
	}
	return prose
}

// Up returns the part of a file that applies its change, with LF line ends and no BOM. It changes
// nothing else, so Up of the result is the result.
func Up(file string) (string, error) {
	if !utf8.ValidString(file) || strings.ContainsRune(file, 0) {
		return "", errors.New("it isn't UTF-8 text, or has a NUL byte; save it as UTF-8")
	}
	r := upReader{line: 1, ownLine: true}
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
	return r.kept.String(), nil
}

// An upReader keeps the pieces of a file that lie outside its down sections.
type upReader struct {
	kept    strings.Builder
	line    int
	ownLine bool   // only space precedes the next piece on its line
	section marker // prose until the first mark, and then up or down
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
	case !blank && !strings.ContainsAny(piece[:1], "'\"`[") && strings.ContainsFunc(piece, unicode.IsSpace):
		err = fmt.Errorf("%+q has a non-breaking or other special space, which SQLite takes for a letter; use plain spaces", piece)
	case !blank && r.doubt != "":
		err = fmt.Errorf("the SQL after %q may be there to undo the migration; remove that SQL, or reword the comment", r.doubt)
	case !blank:
		r.hasSQL = true
	}
	if r.section != down {
		r.kept.WriteString(piece)
	}
	r.ownLine = strings.HasSuffix(piece, "\n") || r.ownLine && strings.TrimSpace(piece) == ""
	return err
}

func (r *upReader) comment(text string) error {
	m := markerOf(text, r.ownLine)
	switch {
	case m == up && r.section == prose && r.hasSQL:
		return fmt.Errorf("there is SQL before %q; move it below that line, or remove it", text)
	case m == up, m == wordUp && (r.section == down || !r.hasSQL):
		r.section, r.hasUp = up, true
	case m == down, m == wordDown && r.section != prose:
		r.section = down
	case r.section == down:
	case m == wordDown, m == wordUndo:
		r.doubt = text
	case m == unsupported:
		return fmt.Errorf("the directive %q isn't supported; write the migration as plain SQL", text)
	}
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

// withLF turns CRLF and CR line ends into LF, since SQLite ends a comment only there. A kind of line
// end that the file has only inside quotes is data, and stays.
func withLF(sql []byte) []byte {
	if bytes.IndexByte(sql, '\r') < 0 {
		return sql
	}
	var crlf, cr bool
	for rest := sql; len(rest) > 0; {
		n, blank := sqltext.Piece(rest)
		if bytes.HasPrefix(rest, []byte("\r\n")) {
			n = 2
		}
		if blank {
			pairs := bytes.Count(rest[:n], []byte("\r\n"))
			crlf, cr = crlf || pairs > 0, cr || bytes.Count(rest[:n], []byte("\r")) > pairs
		}
		rest = rest[n:]
	}
	if crlf {
		sql = bytes.ReplaceAll(sql, []byte("\r\n"), []byte("\n"))
	}
	if cr {
		sql = bytes.ReplaceAll(sql, []byte("\r"), []byte("\n"))
	}
	return sql
}
