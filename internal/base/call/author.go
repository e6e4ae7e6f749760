package call

import (
	"cmp"

	"paddock/api"
	"paddock/internal/base/wire"
)

// Author returns that of the request's commit.
func (q *Request) Author() api.Author {
	return api.Author{Token: q.Grant.Source.Token, Subject: cmp.Or(q.Grant.Subject, q.Grant.Source.Subject), User: q.User}
}

// AppendAuthor encodes one onto b. The zero Author takes no bytes.
func AppendAuthor(b []byte, a api.Author) []byte {
	if a == (api.Author{}) {
		return b
	}
	return wire.Bytes(wire.Bytes(wire.Bytes(b, a.Token), a.Subject), a.User)
}

// ReadAuthor decodes what [AppendAuthor] has appended.
func ReadAuthor(b []byte) (api.Author, error) {
	if len(b) == 0 {
		return api.Author{}, nil
	}
	r := wire.NewReader(b)
	return api.Author{Token: r.Text(), Subject: r.Text(), User: r.Text()}, r.Close()
}
