package compare

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/lab/bench"
)

func TestARunsSecondsReachThePlotWithThoseThatFailed(t *testing.T) {
	s := Suites[slices.IndexFunc(Suites, func(s Suite) bool { return s.Name == "rough-night" })]
	round := figures{}
	for _, system := range []string{"rowlock", "previous"} {
		r := rawResult{Figures: figures{"failed": 7}, Seconds: make([]bench.Histogram, 2), Elsewhere: make([]bench.Histogram, 4)}
		r.Seconds[0].Record(time.Millisecond, false)
		r.Seconds[1].Record(time.Second, system == "previous")
		r.Elsewhere[3].Record(100*time.Microsecond, false)
		r.addSeconds(s.trials[0].seconds)
		if got := r.Figures["elsewhere_p99_us_1"]; got != 100 {
			t.Errorf("the last half second gave its second a p99 of %v µs, want 100", got)
		}
		for name, value := range r.Figures {
			round["kill/"+system+"/"+name] = value
		}
	}
	var saved bytes.Buffer
	dir := t.TempDir()
	if err := s.Save(&saved, Rounds{round}); err != nil {
		t.Fatal(err)
	} else if err := os.WriteFile(filepath.Join(dir, "rough-night.csv"), saved.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
	if tables, err := Redraw(dir); err != nil || !bytes.Contains(tables, []byte("MISSED")) {
		t.Fatalf("got %v, and the tables\n%s", err, tables)
	}
	raw, err := os.ReadFile(filepath.Join(dir, "rough-night.svg"))
	svg := string(raw)
	if err != nil || strings.Count(svg, "<circle") != 5 || !strings.Contains(svg, "over 1% failed") || strings.Contains(svg, "NaN") || strings.Contains(svg, "Inf") {
		t.Errorf("got %v, and the plot\n%s", err, svg)
	}
}
