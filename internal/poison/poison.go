// Package poison overwrites a buffer as soon as its bytes are no longer lent. Code that has kept some then fails in its first test,
// and not only when the buffer happens to be filled again. It runs in every build, since tests of whole clusters run the real binary.
package poison

import "bytes"

// Zeros would not do: they are a valid list of keys. These are neither that, nor protobuf, nor UTF-8.
var garbage = bytes.Repeat([]byte{0xff}, 1<<10)

// Bytes overwrites b.
func Bytes(b []byte) {
	for len(b) > 0 {
		b = b[copy(b, garbage):]
	}
}
