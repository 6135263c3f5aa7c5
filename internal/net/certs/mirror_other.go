//go:build !linux

package certs

import "errors"

// A mirror needs files in memory, which only Linux has.
type mirror struct{}

func newMirror(files) (*mirror, error) { return nil, errors.ErrUnsupported }

func (*mirror) paths() (bundle, cert, key string) { return "", "", "" }

func (*mirror) set(files) error { return nil }
