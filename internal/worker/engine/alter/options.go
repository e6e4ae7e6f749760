package alter

// Arguments returns a CREATE VIRTUAL TABLE from its first argument on.
func Arguments(create string) string {
	parts, _ := partsOf(lex(create))
	for _, part := range parts {
		if len(part) > 0 {
			return create[part[0].from:]
		}
	}
	return ")"
}
