package call

import (
	"bytes"
	"cmp"

	"paddock/api"
	"paddock/internal/base/wire"
)

// Author returns that of the request's commit.
func (q *Request) Author() api.Author {
	return api.Author{Token: q.Grant.Source.Token, Subject: cmp.Or(q.Grant.Subject, q.Grant.Source.Subject), User: q.User}
}

// changedSchema begins the author of a commit that the audit log must have. No token's name is a single NUL.
var changedSchema = []byte{1, 0}

// AppendAuthor encodes one onto b, and whether its commit changes the schema. The zero values take no bytes.
func AppendAuthor(b []byte, a api.Author, changesSchema bool) []byte {
	if changesSchema {
		b = append(b, changedSchema...)
	} else if a == (api.Author{}) {
		return b
	}
	return wire.Bytes(wire.Bytes(wire.Bytes(b, a.Token), a.Subject), a.User)
}

// ChangedSchema returns what [AppendAuthor] was told of the schema.
func ChangedSchema(author []byte) bool { return bytes.HasPrefix(author, changedSchema) }

// ReadAuthor decodes what [AppendAuthor] has appended.
func ReadAuthor(b []byte) (api.Author, error) {
	if len(b) == 0 {
		return api.Author{}, nil
	}
	r := wire.NewReader(bytes.TrimPrefix(b, changedSchema))
	return api.Author{Token: r.Text(), Subject: r.Text(), User: r.Text()}, r.Close()
}
