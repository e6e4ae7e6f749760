package core

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// functions are those of SQL that are written in Go. One that sets no result returns NULL.
var functions = [...]struct {
	name          string
	args          int32
	deterministic bool
	call          func(m *machine, context, arg int32)
}{
	{"base64", 1, true, (*machine).base64},
	{"uuid4", 0, false, (*machine).uuid4},
	{"gen_random_uuid", 0, false, (*machine).uuid4},
	{"uuid7", 0, false, (*machine).uuid7},
	{"uuid7", 1, false, (*machine).uuid7At},
	{"uuid_str", 1, true, (*machine).uuidText},
	{"uuid_blob", 1, true, (*machine).uuidBlob},
	{"uuid7_timestamp_ms", 1, true, (*machine).uuid7Time},
}

func (m *machine) addFunctions() {
	m.replaceRegexp()
	for i, f := range functions {
		name := m.newString(f.name)
		m.Xsqlite3_create_function_go(m.db, name, f.args, bit(f.deterministic)*deterministic, int32(i+1))
		m.Xsqlite3_free(name)
	}
}

func (m *machine) callFunction(context, handle, count, args int32) {
	var arg int32
	if count > 0 {
		arg = m.get32(args)
	}
	functions[handle-1].call(m, context, arg)
}

func (m *machine) blobOf(value int32) []byte {
	return m.bytes(m.Xsqlite3_value_blob(value), m.Xsqlite3_value_bytes(value))
}

func (m *machine) textOf(value int32) []byte {
	return m.bytes(m.Xsqlite3_value_text(value), m.Xsqlite3_value_bytes(value))
}

// base64 encodes a blob, or decodes as much of a text as is valid.
func (m *machine) base64(context, arg int32) {
	switch m.Xsqlite3_value_type(arg) {
	case nullType:
	case blobType:
		blob := m.blobOf(arg)
		size := base64.StdEncoding.EncodedLen(len(blob))
		text := m.allocate(size + 1)
		room := m.bytes(text, int32(size+1))
		base64.StdEncoding.Encode(room, blob)
		room[size] = 0
		m.Xsqlite3_result_text_go(context, text, int64(size))
	case textType:
		text := bytes.TrimRight(bytes.Trim(m.textOf(arg), " \t\n\v\f\r"), "=")
		room := base64.RawStdEncoding.DecodedLen(len(text))
		blob := m.allocate(room + 1)
		size, _ := base64.RawStdEncoding.Decode(m.bytes(blob, int32(room)), text)
		m.Xsqlite3_result_blob_go(context, blob, int64(size))
	default:
		message := m.newString("base64: accepts only blob or text")
		m.Xsqlite3_result_error(context, message, -1)
		m.Xsqlite3_free(message)
	}
}

// A uuid is laid out as in RFC 9562. The functions on it are those that Turso has.
type uuid [16]byte

const uuidTimeBits = 48

func (m *machine) uuid4(context, _ int32) { m.returnUUID(context, m.randomUUID(4)) }
func (m *machine) uuid7(context, _ int32) { m.returnUUID7(context, m.now().UnixMilli()) }

func (m *machine) uuid7At(context, arg int32) {
	if seconds := m.Xsqlite3_value_int64(arg); m.Xsqlite3_value_numeric_type(arg) == integerType && uint64(seconds) <= 1<<uuidTimeBits/1000 {
		m.returnUUID7(context, seconds*1000)
	}
}

func (m *machine) uuidText(context, arg int32) {
	if id, ok := m.uuidOf(arg); ok {
		m.returnUUID(context, id)
	}
}

func (m *machine) uuidBlob(context, arg int32) {
	if id, ok := m.uuidOf(arg); ok {
		m.Xsqlite3_result_blob_go(context, m.newString(string(id[:])), int64(len(id)))
	}
}

func (m *machine) uuid7Time(context, arg int32) {
	if id, ok := m.uuidOf(arg); ok && id[6]>>4 == 7 {
		m.Xsqlite3_result_int64(context, int64(binary.BigEndian.Uint64(id[:])>>(64-uuidTimeBits)))
	}
}

func (m *machine) randomUUID(version byte) (id uuid) {
	room := m.push()
	m.random(int32(len(id)), room)
	id = uuid(m.bytes(room, int32(len(id))))
	m.pop()
	id[6], id[8] = version<<4|id[6]&0x0f, 0x80|id[8]&0x3f
	return id
}

func (m *machine) returnUUID7(context int32, milliseconds int64) {
	id := m.randomUUID(7)
	binary.BigEndian.PutUint64(id[:], uint64(milliseconds)<<(64-uuidTimeBits)|uint64(binary.BigEndian.Uint16(id[6:])))
	m.returnUUID(context, id)
}

func (m *machine) returnUUID(context int32, id uuid) {
	text := fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	m.Xsqlite3_result_text_go(context, m.newString(text), int64(len(text)))
}

// uuidOf reads a blob of 16 bytes, or 16 pairs of hexadecimal digits. Those may be in braces, and each may follow a hyphen.
func (m *machine) uuidOf(value int32) (id uuid, ok bool) {
	if m.Xsqlite3_value_type(value) == blobType {
		blob := m.blobOf(value)
		copy(id[:], blob)
		return id, len(blob) == len(id)
	}
	text := bytes.TrimSuffix(bytes.TrimPrefix(m.textOf(value), []byte("{")), []byte("}"))
	for i := range id {
		text = bytes.TrimPrefix(text, []byte("-"))
		if n, _ := hex.Decode(id[i:], text[:min(2, len(text))]); n != 1 {
			return id, false
		}
		text = text[2:]
	}
	return id, len(text) == 0
}
