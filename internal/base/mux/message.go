package mux

import (
	"bytes"

	"paddock/internal/base/wire"
)

// headRoom holds all of a usual message but its body.
const headRoom = 512

// A Request stands for a POST to /db/{tenant}/v3/pipeline, and its headers. A worker reads it in
// place, as bytes.
type Request[Text string | []byte] struct {
	Tenant, Token Text
	Key, Stamp    Text
	Body          []byte
}

// Clone returns a request that is still valid after its handler has returned.
func Clone(r Request[[]byte]) Request[[]byte] {
	return Request[[]byte]{bytes.Clone(r.Tenant), bytes.Clone(r.Token), bytes.Clone(r.Key), bytes.Clone(r.Stamp), bytes.Clone(r.Body)}
}

func (r *Request[Text]) appendHead(b []byte) []byte {
	return wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(b, r.Tenant), r.Token), r.Key), r.Stamp)
}

func readRequest(b []byte) (Request[[]byte], error) {
	r := wire.NewReader(b)
	return Request[[]byte]{Tenant: r.Bytes(), Token: r.Bytes(), Key: r.Bytes(), Stamp: r.Bytes(), Body: r.Rest()}, r.Close()
}

// An Answer stands for the response to that POST.
type Answer struct {
	Status            int
	Stamp             int64
	TXID, Lease       uint64
	Writer, WriterURL string
	Body              []byte
}

func (a *Answer) appendHead(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Int(wire.Int(b, a.Status), a.Stamp), a.TXID), a.Lease)
	return wire.Bytes(wire.Bytes(b, a.Writer), a.WriterURL)
}

func readAnswer(b []byte) (Answer, error) {
	r := wire.NewReader(b)
	return Answer{
		Status: int(r.Int()), Stamp: r.Int(), TXID: r.Uint(), Lease: r.Uint(), Writer: r.Text(), WriterURL: r.Text(), Body: r.Rest(),
	}, r.Close()
}
