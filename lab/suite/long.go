//go:build long

package suite

const longTag = true
