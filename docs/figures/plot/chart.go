package main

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
	names  []string
	series map[string]map[float64][]float64
}

type axis struct {
	label  string
	log    bool
	values []float64
}

func (c *chart) add(name string, x, y float64) {
	if c.series == nil {
		c.series = map[string]map[float64][]float64{}
	}
	if c.series[name] == nil {
		c.names, c.series[name] = append(c.names, name), map[float64][]float64{}
	}
	c.series[name][x] = append(c.series[name][x], y)
	if c.x.values = append(c.x.values, x); !math.IsInf(y, 0) {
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
		step = math.Pow(10, math.Floor(math.Log10(hi-lo)))
		if hi-lo < 4*step {
			step /= 5
		}
	}
	lo, hi = math.Floor(lo/step)*step, math.Ceil(hi/step)*step
	for v := lo; v < hi+step/2; v += step {
		ticks = append(ticks, unwarp(v))
	}
	return ticks, func(v float64) float64 { return from + (to-from)*(min(warp(v), hi)-lo)/(hi-lo) }
}

func (c *chart) svg() []byte {
	const left, right, top, bottom = 70, 560, 45, 310
	var b bytes.Buffer
	put := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	text := func(x, y float64, anchor, fill, s string) {
		put(`<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, fill, s)
	}
	put(`<svg xmlns="http://www.w3.org/2000/svg" width="700" height="360" font-family="sans-serif" font-size="12"><rect width="700" height="360" fill="white"/>`)
	put(`<text x="%d" y="24" font-size="15">%s</text>`, left, c.title)
	put(`<text transform="translate(20 %d) rotate(-90)" text-anchor="middle">%s</text>`, (top+bottom)/2, c.y.label)
	text((left+right)/2, bottom+38, "middle", "black", c.x.label)
	xTicks, px := c.x.scale(left, right)
	yTicks, py := c.y.scale(bottom, top)
	for _, x := range xTicks {
		put(`<path d="M%.0f %dV%d" stroke="#e4e4e4"/>`, px(x), top, bottom)
		text(px(x), bottom+18, "middle", "#555", humanize.CommafWithDigits(x, 2))
	}
	for _, y := range yTicks {
		put(`<path d="M%d %.0fH%d" stroke="#e4e4e4"/>`, left, py(y), right)
		text(left-8, py(y)+4, "end", "#555", humanize.CommafWithDigits(y, 2))
	}
	for i, name := range c.names {
		colour, line := []string{"#0b5cad", "#3f9fe0", "#b34700", "#e0902f"}[(i*max(1, 4/len(c.names)))%4], ""
		for _, x := range slices.Sorted(maps.Keys(c.series[name])) {
			ys := slices.Sorted(slices.Values(c.series[name][x]))
			line += fmt.Sprintf("%.0f,%.0f ", px(x), py(ys[len(ys)/2]))
			for _, y := range ys {
				if put(`<circle cx="%.0f" cy="%.0f" r="2.5" fill="%s"/>`, px(x), py(y), colour); math.IsInf(y, 0) {
					text(px(x), top-8, "middle", colour, "over 1% failed")
				}
			}
		}
		put(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, line, colour)
		text(right+16, float64(top+20+20*i), "start", colour, name)
	}
	put("</svg>")
	return b.Bytes()
}
