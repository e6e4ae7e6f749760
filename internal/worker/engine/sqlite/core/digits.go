package core

// ShortFloatDigits is how many digits SQLite gave a float that became text, before 3.52. Now it gives up to 17.
const ShortFloatDigits = 15

// SpellShortFloats has the connection turn floats into text and JSON with [ShortFloatDigits], for good.
// It must come before any statement is prepared.
func (c *Conn) SpellShortFloats() { c.m.memory[c.m.db+dbFloatDigits] = ShortFloatDigits }

// printJSON stands before the function that writes numbers into JSON, which heeds no setting.
func (m *machine) printJSON(size, out, format, args int32) {
	if m.memory[m.db+dbFloatDigits] != ShortFloatDigits || m.peekString(format) != "%!0.17g" {
		m._jsonPrintf(size, out, format, args)
		return
	}
	short := m.newString("%!0.15g")
	m._jsonPrintf(size, out, short, args)
	m.Xsqlite3_free(short)
}
