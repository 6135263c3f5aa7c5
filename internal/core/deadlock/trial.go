package deadlock

import "strings"

// trial lists the variants that a build tries, until it is decided which to keep:
//
//	go build -ldflags '-X rowlock/internal/core/deadlock.trial=sweeps-first,unrationed' ./cmd/rowlock
var trial string

// Trial reports whether this build tries a variant.
func Trial(name string) bool { return strings.Contains(trial, name) }
