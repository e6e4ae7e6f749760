//go:build faults

package level

import (
	"bytes"
	"os"
)

// With PADDOCK_POSE_AS=1 a test's node poses as the next release, and with 2 as the one after it. Their level puts a mark
// in front of some messages and stored values, which a node that doesn't pose can't read. With -1 it poses as the release before, and so lacks the newest level.
const (
	posed     = newest + 1
	posedMark = "\xfenext level"
)

func supported() Range {
	own := Range{oldest, newest}
	switch os.Getenv("PADDOCK_POSE_AS") {
	case "-1":
		own = Range{oldest, newest - 1}
	case "1":
		own = Range{newest, posed}
	case "2":
		own = Range{posed, posed}
	}
	if own.Holds(posed) {
		releases[posed] = "next"
	}
	return own
}

// Pose begins a message or a stored value. It adds nothing, except in a test's node that poses as the next release.
func Pose(b []byte) []byte {
	if Has(posed) {
		return append(b, posedMark...)
	}
	return b
}

// Unpose takes off what [Pose] added.
func Unpose(b []byte) []byte {
	if Own.Holds(posed) && bytes.HasPrefix(b, []byte(posedMark)) {
		Own.Learn(posed.Stamp())
		return b[len(posedMark):]
	}
	return b
}
