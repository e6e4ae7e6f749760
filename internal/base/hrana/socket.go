package hrana

import (
	"encoding/json"
	"strconv"

	"paddock/internal/base/sqlcall"
)

// A MessageType says what a client's message on a WebSocket asks for.
type MessageType uint8

// The message types. Those from ExecuteOn on are requests of a pipeline too.
const (
	Hello MessageType = iota
	OpenStream
	CloseStream
	StoreText
	CloseText
	OpenCursor
	FetchCursor
	CloseCursor
	ExecuteOn
	BatchOn
	SequenceOn
	DescribeOn
	GetAutocommitOn
)

var messageNames = [...]string{
	OpenStream: "open_stream", CloseStream: "close_stream", StoreText: "store_sql", CloseText: "close_sql",
	OpenCursor: "open_cursor", FetchCursor: "fetch_cursor", CloseCursor: "close_cursor",
	ExecuteOn: "execute", BatchOn: "batch", SequenceOn: "sequence", DescribeOn: "describe", GetAutocommitOn: "get_autocommit",
}

func (t MessageType) String() string { return messageNames[t] }

// A Message is what a client sends on a WebSocket. It is decoded only as far as passing it on takes: the writer
// judges its statements. Its slices point into the JSON, and into buffers that the next decoding reuses.
type Message struct {
	Type                       MessageType
	Token                      []byte
	ID, Stream, Cursor, TextID int32
	MaxCount                   uint32

	// What there is to run or store: the value of the field "stmt", "batch", "sql" or "sql_id".
	Field string
	JSON  []byte
	Uses  []Use // of stored SQL, in that JSON
}

// A Use is where the id of stored SQL stands.
type Use struct {
	ID       int32
	From, To int
}

// Decode replaces m with what data holds. Unknown fields are ignored.
func (m *Message) Decode(data []byte) error {
	*m = Message{Uses: m.Uses[:0]}
	d := messageDecoder{decoder: decoder{scanner: scanner{in: data}}, m: m}
	const hello, request = 1, 2
	typ, hasID := uint8(0), false
	for name := range d.fields {
		switch string(name) {
		case "type":
			typ = d.oneOf([]string{hello: "hello", request: "request"}, "message")
		case "jwt":
			m.Token = d.string()
		case "request_id":
			m.ID, hasID = d.int32(), true
		case "request":
			d.socketRequest()
		default:
			d.skip()
		}
	}
	d.require(typ != 0, "type")
	d.require(typ == hello || hasID, "request_id")
	d.require(typ == hello || m.Type != Hello, "request")
	if typ == hello {
		m.Type = Hello
	}
	if d.peek(); d.pos < len(data) {
		d.fail("text follows the message")
	}
	return d.err
}

type messageDecoder struct {
	decoder
	m *Message
}

func (d *messageDecoder) socketRequest() {
	m := d.m
	m.Uses = m.Uses[:0]
	var hasStream, hasCursor, hasCount bool
	var stmt, batch, text, id span
	for name := range d.fields {
		switch string(name) {
		case "type":
			m.Type = MessageType(d.oneOf(messageNames[:], "request"))
		case "stream_id":
			m.Stream, hasStream = d.int32(), true
		case "cursor_id":
			m.Cursor, hasCursor = d.int32(), true
		case "max_count":
			count, err := strconv.ParseUint(string(d.number()), 10, 32)
			m.MaxCount, hasCount = uint32(count), err == nil
		case "stmt":
			stmt = d.spanOf(d.findSQL)
		case "batch":
			batch = d.spanOf(d.findSteps)
		case "sql":
			text = d.spanOf(func() { d.string() })
		case "sql_id":
			id = d.spanOf(d.use)
		default:
			d.skip()
		}
	}
	d.require(m.Type != Hello, "type")
	d.require(hasStream || m.Type > CloseStream && m.Type < ExecuteOn && m.Type != OpenCursor, "stream_id")
	d.require(hasCursor || m.Type < OpenCursor || m.Type > CloseCursor, "cursor_id")
	d.require(hasCount || m.Type != FetchCursor, "max_count")
	d.choose(stmt, batch, text, id)
}

// choose keeps the field that the type of request needs.
func (d *messageDecoder) choose(stmt, batch, text, id span) {
	switch m := d.m; m.Type {
	case ExecuteOn:
		d.keep("stmt", stmt)
	case BatchOn, OpenCursor:
		d.keep("batch", batch)
	case SequenceOn, DescribeOn:
		if d.requireOneSQL(sqlcall.SQL{HasText: text.to > 0, HasID: id.to > 0}); text.to > 0 {
			d.keep("sql", text)
		} else {
			d.keep("sql_id", id)
		}
	case StoreText, CloseText:
		if d.keep("sql_id", id); d.err == nil {
			m.TextID = m.Uses[0].ID
		}
		if m.Type == StoreText {
			d.keep("sql", text)
		}
	default:
		m.Field, m.JSON, m.Uses = "", nil, m.Uses[:0]
	}
}

func (d *messageDecoder) keep(field string, value span) {
	d.require(value.to > 0, field)
	m, all := d.m, d.m.Uses
	m.Field, m.JSON, m.Uses = field, d.in[value.from:value.to], all[:0]
	for _, use := range all {
		if value.from <= use.From && use.To <= value.to {
			m.Uses = append(m.Uses, Use{use.ID, use.From - value.from, use.To - value.from})
		}
	}
}

func (d *messageDecoder) spanOf(take func()) span {
	from := d.pos
	take()
	return span{from, d.pos}
}

func (d *messageDecoder) use() {
	from := d.pos
	id := d.int32()
	d.m.Uses = append(d.m.Uses, Use{id, from, d.pos})
}

func (d *messageDecoder) findSQL() {
	var sql sqlcall.SQL
	for name := range d.fields {
		switch string(name) {
		case "sql":
			sql.Text, sql.HasText = d.string(), true
		case "sql_id":
			d.use()
			sql.HasID = true
		default:
			d.skip()
		}
	}
	d.requireOneSQL(sql)
}

func (d *messageDecoder) findSteps() {
	d.only("steps", func() {
		for more := d.array(); more; more = d.nextItem() {
			d.only("stmt", d.findSQL)
		}
	})
}

// only takes an object, and skips all its fields but one.
func (d *decoder) only(field string, take func()) {
	for name := range d.fields {
		if string(name) == field {
			take()
		} else {
			d.skip()
		}
	}
}

// Held says whether the writer may hold something for a baton's stream, which only closing that would free.
func Held(baton []byte) bool {
	mark, rest := CutMark(baton)
	signed, _, _ := CutSpoilt(rest)
	return mark != Unmarked || len(signed) < len(rest)
}

// AppendRefusal appends the JSON of the error that stands for a refusal.
func AppendRefusal(b []byte, code, message string) []byte {
	return appendError(b, sqlcall.NewError(code, message))
}

// HoldersIn returns the names in what [TokenAccepted] has made. Either may be "", and from release 0.6.0 the second is.
func HoldersIn(answer []byte) (holders, holder string) {
	var accepted struct{ Holders, Holder string }
	_ = json.Unmarshal(answer, &accepted)
	return accepted.Holders, accepted.Holder
}

// TokenAccepted names all who hold such a token, if it is a tenant's, and then this one's holder with its rights. Neither name needs escaping.
func TokenAccepted(holders, holder string) []byte {
	return []byte(`{"holders":"` + holders + `","holder":"` + holder + `","results":[],"baton":null,"base_url":null}`)
}
