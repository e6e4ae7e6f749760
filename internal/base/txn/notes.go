package txn

import (
	"encoding/binary"
	"slices"
)

// A Switch is a setting that tools send by itself before they rebuild a table, and then count on though its stream has ended.
type Switch uint8

// The switches. Their numbers are stored.
const (
	KeysOff     Switch = 1 // foreign_keys=OFF
	LegacyAlter Switch = 2 // legacy_alter_table=ON
)

// Pragma returns the name of the PRAGMA that sets it.
func (s Switch) Pragma() string {
	return [...]string{KeysOff: "foreign_keys", LegacyAlter: "legacy_alter_table"}[s]
}

// SwitchOf returns the switch that a PRAGMA of this name sets, or 0.
func SwitchOf(pragma string) Switch {
	for _, s := range []Switch{KeysOff, LegacyAlter} {
		if s.Pragma() == pragma {
			return s
		}
	}
	return 0
}

// A Sender stands for a stream that has left a note, and may yet withdraw it by putting the switch back.
// A closed stream can't, and is 0.
type Sender uint32

// SenderOf makes a Sender of a hash or a random number.
func SenderOf(n uint64) Sender { return Sender(n>>32 | 1) }

// Kept returns the Sender for a stream whose client means to go on with it. Only those are even.
func (s Sender) Kept() Sender { return s&^1 | 2 }

// Owned returns the Sender for a kept stream that only its application closes. Only those are multiples of 4.
func (s Sender) Owned() Sender { return s&^3 | 4 }

// IsKept says whether the Sender comes from [Sender.Kept] or [Sender.Owned].
func (s Sender) IsKept() bool { return s != 0 && s%2 == 0 }

// A Party is the clients that can't be told apart by their tokens. Applications turn foreign keys on when they connect,
// in the words with which a tool ends its work, so a party ends only its own notes. It has 24 bits, and is stored.
type Party uint32

// The parties other than named tokens.
const (
	Operator     Party = iota // may ask to end any note, since a note can outlast its token
	TenantTokens              // which applications share, so their streams' notes are left as nobody's
	firstNamed
	nobody Party = 1<<24 - 1
)

// NamedParty returns the party of the named token with an id.
func NamedParty(id int) Party { return min(firstNamed+Party(id)%(1<<24-firstNamed), nobody-1) }

// Notes are the lone switches that stand for a tenant. They are never obeyed, since other clients haven't asked for them.
// But while one stands, a statement that it would have kept from doing harm is refused.
//
// The tenant stores them as they are: for each, a byte for the switch, 4 for its sender and 3 for its party, least significant first.
type Notes string

// A sender that comes after maxNotes others counts as closed, and after twice as many as the operator.
const maxNotes = 256

type note uint64

func noteOf(s Switch, by Sender, of Party) note { return note(of)<<40 | note(by)<<8 | note(s) }

func (n note) endedBy(a Amendment) bool {
	return Switch(n)&a.End != 0 && a.reaches(Party(n>>40)) || a.Withdraw != 0 && a.Withdraw == Sender(n>>8)
}

func (n Notes) at(i int) note { return note(binary.LittleEndian.Uint64([]byte(n[8*i : 8*i+8]))) }

// Has says whether a switch stands.
func (n Notes) Has(s Switch) bool {
	for i := range len(n) / 8 {
		if Switch(n[8*i]) == s {
			return true
		}
	}
	return false
}

// HasLone says whether a switch stands for a client that sends each statement on a new stream.
func (n Notes) HasLone(s Switch) bool {
	for i := range len(n) / 8 {
		if by := Sender(n.at(i) >> 8); Switch(n.at(i)) == s && !by.IsKept() {
			return true
		}
	}
	return false
}

// Of returns the switches that stand for a sender, as bits.
func (n Notes) Of(by Sender) (switches Switch) {
	for i := range len(n) / 8 {
		if Sender(n.at(i)>>8) == by {
			switches |= Switch(n.at(i))
		}
	}
	return switches
}

// Pragmas returns the switches that stand, as their senders set them.
func (n Notes) Pragmas() (standing []string) {
	if n.Has(KeysOff) {
		standing = append(standing, KeysOff.Pragma()+"=OFF")
	}
	if n.Has(LegacyAlter) {
		standing = append(standing, LegacyAlter.Pragma()+"=ON")
	}
	return standing
}

// An Amendment is what one pipeline does to the notes. To apply it again changes nothing, so the pipeline may be sent twice.
type Amendment struct {
	Withdraw Sender // its stream has changed its switches
	End      Switch // or several, as bits
	Add      Switch // likewise
	By       Sender // of those to add
	Party    Party  // that sent the pipeline
	ForAll   bool   // its End has [ForAllClients]
}

// ForAllClients in the operator's PRAGMA tells it from that of an application that connects with the admin token.
const ForAllClients = "/* for all clients */"

// reaches says whether End is for a party's notes.
func (a Amendment) reaches(owner Party) bool {
	return a.Party == owner || a.Party == Operator && (a.ForAll || owner == TenantTokens)
}

// Empty says whether it asks for no change.
func (a Amendment) Empty() bool { return a == Amendment{Party: a.Party} }

// With returns the notes after an amendment.
func (n Notes) With(a Amendment) Notes {
	if a.Empty() {
		return n
	}
	var notes []note
	var ended Switch
	for i := range len(n) / 8 {
		if old := n.at(i); old.endedBy(a) {
			ended |= Switch(old) & a.End
		} else {
			notes = append(notes, old)
		}
	}
	// A tool that was refused with a tenant's token is told to run again with its own, and has now finished.
	notes = slices.DeleteFunc(notes, func(old note) bool { return old == noteOf(Switch(old)&ended, 0, TenantTokens) })
	owner := a.Party
	if owner == TenantTokens && a.By != 0 {
		owner = nobody
	}
	for _, s := range []Switch{KeysOff, LegacyAlter} {
		added, closed := noteOf(s, a.By, owner), noteOf(s, 0, owner)
		switch {
		case a.Add&s == 0, slices.Contains(notes, closed), slices.Contains(notes, added):
		case len(notes) < maxNotes:
			notes = append(notes, added)
		case len(notes) < 2*maxNotes:
			notes = append(notes, closed)
		case !slices.Contains(notes, noteOf(s, 0, Operator)):
			notes = append(notes, noteOf(s, 0, Operator))
		}
	}
	var encoded []byte
	for _, each := range notes {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(each))
	}
	return Notes(encoded)
}
