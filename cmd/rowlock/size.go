package main

import (
	"errors"
	"math"
	"regexp"

	"github.com/dustin/go-humanize"
)

// A size is a flag that counts bytes, written as 2GiB, 64MB or 1048576.
type size int64

// decimalComma is one that sets off no thousands. ParseBytes would drop it, and read 1,5GiB as 15GiB.
var decimalComma = regexp.MustCompile(`,(\d{0,2}|\d{4,})(\D|$)`)

func (s *size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64 || decimalComma.MatchString(text) {
		return errors.New("want a size such as 2GiB or 64MB")
	}
	*s = size(n)
	return nil
}

func (s *size) String() string { return humanize.IBytes(uint64(*s)) }

func (s *size) Type() string { return "size" }
