package txn

// A Switch is a setting that tools change before they rebuild a table. A value may hold several, as bits.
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

// Notes are the switches that a writer of release 0.4.0 or 0.5.0 has remembered for a tenant, since a client may count on
// them after its stream has ended. No later writer adds one. While one stands, a statement that would do harm without it is refused.
//
// The tenant stores them as they are: for each, a byte for the switch, 4 for its stream and 3 for its token, least significant first.
type Notes string

const (
	noteBytes = 8
	// ofTenantsTokens ends the note of a PRAGMA that was refused to a tenant's token. It binds no other kind.
	ofTenantsTokens = "\x01\x00\x00"
)

// ForAllClients in the operator's PRAGMA clears the notes of its switch.
const ForAllClients = "/* for all clients */"

// Binding returns the switches whose notes bind a tenant's own token, or else any other.
func (n Notes) Binding(tenantsToken bool) (switches Switch) {
	for ; len(n) >= noteBytes; n = n[noteBytes:] {
		if tenantsToken || n[noteBytes-len(ofTenantsTokens):noteBytes] != ofTenantsTokens {
			switches |= Switch(n[0])
		}
	}
	return switches
}

// Without returns the notes of the other switches.
func (n Notes) Without(switches Switch) (rest Notes) {
	for ; len(n) >= noteBytes; n = n[noteBytes:] {
		if Switch(n[0])&switches == 0 {
			rest += n[:noteBytes]
		}
	}
	return rest
}

// Pragmas returns the switches that stand, as their senders set them.
func (n Notes) Pragmas() (standing []string) {
	if n.Binding(true)&KeysOff != 0 {
		standing = append(standing, KeysOff.Pragma()+"=OFF")
	}
	if n.Binding(true)&LegacyAlter != 0 {
		standing = append(standing, LegacyAlter.Pragma()+"=ON")
	}
	return standing
}
