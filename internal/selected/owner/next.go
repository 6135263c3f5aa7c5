//go:build next

package owner

import (
	"rowlock/internal/next/held"
	"rowlock/internal/next/owner"
)

// The types of the selected core.
type (
	Owner      = owner.Owner
	Counts     = owner.Counts
	Filter     = owner.Filter
	Held       = owner.Held
	Jam        = owner.Jam
	Obstacle   = owner.Obstacle
	Sighting   = owner.Sighting
	Survey     = owner.Survey
	WaitSample = owner.WaitSample
	Waiting    = owner.Waiting
	Limits     = held.Limits
	HeldRange  = held.HeldRange
)

// Its constants.
const (
	DefaultMaxTxns = owner.DefaultMaxTxns
	MaxWaitSamples = owner.MaxWaitSamples
	SampledFor     = owner.SampledFor
	WaitBuckets    = owner.WaitBuckets
)

// Its functions and variables.
var (
	WaitBound = owner.WaitBound
)
