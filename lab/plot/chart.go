package plot

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
)

// A chart has a dot for each run, and a line through the medians.
type chart struct {
	title  string
	x, y   axis
	names  []string // in the order of their colours
	series map[string]map[float64][]float64

	someFailed bool // some time is infinite, and is drawn in a row above the scale
}

type axis struct {
	label  string
	log    bool
	values []float64
}

// add leaves out a point that was not measured, or that the scale has no place for.
func (c *chart) add(name string, x, y float64) {
	if math.IsNaN(x) || math.IsNaN(y) || c.y.log && y <= 0 {
		return
	}
	if c.series == nil {
		c.series = map[string]map[float64][]float64{}
	}
	if c.series[name] == nil {
		c.series[name] = map[float64][]float64{}
	}
	if !slices.Contains(c.names, name) {
		c.names = append(c.names, name)
	}
	c.series[name][x] = append(c.series[name][x], y)
	c.x.values = append(c.x.values, x)
	if math.IsInf(y, 0) {
		c.someFailed = true
	} else {
		c.y.values = append(c.y.values, y)
	}
}

// scale returns round numbers that span the values, and where a value lies between two pixels.
func (a axis) scale(from, to float64) (ticks []float64, place func(float64) float64) {
	warp, unwarp, step := math.Log10, func(v float64) float64 { return math.Pow(10, v) }, 1.0
	lo, hi := warp(slices.Min(a.values)), warp(slices.Max(a.values))
	if !a.log {
		warp = func(v float64) float64 { return v }
		unwarp, lo, hi = warp, min(0, slices.Min(a.values)), slices.Max(a.values)
		step = math.Pow(10, math.Floor(math.Log10(max(hi-lo, 1))))
		if hi-lo < 4*step {
			step /= 5
		}
	}
	lo = math.Floor(lo/step) * step
	hi = max(math.Ceil(hi/step)*step, lo+step)
	for v := lo; v < hi+step/2; v += step {
		ticks = append(ticks, unwarp(v))
	}
	return ticks, func(v float64) float64 { return from + (to-from)*(warp(v)-lo)/(hi-lo) }
}

// These can be told apart with any kind of colour blindness.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

func (c *chart) svg() []byte {
	const left, right, legend, failed, top, bottom = 100, 660, 48, 72, 96, 330
	var b bytes.Buffer
	put := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	text := func(x, y float64, anchor, fill, s string) {
		put(`<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, fill, s)
	}
	put(`<svg xmlns="http://www.w3.org/2000/svg" width="700" height="380" font-family="sans-serif" font-size="12"><rect width="700" height="380" fill="white"/>`)
	put(`<text x="%d" y="24" font-size="15">%s</text>`, left, c.title)
	put(`<text transform="translate(30 %d) rotate(-90)" text-anchor="middle">%s</text>`, (top+bottom)/2, c.y.label)
	text((left+right)/2, bottom+38, "middle", "black", c.x.label)
	xTicks, px := c.x.scale(left, right)
	yTicks, py := c.y.scale(bottom, top)
	for _, x := range xTicks {
		put(`<path d="M%.0f %dV%d" stroke="#e4e4e4"/>`, px(x), top, bottom)
		text(px(x), bottom+18, "middle", "#555", humanize.CommafWithDigits(x, 2))
	}
	rule := func(y float64, label string) {
		put(`<path d="M%d %.0fH%d" stroke="#e4e4e4"/>`, left, y, right)
		text(left-8, y+4, "end", "#555", label)
	}
	for _, y := range yTicks {
		rule(py(y), humanize.CommafWithDigits(y, 2))
	}
	if c.someFailed {
		rule(failed, "over 1% failed")
	}
	inLegend := float64(left)
	for i, name := range c.names {
		if c.series[name] == nil {
			continue
		}
		colour, line := colours[i%len(colours)], ""
		for _, x := range slices.Sorted(maps.Keys(c.series[name])) {
			ys := slices.Sorted(slices.Values(c.series[name][x]))
			line += fmt.Sprintf("%.0f,%.0f ", px(x), max(py(ys[len(ys)/2]), failed))
			for _, y := range ys {
				put(`<circle cx="%.0f" cy="%.0f" r="2" fill="%s"/>`, px(x), max(py(y), failed), colour)
			}
		}
		put(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, line, colour)
		put(`<path d="M%.0f %dh16" stroke="%s" stroke-width="2"/>`, inLegend, legend-4, colour)
		text(inLegend+20, legend, "start", colour, name)
		inLegend += 40 + 6.5*float64(len(name)) // about the width of a letter
	}
	put("</svg>")
	return b.Bytes()
}
