package core

import "regexp"

// These are like those of corrections.go, for JSON.

// keepBinaryJSON and keepTextJSON give json_each a copy of its argument, whose register a RIGHT JOIN may use again.

func (m *machine) keepBinaryJSON(value, json int32) int32 {
	isBinary := m._jsonArgIsJsonb(value, json)
	if isBinary != 0 && m._jsonBlobMakeEditable(json, 0) == 0 {
		panic(ErrNoMemory)
	}
	return isBinary
}

func (m *machine) keepTextJSON(json, context int32) int32 {
	size := m.get32(json + jsonTextSize)
	text := m._sqlite3RCStrNew(int64(size))
	if text == 0 {
		panic(ErrNoMemory)
	}
	copy(m.bytes(text, size), m.bytes(m.get32(json+jsonText), size))
	m.memory[text+size], m.memory[json+jsonOwnsText] = 0, 1
	m.set32(json+jsonText, text)
	return m._jsonConvertTextToBlob(json, context)
}

var badHexEscape = regexp.MustCompile(`(?s)\\(x.?|u.{0,3})[^[:xdigit:]]`)

// checkEscape reads an escape in JSONB, for json_valid.
func (m *machine) checkEscape(text, size, character int32) int32 {
	const invalid = 0x99999 // JSON_INVALID_CHAR
	length := m._jsonUnescapeOneChar(text, size, character)
	if badHexEscape.Match(m.bytes(text, length)) {
		m.set32(character, invalid)
	}
	return length
}
