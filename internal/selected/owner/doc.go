// Package owner is internal/core/owner, or with the build tag next internal/next/owner.
package owner
