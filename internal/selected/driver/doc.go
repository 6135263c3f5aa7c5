// Package driver is internal/client/driver, or with the build tag next internal/next/driver.
package driver
