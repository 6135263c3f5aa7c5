package keyspace

import "strconv"

// ParseKey reads a key as a person writes it: a number for Int, and anything else, quoted or not, for Bytes.
func ParseKey(text string) Key {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return Int(n)
	}
	if plain, err := strconv.Unquote(text); err == nil {
		text = plain
	}
	return Bytes([]byte(text))
}
