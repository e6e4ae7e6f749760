package websocket

import (
	"fmt"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// Stored SQL belongs to the socket, and a writer's to one stream. So each request leaves with the texts that it uses.

const (
	// A socket may store so many texts, of so many bytes in all. @libsql/client stores 100, of under 15,000 bytes each.
	maxTexts, maxTextBytes = 1024, 4 << 20
	// textOverhead is what a text takes in a socket's map.
	textOverhead = 32

	// A request that would grow by more than maxGrowth stores its texts at the writer, for its own length.
	maxGrowth = 16 << 10
	// A writer takes so many from one stream, of so many bytes in all.
	writersTexts, writersTextBytes = 256, 1<<20 - 4<<10
)

func (s *socket) storeText(m *hrana.Message) *closure {
	switch {
	case s.texts[m.TextID] != nil:
		return closing(codeViolation, "SQL is already stored as %d", m.TextID)
	case len(s.texts) == maxTexts || s.textBytes+len(m.JSON) > maxTextBytes:
		// After an error, @libsql/client would fail every use of that text.
		return closing(codePolicy, "a socket can store %d SQL texts, of %d bytes in all", maxTexts, maxTextBytes)
	case s.texts == nil:
		s.texts = map[int32]*text{}
	}
	s.texts[m.TextID], s.textBytes = s.Memory.share(m.JSON), s.textBytes+len(m.JSON)
	s.acknowledge(m.ID, m.Type)
	return nil
}

func (s *socket) closeText(id int32) {
	if t := s.texts[id]; t != nil {
		delete(s.texts, id)
		s.textBytes -= len(t.json)
		s.Memory.drop(t)
	}
}

// encode returns a message as requests of a pipeline, or as a cursor's batch. If there are several, so many
// come before the client's own, and as many after it.
func (s *socket) encode(m *hrana.Message) (json []byte, padding int, _ *closure) {
	var lent map[int32]bool
	growth := s.growth(m.Uses, nil)
	if growth > maxGrowth && m.Type == hrana.BatchOn {
		lent, json = s.lend(m.Uses)
		growth = s.growth(m.Uses, lent)
	}
	if len(m.JSON)+growth > api.MaxRequestBytes {
		return nil, 0, closing(codeTooLarge, "a request has over %d bytes, with its stored SQL", api.MaxRequestBytes)
	}
	json = append(make([]byte, 0, len(json)+len(m.JSON)+growth+40), json...)
	if m.Type == hrana.OpenCursor {
		return s.appendFilled(json, m, nil), 0, nil
	}
	json = append(append(append(json, `{"type":"`...), m.Type.String()...), '"')
	if m.Field != "" {
		json = s.appendFilled(append(append(append(json, `,"`...), m.Field...), `":`...), m, lent)
	}
	json = append(json, '}')
	for id := range lent {
		json = fmt.Appendf(json, `,{"type":"close_sql","sql_id":%d}`, id)
	}
	return json, len(lent), nil
}

// inPlaceOfID precedes a text. Null means absent throughout Hrana.
const inPlaceOfID = `null,"sql":`

func (s *socket) growth(uses []hrana.Use, lent map[int32]bool) (bytes int) {
	for _, use := range uses {
		if t := s.texts[use.ID]; t != nil && !lent[use.ID] {
			bytes += len(inPlaceOfID) + len(t.json)
		}
	}
	return bytes
}

// lend returns the requests that store texts at the writer.
func (s *socket) lend(uses []hrana.Use) (lent map[int32]bool, json []byte) {
	lent = map[int32]bool{}
	for _, use := range uses {
		if t := s.texts[use.ID]; t != nil && !lent[use.ID] && len(lent) < writersTexts && len(json)+len(t.json) <= writersTextBytes {
			lent[use.ID], json = true, fmt.Appendf(json, `{"type":"store_sql","sql_id":%d,"sql":%s},`, use.ID, t.json)
		}
	}
	return lent, json
}

// appendFilled leaves an unknown id as it is, for the writer to fail its statement.
func (s *socket) appendFilled(b []byte, m *hrana.Message, lent map[int32]bool) []byte {
	at := 0
	for _, use := range m.Uses {
		if t := s.texts[use.ID]; t != nil && !lent[use.ID] {
			b, at = append(append(append(b, m.JSON[at:use.From]...), inPlaceOfID...), t.json...), use.To
		}
	}
	return append(b, m.JSON[at:]...)
}
