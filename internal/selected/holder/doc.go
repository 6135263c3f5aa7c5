// Package holder is internal/core/holder, or with the build tag next internal/next/holder.
package holder
