package sqlite

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

func argsError(format string, args ...any) error {
	return NewError("ARGS_INVALID", fmt.Sprintf(format, args...))
}

// arguments returns one for each of a statement's parameters. Those that EXPLAIN lacks are null.
func (c *Conn) arguments(s *stmt, step *sqlcall.Step) ([]sqlcall.Arg, error) {
	if len(step.Args) > len(s.params) {
		return nil, argsError("the statement has %d parameters, but got %d arguments", len(s.params), len(step.Args))
	}
	if len(step.Args) == len(s.params) && len(step.NamedArgs) == 0 {
		return step.Args, nil
	}
	named, err := s.matchNames(step.NamedArgs)
	if err != nil {
		return nil, err
	}
	args := c.argsRoom(len(s.params))
	copy(args, step.Args)
	for i, name := range s.params {
		if gap := name == "" && !s.anonymous; named[i] != nil {
			args[i].Value = *named[i]
		} else if i >= len(step.Args) && !gap && s.kind != sqltext.Explain {
			return nil, argsError("parameter %d %.100s has no argument", i+1, name)
		}
	}
	return args, nil
}

// matchNames gives each argument to the parameter of exactly its name, or else to all those of that
// name with a prefix that have no argument of their own. An argument whose value would go unused is refused.
func (s *stmt) matchNames(args []sqlcall.Arg) ([]*sqlcall.Value, error) {
	if s.byName == nil {
		s.byName = map[string][]int{}
		for i, name := range s.params {
			if name != "" {
				s.byName[name] = []int{i}
				s.byName[name[1:]] = append(s.byName[name[1:]], i)
			}
		}
	}
	chosen := make([]*sqlcall.Value, len(s.params))
	for n := range args {
		for _, i := range s.byName[string(args[n].Name)] {
			if chosen[i] == nil || s.params[i] == string(args[n].Name) {
				chosen[i] = &args[n].Value
			}
		}
	}
	for _, arg := range args {
		params := s.byName[string(arg.Name)]
		if params == nil {
			return nil, argsError("the statement has no parameter named %.100q", arg.Name)
		}
		if !slices.ContainsFunc(params, func(i int) bool { return sameValue(chosen[i], &arg.Value) }) {
			return nil, argsError("the parameter %.100q has two arguments that differ", arg.Name)
		}
	}
	return chosen, nil
}

func sameValue(a, b *sqlcall.Value) bool {
	return a.Type == b.Type && a.Int == b.Int && math.Float64bits(a.Float) == math.Float64bits(b.Float) && bytes.Equal(a.Bytes, b.Bytes)
}
