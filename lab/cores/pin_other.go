//go:build !linux

package cores

import "errors"

// Pin fails unless s is empty.
func (s Set) Pin(int) error {
	if len(s) == 0 {
		return nil
	}
	return errors.New("pinning to cores needs Linux")
}

// Allowed returns no cores, which pins nothing.
func Allowed() Set { return nil }

// KeepAwake fails.
func (Set) KeepAwake() (stop func(), err error) {
	return nil, errors.New("keeping cores awake needs Linux")
}
