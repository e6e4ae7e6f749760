package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"paddock/api"
)

const format = 1

// A file is what storage has of one batch.
type file struct {
	Format int             `json:"format"`
	Events json.RawMessage `json:"events"`
	// Sum is the checksum of the events' text. Releases up to 0.6.0 write none, and ignore it.
	Sum *uint64 `json:"sum"`
}

func encodeFile(events []api.AuditEvent) []byte {
	list, _ := json.Marshal(events) // package api's types always encode
	text, _ := json.Marshal(file{format, list, new(xxh3.Hash(list))})
	return slices.Clone(s2.Encode(nil, text)) // without the encoder's spare room
}

func decodeFile(data []byte) (events []api.AuditEvent, _ error) {
	var f file
	text, err := s2.Decode(nil, data)
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	switch {
	case err != nil:
		return nil, err
	case f.Format != format:
		return nil, fmt.Errorf("it has format %d, and not %d", f.Format, format)
	case f.Sum != nil && *f.Sum != xxh3.Hash(f.Events):
		return nil, errors.New("its checksum is wrong")
	}
	err = json.Unmarshal(f.Events, &events)
	return events, err
}
