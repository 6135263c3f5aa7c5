package chaos

import (
	"fmt"
	"strings"
	"testing"
)

func TestOneLostFolderExcusesNoClosure(t *testing.T) {
	for name, row := range map[string]struct {
		holders, disks, lost string
		isExcused            bool
	}{
		"one of two folders is lost":  {"a,b", "a,b", "a", false},
		"another node's is lost too":  {"a,b", "a,b", "a,c", false},
		"a spare has a good one":      {"a,b", "a,c", "a,b", false},
		"an only holder's is good":    {"a", "a", "b", false},
		"both are lost":               {"a,b", "a,b", "a,b", true},
		"an only holder's is lost":    {"a", "a", "a", true},
		"the log has found no second": {"a,b", "b", "", true},
	} {
		line := fmt.Appendf(nil, `level=WARN msg="prepared locks are missing" shards=2 holders=%s disks=%s if_lost=true`, row.holders, row.disks)
		excused, unexcused := judgeLosses(line, func(addr string) bool { return strings.Contains(row.lost, addr) })
		if (excused == 1) != row.isExcused || excused+len(unexcused) != 1 {
			t.Errorf("%s: %d losses are excused, and these are not: %q", name, excused, unexcused)
		}
	}
}
