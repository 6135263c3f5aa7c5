//go:build next

package gateway

import (
	"context"

	"rowlock/internal/next/holder"
)

// With this core a victim keeps its locks until its deadline whether or not its caller knows, and no promise reaches past that.
// Nor does any owner ask whether a call still waits. So there is nothing to do where victim.go and waiter.go are called,
// and those calls go with them.

type (
	victim struct{}
	inLine struct{}
)

func (victim) relayNews(*holder.Txn)      {}
func (victim) keepAsVictim()              {}
func (victim) tell(context.Context, bool) {}
func (victim) told()                      {}
func (inLine) join(*session)              {}
func (inLine) leave(*session)             {}
