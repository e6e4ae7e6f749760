package engine

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/pages/sqlitefile"
)

// Quoted is what a script has in double quotes that may not be a name.
type Quoted struct {
	Words []string `json:"words,omitempty"` // that name no column
	// Unchecked is the error of the first statement with double quotes that failed for another reason, and so may have more.
	Unchecked string `json:"unchecked,omitempty"`
}

// FindQuoted runs scripts in turn on an empty database. Where a word in double quotes names no column, it notes
// that and goes on as if the word were a string, so that one run finds them all.
func (e *Engine) FindQuoted(ctx context.Context, scripts []string) ([]Quoted, error) {
	found, empty := make([]Quoted, len(scripts)), sqlitefile.Empty()
	_, err := e.Edit(ctx, io.NewSectionReader(bytes.NewReader(empty), 0, int64(len(empty))), func(query func(string) ([][]any, error)) error {
		for i, script := range scripts {
			for stmt, rest := sqltext.Cut([]byte(script)); stmt != nil; stmt, rest = sqltext.Cut(rest) {
				if err := found[i].try(query, string(stmt)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return found, err
}

func (q *Quoted) try(query func(string) ([][]any, error), stmt string) error {
	_, err := query(stmt)
	if word, is := alter.QuotedText(err); is {
		if !slices.Contains(q.Words, word) {
			q.Words = append(q.Words, word)
		}
		if mended := alter.AsText(stmt, word); mended != stmt {
			return q.try(query, mended)
		}
	}
	failure, own := errors.AsType[*sqlcall.Error](err)
	if !own {
		return err
	}
	if q.Unchecked == "" && alter.QuotesWords(stmt) {
		q.Unchecked = failure.Message
	}
	return nil
}
