// Package cores pins processes to processor cores, so that a load generator and its servers do not share any.
package cores

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Set is some cores, by number.
type Set []int

// Parse reads sets separated by slashes, each written as taskset writes it: "0-3,8/4-7".
func Parse(text string) ([]Set, error) {
	if text == "" {
		return nil, nil
	}
	var sets []Set
	for list := range strings.SplitSeq(text, "/") {
		var set Set
		for item := range strings.SplitSeq(list, ",") {
			from, to, isRange := strings.Cut(item, "-")
			if !isRange {
				to = from
			}
			lo, errLo := strconv.Atoi(from)
			hi, errHi := strconv.Atoi(to)
			if errLo != nil || errHi != nil || lo > hi || hi >= 1024 {
				return nil, fmt.Errorf("bad cores %q: want a list such as 0-3,8", text)
			}
			for ; lo <= hi; lo++ {
				set = append(set, lo)
			}
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// Union returns the cores of all the sets.
func Union(sets []Set) Set { return slices.Concat(sets...) }

// String writes s as Parse reads it.
func (s Set) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(s)), "[]"), " ", ",")
}
