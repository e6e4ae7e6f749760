package call

import "context"

type sourceKey struct{}

// WithSource returns a context for the work that a token has ordered.
func WithSource(ctx context.Context, s Source) context.Context {
	return context.WithValue(ctx, sourceKey{}, s)
}

// SourceOf returns what [WithSource] was given, or the zero Source for a worker's own work.
func SourceOf(ctx context.Context) Source {
	s, _ := ctx.Value(sourceKey{}).(Source)
	return s
}
