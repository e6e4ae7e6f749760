package worker

import (
	"context"
	"fmt"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/storage"
	"paddock/internal/storage/leaselist"
	"paddock/internal/storage/s3"
)

// This file has what a worker does only on S3.

// listsWait is how long a stop may take to shorten the worker's list of leases.
const listsWait = 3 * time.Second

// openBucket keeps the lists at any level, so that they are in order by the time that they are trusted.
func (w *worker) openBucket(ctx context.Context, metrics *leaselist.Metrics) (*s3.Storage, error) {
	bucket, err := s3.Open(ctx, w.Storage)
	if err != nil {
		return nil, err
	}
	w.bucket = bucket
	w.lists = bucket.KeepLists(leaselist.Config{
		Worker: w.Node.Name, Uptime: clock.Uptime, Metrics: metrics, Logger: w.Node.Logger,
		Era: func() string { return fmt.Sprint(w.records.Current().Rewound) },
	})
	w.closers = append(w.closers, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), listsWait)
		defer cancel()
		if w.binding != nil && w.binding.Serves() {
			_ = w.lists.Close(ctx) // the names that stay cost only reads
		}
		return nil
	})
	return bucket, nil
}

// addChecksums goes beneath the worker's guards, since it changes no head.
func (w *worker) addChecksums() {
	if w.bucket == nil {
		return
	}
	elected := w.elected(storage.ChecksumsName)
	w.bucket.AddChecksums(w.ctx, func() bool { return w.binding.Serves() && elected() }, w.Node.Logger)
}

func (w *worker) keepLists() {
	if w.lists == nil {
		return
	}
	w.lists.Run(w.ctx, leaselist.Duties{
		Serves: w.binding.Serves, Held: w.replicator.Tenants, Elected: w.elected(".leases"),
		Running: func(worker string) bool {
			m, known := w.node.View().Member(worker)
			return known && m.Up()
		},
	})
}
