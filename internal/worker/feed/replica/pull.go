package replica

import (
	"math"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"paddock/api"
)

// The fields of a pull, of its answer's header, and of each page.
const (
	pullWants, pullHas, pullWait, pullOnly            = 2, 3, 4, 5
	headerRevision, headerSize, headerRaw, headerKind = 1, 2, 3, 8
	pageID, pageBytes                                 = 1, 2
)

// A Pull asks for the pages that differ between two revisions.
type Pull struct {
	Has   string          // empty if the replica has nothing
	Wants string          // empty for the latest
	Wait  time.Duration   // for something new
	Only  *roaring.Bitmap // unless nil, the pages that it wants, counting from 0
}

// ReadsHistory says whether the replica fetches its pages in parts, and so will ask for them as they once were.
func (p Pull) ReadsHistory() bool { return p.Wants != "" || p.Only != nil }

// Among returns those of Only that a database of so many pages has, counting from 1.
func (p Pull) Among(pages uint32) *roaring.Bitmap {
	numbers := roaring.New()
	for id := range roaring.Values(p.Only) {
		if id >= pages {
			break
		}
		numbers.Add(id + 1)
	}
	return numbers
}

// ParsePull reads the body of POST /pull-updates.
func ParsePull(b []byte) (p Pull, _ error) {
	for len(b) > 0 {
		field, kind, n := protowire.ConsumeField(b)
		if n < 0 {
			return p, api.Errorf(api.BadRequest, "the body isn't a pull in protobuf: %v", protowire.ParseError(n))
		}
		_, _, tag := protowire.ConsumeTag(b)
		if err := p.set(field, kind, b[tag:n]); err != nil {
			return p, api.Errorf(api.BadRequest, "the pull's set of pages is damaged: %v", err)
		}
		b = b[n:]
	}
	if p.Has != "" && p.Wants != "" {
		return p, api.Errorf(api.BadRequest, "a replica that has a revision can only ask for the latest")
	}
	return p, nil
}

func (p *Pull) set(field protowire.Number, kind protowire.Type, value []byte) error {
	if field == pullWait && kind == protowire.VarintType {
		millis, _ := protowire.ConsumeVarint(value)
		p.Wait = time.Duration(min(millis, math.MaxUint32)) * time.Millisecond
	}
	switch text, _ := protowire.ConsumeBytes(value); {
	case kind != protowire.BytesType || len(text) == 0:
	case field == pullWants:
		p.Wants = string(text)
	case field == pullHas:
		p.Has = string(text)
	case field == pullOnly:
		ids := roaring.New()
		if err := ids.UnmarshalBinary(text); err != nil {
			return err
		}
		p.Only = ids
		return ids.Validate()
	}
	return nil
}

// AppendHeader begins the answer to a pull.
func AppendHeader(b []byte, revision string, pages uint32) []byte {
	const ofPages = 1 // and not of a logical log
	header := appendBytes(nil, headerRevision, []byte(revision))
	header = appendBytes(appendNumber(header, headerSize, pages), headerRaw, nil)
	return protowire.AppendBytes(b, appendNumber(header, headerKind, ofPages))
}

// AppendPage appends a page, which counts from 1, to that answer.
func AppendPage(b []byte, number uint32, page []byte) []byte {
	size := protowire.SizeTag(pageID) + protowire.SizeVarint(uint64(number-1)) + protowire.SizeTag(pageBytes) + protowire.SizeBytes(len(page))
	return appendBytes(appendNumber(protowire.AppendVarint(b, uint64(size)), pageID, number-1), pageBytes, page)
}

func appendNumber(b []byte, field protowire.Number, value uint32) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(value))
}

func appendBytes(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}
