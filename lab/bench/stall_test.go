package bench_test

import (
	"testing"

	"rowlock/lab/bench"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// The load is half of what this machine has just carried, and the p99 is judged against that before the stall.
func TestABusyClientIsAsQuickAsBeforeSoonAfterAStall(t *testing.T) {
	suite.KnownIssueByTiming(t)
	suite.Long(t)
	out, result, err := run(t, bench.Rowlock(localtest.Binary(t)), "stall --load 0.5 --warmup 1s --fault-at 2s --duration 13s")
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if back, ok := result.Figure("p99_back_s"); !ok || back > 3 {
		t.Errorf("the p99 was back after %v s, and should be after 3\n%s", back, out)
	}
}
