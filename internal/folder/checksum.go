package folder

import (
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
)

// A checksum is an object's first field, and covers the file as it would be without that line. So the file stays plain JSON,
// and one that has no such line, as those of earlier releases, is read as it is.
var checksumLine = regexp.MustCompile(`^\{\n  "crc32": "([0-9a-f]{8})",`)

func checksum(data []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(data)) }

func addChecksum(object []byte) []byte {
	return fmt.Appendf(nil, "{\n  \"crc32\": %q,%s", checksum(object), object[1:])
}

// verify returns the data without their checksum, if they have one.
func verify(data []byte) ([]byte, error) {
	line := checksumLine.FindSubmatch(data)
	if line == nil {
		return data, nil
	}
	object := append([]byte("{"), data[len(line[0]):]...)
	if checksum(object) != string(line[1]) {
		return nil, errors.New("it does not match the checksum on its second line")
	}
	return object, nil
}
