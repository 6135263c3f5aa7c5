package driver

import (
	"crypto/tls"

	"rowlock/internal/core/holder"
)

// Unwrap returns what is inside a *rowlock.Txn. That package sets it, so that the gateway can do what is no part of the client's API.
var Unwrap func(txn any) (*Driver, *holder.Txn)

// Rewrap says that a result of Unwrap is used no more. If none is, and a release has left the state Spent, that serves another transaction.
var Rewrap func(txn any, spent *holder.Txn)

// Admit is what a *rowlock.Txn does before each call for locks. Unless it fails, Launch must follow.
// If the call may wait in a lobby, LeaveLobby must come before each later step of the transaction, which would otherwise pass it.
var Admit func(txn any, call *Call, mayWait bool) error

// LeaveLobby starts the first call of a *rowlock.Txn, if that is waiting in a lobby.
var LeaveLobby func(txn any)

// UnwrapClient is Unwrap for a *rowlock.Client.
var UnwrapClient func(client any) *Pool

// TLSOption returns a rowlock.Option by which each connection gets a configuration of its own. That package sets it too.
var TLSOption func(config func() *tls.Config) any
