//go:build !next

package driver

import "rowlock/internal/client/driver"

// The types of the selected core.
type (
	Call   = driver.Call
	Config = driver.Config
	Driver = driver.Driver
	Pool   = driver.Pool
)

// Its functions.
var (
	NewCall = driver.NewCall
	Start   = driver.Start
)
