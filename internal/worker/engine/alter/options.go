package alter

// WithOptions returns a CREATE VIRTUAL TABLE with more arguments before its own, of which it must have some.
func WithOptions(create, options string) string {
	parts, _ := partsOf(lex(create))
	for _, part := range parts {
		if len(part) > 0 {
			return create[:part[0].from] + options + ", " + create[part[0].from:]
		}
	}
	return create
}
