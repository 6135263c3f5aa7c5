package record

import "fmt"

// A Place says which nodes may fail together: those of one zone, and all the more those of one machine.
type Place struct {
	Zone    string `json:"zone,omitempty"`
	Machine string `json:"machine,omitempty"` // its name is unique within the zone
}

// maxPlaceName is the length of the longest host name.
const maxPlaceName = 253

// Check says what is wrong with the names that an operator gave, if anything.
func (p Place) Check() error {
	if longest := max(len(p.Zone), len(p.Machine)); longest > maxPlaceName {
		return fmt.Errorf("the name of a zone or a machine has at most %d bytes, not %d", maxPlaceName, longest)
	}
	return nil
}

// A Distance is how large a failure must be to take two nodes at once.
type Distance int

// The nearest comes first.
const (
	SameMachine Distance = iota
	SameZone
	OtherZone
)

// DistanceTo returns how far apart two places are.
func (p Place) DistanceTo(other Place) Distance {
	switch {
	case p.Zone != other.Zone:
		return OtherZone
	case p.Machine != other.Machine:
		return SameZone
	}
	return SameMachine
}
