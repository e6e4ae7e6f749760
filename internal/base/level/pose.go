//go:build !faults

package level

func supported() Range { return Range{oldest, newest} }

// Pose begins a message or a stored value. It adds nothing, except in a test's node that poses as the next release.
func Pose(b []byte) []byte { return b }

// Unpose takes off what [Pose] added.
func Unpose(b []byte) []byte { return b }
