package preparedlog

// FormatRecord is what a store of the given version begins with.
func FormatRecord(version uint32, cluster string) Write {
	return Write{formatKey, withChecksum(formatKey, append(order.AppendUint32(nil, version), cluster...))}
}
