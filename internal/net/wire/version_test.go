package wire

import "testing"

func TestBothSidesAgreeOnTheNewestVersionInCommon(t *testing.T) {
	for _, c := range []struct {
		a, b string
		want uint8 // 0 for none
	}{{"5", "5", 5}, {"5", "5-6", 5}, {"5-6", "5-6", 6}, {"5-6", "6-7", 6}, {"5-9", "6-7", 7}, {"5", "6-7", 0}, {"5-6", "7-8", 0}} {
		var a, b Versions
		if a.UnmarshalText([]byte(c.a)) != nil || b.UnmarshalText([]byte(c.b)) != nil {
			t.Fatalf("cannot read %+v", c)
		}
		ours, err := a.Agree(b)
		if theirs, _ := b.Agree(a); ours != c.want || theirs != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("%v and %v agree on %d and %d (%v), want %d", a, b, ours, theirs, err, c.want)
		}
	}
}

func TestMalformedVersionsAreRefused(t *testing.T) {
	for _, text := range []string{"", "x", "6-5", "5-", "5-6-7", "300", "-1"} {
		if new(Versions).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was read", text)
		}
	}
}
