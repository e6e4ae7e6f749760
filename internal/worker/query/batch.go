package query

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
	"paddock/internal/worker/query/job"
)

// A batch is some of a run's tenants, for one worker. That answers whether it has clients, and then with each one's line, behind its length.
type batch struct {
	terms
	items []item
}

// terms are what all of a run's batches share.
type terms struct {
	Job     *job.Job    `json:"job"`
	Filter  filter      `json:"filter"`
	Source  call.Source `json:"source"`
	Record  uint64      `json:"record"`  // the version of the cluster record when the run began
	Clients bool        `json:"clients"` // some worker had them when the batch was dealt
}

// An item is a name, and its head if that was listed as settled.
type item struct {
	name string
	head lease.Head
}

const batchFormat = 1

func (b *batch) encode() []byte {
	shared, _ := json.Marshal(b.terms) // its job's arguments have been encoded before
	out := wire.Len(wire.Bytes([]byte{batchFormat}, shared), len(b.items))
	for _, it := range b.items {
		out = it.head.Append(wire.Bytes(out, it.name))
	}
	return out
}

func decodeBatch(data []byte) (*batch, error) {
	b, r := new(batch), wire.NewReader(data)
	r.Version("a batch of a query", batchFormat)
	err := json.Unmarshal(r.Bytes(), &b.terms)
	for range r.Len() {
		b.items = append(b.items, item{r.Text(), lease.ReadHead(r)})
	}
	if b.Job == nil {
		r.Fail(wire.ErrMalformed)
	}
	return b, cmp.Or(r.Close(), err)
}

// send has a worker run a batch, and adds the lines that arrive whole to a deal.
func (f *Fleet) send(ctx context.Context, worker string, b *batch, to *deal) error {
	b.Clients = f.besideClients()
	if worker == f.Peers.Name() {
		return f.work(ctx, b, func(l line) error {
			err := to.add(ctx, l.size, func() (line, error) { return l, nil })
			if err != nil {
				l.close()
			}
			return err
		})
	}
	reply, err := f.Peers.Stream(ctx, worker, peer.Query, b.encode())
	if err != nil {
		return err
	}
	defer reply.Close()
	in := bufio.NewReaderSize(reply, 16<<10)
	var clients bool
	if err := binary.Read(in, binary.LittleEndian, &clients); err != nil {
		return err
	}
	f.noteClients(clients)
	for range b.items {
		var size uint32
		if err := binary.Read(in, binary.LittleEndian, &size); err != nil {
			return err
		}
		if err := to.add(ctx, int(size), func() (line, error) { return f.readLine(in, int(size)) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fleet) serveBatch(req *peer.Request) error {
	b, err := decodeBatch(req.Body)
	if err != nil {
		return err
	}
	out, flushed := bufio.NewWriterSize(req, 16<<10), time.Now()
	_, _ = out.Write(wire.Bool(nil, f.HasClients())) // into its buffer
	err = f.work(req.Context(), b, func(l line) error {
		defer l.close()
		_, _ = out.Write(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), uint32(l.size))) // the next has the same error
		err := l.writeTo(out)
		if err == nil && time.Since(flushed) > reportEvery {
			flushed, err = time.Now(), out.Flush()
		}
		return err
	})
	return cmp.Or(err, out.Flush())
}
