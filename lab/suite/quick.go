//go:build !long

package suite

const longTag = false
