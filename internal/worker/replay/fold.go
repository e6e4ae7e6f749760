package replay

import (
	"context"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/record"
)

// SpanBytes is the length of log that is worth a checkpoint. It bounds what a failover, or a read of the past, has to replay.
// A larger checkpoint would also keep the disks and a core from commits for long enough to be felt.
const SpanBytes = 2 << 20

// Forever is the retention under which no history expires.
const Forever = cluster.Forever

// Fold returns a head's content with the records that follow it, in checkpoints such as the tenant's writer would have made.
// It stores files under the number that claim returns, and calls that only once it has some.
func Fold(ctx context.Context, cache *pages.Cache, name string, head lease.Head, records [][]byte, claim func() (lease.Number, error)) (content lease.Content, _ error) {
	if len(records) == 0 {
		return head.Content, nil
	}
	cuts, err := cutsOf(head.TXID, records)
	if err != nil {
		return content, err
	}
	var n lease.Number
	prepare := func(context.Context) (_ pages.CheckpointOptions, err error) {
		n, err = claim()
		return pages.CheckpointOptions{Retention: Forever}, err
	}
	source := Source{Name: name, Head: head, Log: record.After(head.TXID, records), Lease: func() lease.Number { return n }, Early: prepare}
	s, err := Open(ctx, cache, source, cuts[0])
	if err != nil {
		return content, err
	}
	defer s.DB.Close()
	for _, cut := range cuts {
		if err := s.Advance(ctx, cut); err != nil {
			return lease.Content{}, err
		}
		options, err := prepare(ctx)
		if err == nil {
			content, err = s.Checkpoint(ctx, options)
		}
		if err != nil {
			return lease.Content{}, err
		}
	}
	content.Settings = s.Settings.Encode()
	return content, nil
}

// cutsOf returns the txids at which to checkpoint the records that follow base. The last is that of the last record.
func cutsOf(base lease.TXID, records [][]byte) (cuts []lease.TXID, _ error) {
	log, last := record.After(base, records), base+lease.TXID(len(records))
	uploaded, err := pages.Log(log.ChangeOutlines).LastUploaded(base, last)
	if err != nil {
		return nil, err
	}
	var bytes int
	err = log.ChangeOutlines(base, last-1, func(txid lease.TXID, change []byte) error {
		// Only a change has a date. A checkpoint at any other record would get today's, ahead of the commits after it.
		if bytes += record.Size(records[txid-base-1]); bytes >= SpanBytes && txid >= uploaded && len(change) > 0 {
			cuts, bytes = append(cuts, txid), 0
		}
		return nil
	})
	return append(cuts, last), err
}
