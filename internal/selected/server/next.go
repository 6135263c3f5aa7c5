//go:build next

package server

import (
	"rowlock/internal/next/server"
)

// The types of the selected core.
type (
	Server     = server.Server
	Config     = server.Config
	Route      = server.Route
	Stats      = server.Stats
	ShardStats = server.ShardStats
)

// Its functions and variables.
var (
	New = server.New
)
