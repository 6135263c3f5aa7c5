package compare

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"rowlock/lab/bench"
)

func TestTargetsAreJudgedWithinEachRoundAgainstTheBestPeer(t *testing.T) {
	round := func(ours, one, other float64) figures {
		return figures{"ours": bench.Number(ours), "one": bench.Number(one), "other": bench.Number(other)}
	}
	rounds := []figures{round(100, 50, 25), round(1000, 100, 250), round(60, 20, 10)}
	for _, c := range []struct {
		target target
		rounds []figures
		want   string
	}{
		{target{figure: "ours", over: "one other", atLeast: 3}, rounds, "3 (2 to 4) at least 3 met"},
		{target{figure: "ours", over: "one other", atLeast: 4}, rounds, "3 (2 to 4) at least 4 MISSED"},
		{target{figure: "ours", over: "one other", atMost: 5}, rounds, "6 (4 to 10) at most 5 MISSED"},
		{target{figure: "ours", over: "one absent", atMost: 100}, rounds, "- at most 100 not measured"},
		{target{figure: "ours", over: "one", atMost: 2}, []figures{round(math.Inf(1), 1, 1)}, "inf at most 2 MISSED"},
	} {
		var out strings.Builder
		Suite{targets: []target{c.target}}.Report(&out, c.rounds)
		if got := strings.Join(strings.Fields(out.String()), " "); !strings.HasSuffix(got, c.want) {
			t.Errorf("%+v: got %q, want %q", c.target, got, c.want)
		}
	}
}

func TestSavedFiguresComeBackWithTheirFailuresAndGaps(t *testing.T) {
	s := Suite{trials: []trial{{name: "a", systems: "ours absent", shown: "p99"}, {name: "b", systems: "ours", shown: "rate"}}}
	want := Rounds{{"a/ours/p99": bench.Number(math.Inf(1)), "b/ours/rate": 0.25}, {"a/ours/p99": 7}}
	var saved strings.Builder
	if err := s.Save(&saved, want); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(strings.NewReader(saved.String())); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and %v from\n%s", got, err, &saved)
	}
}
