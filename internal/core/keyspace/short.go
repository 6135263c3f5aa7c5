package keyspace

// shortKeyBytes bounds the keys that are kept or sent only to be shown to a person.
const shortKeyBytes = 64

// Short returns a copy of k that is cut to 64 bytes.
func (k Key) Short() Key {
	if k.Len() <= shortKeyBytes {
		return k.Clone()
	}
	return Bytes(k.Append(nil)[:shortKeyBytes])
}

// Short is Key.Short for both ends.
func (r Range) Short() Range { return Range{r.Lo.Short(), r.Hi.Short()} }
