// Package openbugs holds the expected failures: a case for each open bug, which shows it on the real program.
//
// The table is in table_test.go, the cases in cases/, and what they share in rig/. They need the tag "long", and root.
package openbugs
