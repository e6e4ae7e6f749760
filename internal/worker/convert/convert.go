// Package convert makes a database that another SQLite has written fit for this one. That is an upload on its way to becoming
// a tenant or a template, or a tenant that an earlier release wrote. See journal/dialects.md.
//
// It runs its SQL through the engine, which knows of it only who may use a tenant during its repair.
package convert

import "paddock/internal/worker/engine"

// A Converter is safe for concurrent use.
type Converter struct {
	Engine *engine.Engine
	// Young, if set, says whether the cluster is known to have no tenant from a release before 0.4.0.
	Young func() bool
}
