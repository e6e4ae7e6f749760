package cluster

import (
	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/storage"
)

// The record is one head, so all that it has shares one limit. What operators can add in bulk is refused early. That leaves room
// for the changes that can't wait: those that end access, legal holds, and the cluster's notes, each of which has a count of its own.
const (
	// bulkRoom is for all but holds and keys. The most holds, with the longest reasons, take 7 MB, and keys about 1 MB.
	bulkRoom = 4 << 20
	// earlierHead is what the stores take before level 5. Holds leave one reserve of it free, and bulk two.
	earlierHead, reserve = 4 << 20, 128 << 10
)

// CheckRoom follows a change that has added a tag, a group or a migration.
func (r *Record) CheckRoom() error {
	if !level.Has(level.Fifth) {
		return checkEarlierSize(len(encode(r)), earlierHead-2*reserve)
	}
	bulk := *r
	bulk.LegalHolds, bulk.Keys = nil, nil
	return checkSize(len(encode(bulk)), bulkRoom, "")
}

// CheckRoomForHold follows one that has placed a legal hold. From level 5 there is room for all.
func (r *Record) CheckRoomForHold() error {
	if level.Has(level.Fifth) {
		return nil
	}
	return checkEarlierSize(len(encode(r)), earlierHead-reserve)
}

// checkGrowth refuses any change that would take the encoded record past what the stores take. A bucket may have a larger one already.
func checkGrowth(before, after int) error {
	switch {
	case level.Has(level.Fifth) && before <= storage.MaxHead:
		return checkSize(after, storage.MaxHead, "")
	case before <= earlierHead:
		return checkEarlierSize(after, earlierHead)
	}
	return nil
}

func checkEarlierSize(size, limit int) error {
	return checkSize(size, limit, ", or make room for holds and tokens with `paddock upgrade finish`")
}

func checkSize(size, limit int, remedy string) error {
	if size <= limit {
		return nil
	}
	return api.Errorf(api.TooLarge, "the cluster record would take %d bytes, and the limit for this change is %d: delete some groups' tags%s", size, limit, remedy)
}
