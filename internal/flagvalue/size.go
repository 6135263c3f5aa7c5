package flagvalue

import (
	"errors"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// A Size is a flag that counts bytes, written as 2GiB, 64MB or 1048576.
type Size int64

// groupedBytes has no unit, so its commas can only set off thousands. In 1,500GiB the comma may be a decimal point, which ParseBytes would drop.
var groupedBytes = regexp.MustCompile(`^\d{1,3}(,\d{3})+$`)

// Set refuses a size that could be read in two ways.
func (s *Size) Set(text string) error {
	if strings.Contains(text, ",") && !groupedBytes.MatchString(text) {
		return errors.New("want a size without a comma, such as 1.5GiB or 1500MB")
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64 {
		return errors.New("want a size such as 2GiB or 64MB")
	}
	*s = Size(n)
	return nil
}

func (s *Size) String() string { return humanize.IBytes(uint64(*s)) }

// Type names the value in the help.
func (s *Size) Type() string { return "size" }
