// Package voting has the arithmetic of a group of stores. All of them vote on heads, and the first three also hold the files.
package voting

import (
	"fmt"
	"slices"
)

// The sizes of a group.
const (
	Holding = 3 // so many hold its files, and a plain group has no others
	Wide    = 6
)

// CheckSize returns an error unless a group can have so many stores.
func CheckSize(stores int) error {
	if stores != Holding && stores != Wide {
		return fmt.Errorf("a group has %d or %d stores, not %d", Holding, Wide, stores)
	}
	return nil
}

// Check returns an error unless the stores can be a group.
func Check(stores []string) error {
	if CheckSize(len(stores)) != nil || len(slices.Compact(slices.Sorted(slices.Values(stores)))) != len(stores) {
		return fmt.Errorf("a group is %d or %d different stores, not %q", Holding, Wide, stores)
	}
	return nil
}

// Quorum is how many of a group's stores must take part in a call.
func Quorum(stores int) int { return stores/2 + 1 }

// Spare is how many of them a call can do without.
func Spare(stores int) int { return stores - Quorum(stores) }

// OutvotesOldDisk says whether any two quorums share two stores. One of those may then be on an old disk (V1).
func OutvotesOldDisk(stores int) bool { return 2*Quorum(stores)-stores >= 2 }

// Sorted returns a group in the order in which it is compared. Its holders stay first.
func Sorted(group []string) []string {
	group = slices.Clone(group)
	for three := range slices.Chunk(group, Holding) {
		slices.Sort(three)
	}
	return group
}

// Holders returns the stores that have the group's files. Clients call only those, and the map of slots names no others.
func Holders(group []string) []string { return slices.Clip(group[:min(Holding, len(group))]) }

// Peers returns the other stores of one's group. A holder's first two are the other holders.
func Peers(group []string, store string) []string {
	i := slices.Index(group, store)
	from := i - i%Holding
	return slices.Concat(group[i+1:from+Holding], group[from:i], group[:from], group[from+Holding:])
}

// Bears says whether a group has a quorum for its heads, and one for its files, without some of its stores.
func Bears(group, without []string) bool {
	enough := func(stores []string) bool {
		left := slices.DeleteFunc(slices.Clone(stores), func(store string) bool { return slices.Contains(without, store) })
		return len(left) >= Quorum(len(stores))
	}
	return enough(group) && enough(Holders(group))
}
