package olddisk

import (
	"errors"
	"slices"
	"sync/atomic"
)

var (
	// ErrOldCopy is the verdict on a group of stores that lacks something which it had during a move of slots.
	ErrOldCopy = errors.New("its group is an old copy, from before a move of slots that the first group has recorded")

	errUnjudged = errors.New("it has not yet heard from the first group, so it can't tell whether its own is an old copy")
)

// A SlotMap says which group of stores has each slot. Groups are numbered from 0.
type SlotMap interface {
	// Owned returns the slots whose data the group has, sealed or not.
	Owned(group int) []int
	// Serves says whether the group has the slot, and it isn't sealed.
	Serves(group, slot int) bool
	// Arrival returns the number of the move that brought the slot to the group that has it. Those only rise.
	Arrival(slot int) int
}

// An Age is what one start of a store knows about whether its group, which isn't the first, is an old copy.
//
// Workers know such a copy by the heads that they have published there, but a move brings and takes heads without them. So the group
// holds itself to the first group's map, which opens a slot only once its old group has settled the seal, and its new group has
// noted that it is filled. The zero value has no verdict. It is safe for concurrent use.
type Age struct{ verdict atomic.Pointer[error] }

// Arrived returns the slots that the first group's map has given to a group, and that its own copy of the map has not.
func Arrived(own, first SlotMap, group int) []int {
	return slices.DeleteFunc(first.Owned(group), func(slot int) bool { return own.Arrival(slot) >= first.Arrival(slot) })
}

// Judge holds the group's own copy of the map to the first group's, and returns [ErrOldCopy] or nil.
// filled says whether the group has noted that of each slot that has [Arrived].
func (a *Age) Judge(own, first SlotMap, group int, filled bool) error {
	left := func(slot int) bool { return first.Arrival(slot) > own.Arrival(slot) } // it may have returned since
	outdated := slices.DeleteFunc(own.Owned(group), func(slot int) bool { return !own.Serves(group, slot) || first.Serves(group, slot) && !left(slot) })
	if !filled || slices.ContainsFunc(outdated, left) {
		a.verdict.Store(&ErrOldCopy)
		return ErrOldCopy
	}
	// A group that lacks a seal may have had it before it went back, and a mover may count on that. So the verdict waits for the seal.
	if len(outdated) == 0 {
		a.Clear()
	}
	return nil
}

// Clear finds that the group is no old copy.
func (a *Age) Clear() { a.verdict.Store(new(error)) }

// Believe takes a peer's word for the same, unless there is a verdict already.
func (a *Age) Believe() { a.verdict.CompareAndSwap(nil, new(error)) }

// Judged says whether there is a verdict.
func (a *Age) Judged() bool { return a.verdict.Load() != nil }

// Doubt returns why the group may be an old copy, or nil. A store in doubt serves nothing.
func (a *Age) Doubt() error {
	if verdict := a.verdict.Load(); verdict != nil {
		return *verdict
	}
	return errUnjudged
}
