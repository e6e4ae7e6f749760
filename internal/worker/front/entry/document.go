package entry

import (
	"bytes"
	"context"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/timing"
	"paddock/internal/worker/admit"
)

// A document is the JSON of a call other than SQL. Go's decoder takes many times its size, and most for short values.
// So a large one travels to the disk, where its values are counted, and is read only once there is memory to decode it.
const (
	// MaxValues is how many a document may have. The longest list of tenants has far fewer, and so has the largest cluster record.
	MaxValues = 1 << 19
	// What decoding takes. TestDecodingTakesNoMoreThanItsClaim measures it.
	perByte, perValue = 12, 512
	// documentMemory is shared by those that are being decoded. One at a time may be larger.
	documentMemory = 32 << 20
)

// A Document has been let in. Its memory is for the text, and for what that is decoded into.
type Document struct {
	Text   []byte
	Memory *admit.Claim // nil for a small one
}

// ReadDocument reads one of up to limit bytes. The caller must release its memory.
func (e *Entry) ReadDocument(ctx context.Context, from io.Reader, limit int64) (Document, error) {
	start, err := io.ReadAll(io.LimitReader(from, admit.SmallBody+1))
	if err != nil {
		return Document{}, call.Unreadable(err)
	} else if len(start) <= admit.SmallBody {
		return Document{Text: start}, nil
	}
	file, err := e.newSpoolFile("")
	if err != nil {
		return Document{}, diskError(err)
	}
	defer file.Close()
	var count valueCounter
	size, err := file.fill(io.TeeReader(io.MultiReader(bytes.NewReader(start), from), &count), limit)
	switch {
	case size > limit:
		return Document{}, api.Errorf(api.TooLarge, "the body is over the limit of %d bytes", limit)
	case err != nil:
		return Document{}, err
	case count.values > MaxValues:
		return Document{}, api.Errorf(api.TooLarge, "the body has over %d values", MaxValues)
	}
	memory := e.documents.Claim("")
	if memory.Await(perByte*size+perValue*count.values, timing.Hold, ctx.Err) != nil {
		memory.Release() // it may have been granted just then
		return Document{}, api.Errorf(api.Overloaded, "the call found no memory for its body within %v", timing.Hold)
	}
	text := make([]byte, size)
	if _, err := io.ReadFull(file, text); err != nil {
		memory.Release()
		return Document{}, diskError(err)
	}
	return Document{Text: text, Memory: memory}, nil
}

// A valueCounter counts the values within JSON's lists and objects, as that goes by. An empty one counts as having one.
type valueCounter struct {
	values          int64
	inText, escaped bool
}

func (v *valueCounter) Write(piece []byte) (int, error) {
	for _, c := range piece {
		switch {
		case v.escaped:
			v.escaped = false
		case c == '"':
			v.inText = !v.inText
		case v.inText:
			v.escaped = c == '\\'
		case c == ',', c == '[', c == '{':
			v.values++
		}
	}
	return len(piece), nil
}
