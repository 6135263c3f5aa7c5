package agenda

import "testing"

func TestItemsComeByTimeAndThenInTheOrderAdded(t *testing.T) {
	const times, each = 7, 20
	var a Agenda[int64, int]
	for i := range times * each {
		a.Add(int64(i*3%times), i)
	}
	for want := range int64(times) {
		if a.DueBefore(want) || !a.DueBefore(want+1) {
			t.Fatalf("the first is not due at %d", want)
		}
		for n, last := 0, -1; n < each; n++ {
			at, item := a.Pop()
			if at != want || item <= last {
				t.Fatalf("got item %d at %d, after item %d at %d", item, at, last, want)
			}
			last = item
		}
	}
}
