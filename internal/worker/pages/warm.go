package pages

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

const (
	hotFormat = 1
	// maxHotPages bounds a list of hot pages.
	maxHotPages = 16 << 10
	// warmWhole is the size up to which a database is warmed whole.
	warmWhole = 4 << 20
)

// HotPages lists the pages that are most worth having at hand, for [Cache.Warm] on another worker:
// those changed since the last checkpoint, those of an earlier list, and then others that the checkpoint
// wrote or that are in memory. A checkpoint drops pages from memory that may still be in use.
func (db *DB) HotPages(earlier []byte) []byte {
	listed, _ := parseHotPages(earlier) // it is one of our own, or nil
	db.mu.Lock()
	numbers := slices.Concat(db.dirty, listed, db.saved)
	numbers = numbers[:min(len(numbers), maxHotPages)]
	for number := range db.current.all {
		if len(numbers) == maxHotPages {
			break
		}
		numbers = append(numbers, number)
	}
	size := db.state.size
	db.mu.Unlock()

	list := []byte{hotFormat}
	var last uint32
	for _, number := range below(numbers, size) {
		list, last = wire.Uint(list, number-last), number
	}
	return list
}

func parseHotPages(list []byte) (numbers []uint32, err error) {
	if len(list) == 0 {
		return nil, nil
	}
	r := wire.NewReader(list)
	r.Version("a list of hot pages", hotFormat)
	for number := uint32(0); r.More() && len(numbers) < maxHotPages; {
		number += uint32(r.Uint())
		numbers = append(numbers, number)
	}
	return numbers, r.Close()
}

// neededToServe leaves out the sections that a new writer is unlikely to read.
func neededToServe(c pagefile.Catalog) pagefile.Catalog {
	c.Sections = maps.Clone(c.Sections)
	maps.DeleteFunc(c.Sections, func(name string, _ []pagefile.Block) bool { return receipt.RarelyRead(name) })
	return c
}

// Warm fetches a head's catalog, sections and hot pages into the disk cache, so that opening it
// waits for storage hardly at all. A small database is fetched whole. hot may be nil.
func (c *Cache) Warm(ctx context.Context, name string, head lease.Head, hot []byte) error {
	numbers, err := parseHotPages(hot)
	if err != nil {
		return fmt.Errorf("warm %s: %w", name, err)
	}
	ctx = pagefile.Ahead(ctx)
	files, manifest, err := c.UnlockedFiles(ctx, name, head)
	if err != nil {
		return err
	}
	catalog, err := files.Latest(ctx, manifest)
	if err != nil {
		return err
	}
	if catalog.Image.Size <= warmWhole {
		numbers = pagefile.Range(0, pagefile.Count(catalog.Image.Size))
	}
	for _, blocks := range neededToServe(catalog).Sections {
		if err := files.PrefetchBlocks(ctx, blocks); err != nil {
			return err
		}
	}
	return files.Prefetch(ctx, catalog.Image, below(numbers, catalog.Image.Size))
}
