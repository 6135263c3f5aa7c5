package check

import (
	"fmt"
	"strings"
	"testing"
)

func TestACallIsPassedOverByThoseForOtherKeys(t *testing.T) {
	script := "1 A ask x -1\n"
	for i := 1; i <= stuckTicks; i++ {
		script += fmt.Sprintf("%d %c ask x %d\n%d %[2]c got fence=%[3]d\n", 110*i, 'a'+i, i, 110*i+1)
	}
	if report := judge(t, script+"2000 A got fence=99"); report.Verdicts[Freed].Violations != 1 {
		t.Error(report)
	}
}

func TestTheListSaysHowLongALateCycleStoodInTheEnd(t *testing.T) {
	var lines []string
	c := New(Config{List: func(line string) { lines = append(lines, line) }})
	for _, e := range parse(t, "1 A ask x 1\n2 A got fence=1\n3 B ask x 2\n4 B got fence=2\n5 A ask x 2\n10 B ask x 1\n"+
		"2100 A err nil\n2100 B err nil\n2200 T tick\n5010 B fails timeout\n6000 T tick") {
		c.Add(e)
	}
	c.Finish()
	if len(lines) != 2 || !strings.Contains(lines[0], "BROKEN") || !strings.Contains(lines[1], "stood for 5s") {
		t.Errorf("%q", lines)
	}
}

func TestATransactionWithManyKeysMayNotYield(t *testing.T) {
	for keys, want := range map[int]int{manyKeys - 1: 0, manyKeys: 1} {
		script := "1 A ask x 1\n2 A got fence=1\n"
		for table := 1; table <= keys; table++ {
			script += fmt.Sprintf("3 B ask x 1 table=%d may\n3 B got fence=1\n", table)
		}
		report := judge(t, script+"5 B ask x 1\n6 C ask x 1 table=1\n200 B fails yield to=A for=C")
		if report.Verdicts[RealYield].Violations != want {
			t.Errorf("with %d keys: %v", keys, report)
		}
	}
}
