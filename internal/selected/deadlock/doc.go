// Package deadlock is internal/core/deadlock, or with the build tag next internal/next/deadlock.
package deadlock
