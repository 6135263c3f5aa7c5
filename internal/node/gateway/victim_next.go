//go:build next

package gateway

import (
	"context"

	"rowlock/internal/next/holder"
)

// With this core a victim keeps its locks until its deadline whether or not its caller knows, and no promise reaches past that.
// Nor does any owner ask whether a call still waits. So there is nothing to do where victim.go and waiter.go are called,
// and those calls go with them.

func (s *session) relayNews(*holder.Txn)      {}
func (s *session) keepAsVictim()              {}
func (s *session) tell(context.Context, bool) {}
func (s *session) told()                      {}

type (
	questions struct{}
	line      struct{}
)

func (*questions) join(*openCall)  {}
func (*questions) leave(*openCall) {}
