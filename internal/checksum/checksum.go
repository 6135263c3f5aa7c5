// Package checksum lets a reader tell that a JSON object is as it was written.
package checksum

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
)

// A checksum is an object's first field, and covers the object as it would be without that line. So it stays plain JSON,
// and one that has no such line, as those of earlier releases, is read as it is.
var line = regexp.MustCompile(`^\s*\{\s*"crc32":\s*"([0-9a-f]{8})",`)

func of(name string, object []byte) string {
	return fmt.Sprintf("%08x", crc32.Update(crc32.ChecksumIEEE([]byte(name)), crc32.IEEETable, object))
}

// Add returns an object with its checksum, which also covers its name if it has one. Data with no field stay as they are.
func Add(name string, object []byte) []byte {
	if object[0] != '{' || object[1] == '}' {
		return object
	}
	return fmt.Appendf(nil, "{\n  \"crc32\": %q,%s", of(name, object), object[1:])
}

// Verify returns the data without their checksum, if they have one.
func Verify(name string, data []byte) ([]byte, error) {
	found := line.FindSubmatch(data)
	if found == nil {
		return data, nil
	}
	object := append([]byte("{"), data[len(found[0]):]...)
	if sum := string(found[1]); of(name, object) != sum && of(name, asInAFile(object)) != sum {
		return nil, errors.New("it does not match the checksum on its second line")
	}
	return object, nil
}

// asInAFile gives an object the white space that files are written with. A backup's line ends, above all, can change on its way.
func asInAFile(object []byte) []byte {
	var file bytes.Buffer
	if json.Indent(&file, bytes.TrimRight(object, " \t\r\n"), "", "  ") != nil {
		return object
	}
	return append(file.Bytes(), '\n')
}
