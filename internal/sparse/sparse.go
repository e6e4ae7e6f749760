// Package sparse gives back the disk or the memory that parts of large files take, where the system
// can. Nothing depends on that, so it reports no errors.
package sparse
