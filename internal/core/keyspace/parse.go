package keyspace

import (
	"fmt"
	"strconv"
	"strings"
)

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

// ParseTable is the inverse of Table's String.
func ParseTable(text string) (Table, error) {
	digits, sharded := strings.CutPrefix(text, "s")
	n, err := strconv.ParseUint(digits, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%q is not a table: want a number such as 7, or s7 for a sharded table", text)
	}
	if sharded {
		return Sharded(n), nil
	}
	return Table(n), nil
}
