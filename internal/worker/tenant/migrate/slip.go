package migrate

import "strings"

// isSlip says whether two names differ by one letter more or less, two that are swapped, or one that is changed.
// Names such as shard1 and shard2, or tier-a and tier-b, are meant to differ so little.
func isSlip(a, b string) bool {
	const shortest = 4
	if min(len(a), len(b)) < shortest || a == b {
		return false
	}
	whole := a
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	before := whole[:len(whole)-len(a)]
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	const letters = "abcdefghijklmnopqrstuvwxyz"
	after := whole[len(before)+len(a):]
	left, right := len(before)-len(strings.TrimRight(before, letters)), len(after)-len(strings.TrimLeft(after, letters))
	switch {
	case strings.Trim(a+b, letters) != "" || left+right < 2:
		return false
	case len(a) == 1 && len(b) == 1:
		return left > 0 && right > 0
	}
	return len(a+b) == 1 || len(a) == 2 && b == a[1:]+a[:1]
}
